#include "pg/coding/encoding_queue.h"

#include "common/event_counter.h"
#include "protocol/redundancy.h"

namespace reckon {
namespace {

// About how many rows one scan reads, and the most records that it queues.
constexpr uint64_t kRowsPerEncodingScan = 512;
constexpr size_t kMaxEncodingBatchCount = 32;
// Records wait for this share of `encode_after` longer, up to the limit, so that they form batches.
constexpr int kScanDelayDivisor = 16;
constexpr Duration kMaxScanDelay = 1min;

}  // namespace

void EncodingQueue::run_maintenance(const PoolCoding& settings) {
  if (settings != settings_) {
    if (settings.min_coded_size_bytes < settings_.min_coded_size_bytes) scanned_ = {};
    settings_ = settings;
    next_scan_time_ = MonotonicTime::min();
  }
  if (failed_.is_empty() || context_.node.scheduler.get_time() < retry_time_) return;
  scanned_.remove(std::exchange(failed_, {}));
  next_scan_time_ = MonotonicTime::min();
}

void EncodingQueue::retry_failed_records() {
  retry_time_ = MonotonicTime::min();
  retry_backoff_.reset();
}

bool EncodingQueue::is_exhausted() const {
  const Sequence committed = context_.node.store.get_replica(context_.pg).committed;
  return records_.empty() && failed_.is_empty() && scanned_.get_prefix_end() >= committed;
}

SequenceRange EncodingQueue::get_shared_history() const {
  const ActiveMember* const member = context_.find_member();
  if (member == nullptr) return {};
  const ActivationContext& active = member->get_context();
  SequenceRange range{0, active.get_committed()};
  const auto exclude_gaps = [&](const RangeSet& held) {
    const RangeSet gaps = held.get_missing(range);
    if (!gaps.is_empty()) range.after = gaps.ranges.back().through;
  };
  exclude_gaps(active.replica.get_state().claims);
  const PgRecord& record = active.replica.get_record();
  for (const Holder& holder : record.holders) {
    if (active.activation.find_member(holder.store_id))
      exclude_gaps(get_held_ranges(record, holder));
  }
  return range;
}

bool EncodingQueue::is_waiting_for_history() const {
  return !is_exhausted() && !scanned_.contains(SequenceRange{0, get_shared_history().after});
}

SequenceRange EncodingQueue::find_unscanned_range() const {
  if (is_exhausted()) return {};
  const RangeSet unscanned = scanned_.get_missing(get_shared_history());
  return unscanned.is_empty() ? SequenceRange() : unscanned.ranges.front();
}

bool EncodingQueue::is_scan_due() const {
  return records_.empty() && context_.node.scheduler.get_time() >= next_scan_time_ &&
         !find_unscanned_range().is_empty();
}

bool EncodingQueue::is_eligible(const IndexedObject& row) const {
  const ObjectInfo& info = row.info;
  const KeySpace space = get_key_space(row.key);
  const bool expires_soon =
      info.get_lifetime() &&
      *info.expiry_time - context_.node.reference_clock.get_time() < settings_.encode_after;
  return (space == KeySpace::Object || space == KeySpace::Chunk) &&
         info.kind == ObjectKind::Inline && !info.is_coded() && !info.is_disputed &&
         info.size_bytes >= std::max<uint64_t>(settings_.min_coded_size_bytes, 1) && !expires_soon;
}

// The observed age keeps a `modified_time` in the future from holding up the later records.
Duration EncodingQueue::get_remaining_age(const ObjectInfo& info) const {
  const WallTime now = context_.node.reference_clock.get_time();
  const Duration wall_age = now - std::clamp(info.modified_time, now - settings_.encode_after, now);
  const Duration observed_age =
      context_.node.get_observed_age(context_.pg, get_write_sequence(info.get_version()));
  return settings_.encode_after - std::max(wall_age, observed_age);
}

Task<void> EncodingQueue::scan_next_range() {
  RECKON_COUNT_EVENT("pg_encoding_range_scanned");
  SequenceRange range = find_unscanned_range();
  range.through =
      std::min(range.through, range.after + std::max(range_length_, kRowsPerEncodingScan));
  const uint64_t length = range.through - range.after;
  const uint64_t min_size_bytes = settings_.min_coded_size_bytes;
  std::deque<IndexedObject> records;
  uint64_t row_count = 0;
  std::optional<Duration> remaining_age;
  for (SequenceRange remainder = range; !remainder.is_empty();) {
    co_await sleep_for(context_.node.scheduler, 0s);
    SequenceScan scan =
        co_await context_.node.store.scan_sequences(context_.pg, remainder, kRowsPerEncodingScan);
    remainder = scan.remainder;
    row_count += scan.objects.size();
    for (IndexedObject& row : scan.objects) {
      if (!is_eligible(row)) continue;
      if (const Duration delay = get_remaining_age(row.info); delay > 0s) {
        range.through = row.info.sequence - 1;
        remaining_age = delay;
        records.clear();
        continue;
      }
      records.push_front(std::move(row));
      if (records.size() <= kRowsPerEncodingScan) continue;
      range.through = records.back().info.sequence - 1;
      remaining_age.reset();
      records.pop_back();
    }
  }
  if (settings_.min_coded_size_bytes != min_size_bytes) co_return;
  range_length_ = length * kRowsPerEncodingScan / std::max(row_count, kRowsPerEncodingScan / 4);
  records_ = std::move(records);
  record_range_ = range;
  scanned_.add(range);
  if (!remaining_age && !find_unscanned_range().is_empty()) co_return;
  const Duration min_delay = std::min(settings_.encode_after / kScanDelayDivisor, kMaxScanDelay);
  next_scan_time_ = context_.node.scheduler.get_time() + remaining_age.value_or(0s) + min_delay;
}

std::vector<IndexedObject> EncodingQueue::get_batch(uint64_t max_bytes) const {
  std::vector<IndexedObject> batch;
  uint64_t size_bytes = 0;
  for (const IndexedObject& row : records_) {
    size_bytes += row.info.size_bytes;
    const bool fits = size_bytes <= max_bytes && batch.size() < kMaxEncodingBatchCount;
    if (!fits && !batch.empty()) break;
    batch.push_back(row);
  }
  return batch;
}

void EncodingQueue::finish_batch(size_t count, bool has_failed) {
  records_.erase(records_.begin(), records_.begin() + static_cast<ptrdiff_t>(count));
  if (!has_failed) return;
  Scheduler& scheduler = context_.node.scheduler;
  if (failed_.is_empty()) {
    retry_time_ = scheduler.get_time() + retry_backoff_.get_next_delay(scheduler);
  }
  failed_.add(record_range_);
}

}  // namespace reckon
