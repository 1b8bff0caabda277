#include "store/read/record_cache.h"

namespace reckon {
namespace {

constexpr Duration kIdleCheckInterval = 5s;

}  // namespace

const Bytes* RecordCache::find_record(LogPosition position) {
  was_used_ = true;
  return records_.find_contents(position);
}

void RecordCache::record_miss(LogPosition position, std::string_view record) {
  if (!idle_timer_.is_running()) schedule_idle_check();
  const size_t size_bytes = record.size();
  if (recent_misses_.erase_entry(position)) {
    // The buffer of a direct read is larger than the record, and belongs to a pool.
    records_.insert_entry(position, size_bytes, Bytes::copy_from(record));
  } else {
    recent_misses_.insert_entry(position, size_bytes, {});
  }
}

void RecordCache::schedule_idle_check() {
  idle_timer_.start(kIdleCheckInterval, [this] {
    if (std::exchange(was_used_, false)) return schedule_idle_check();
    records_.erase_all_entries();
    recent_misses_.erase_all_entries();
  });
}

const Bytes* RecordCache::LruTable::find_contents(LogPosition position) {
  const auto row = index_.find(position);
  if (row == index_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, row->second);
  return &row->second->contents;
}

void RecordCache::LruTable::insert_entry(LogPosition position, size_t size_bytes, Bytes contents) {
  if (size_bytes > capacity_bytes_) return;
  erase_entry(position);
  while (size_bytes_ + size_bytes > capacity_bytes_) erase_entry(entries_.front().position);
  index_[position] = entries_.insert(entries_.end(), {position, size_bytes, std::move(contents)});
  size_bytes_ += size_bytes;
}

bool RecordCache::LruTable::erase_entry(LogPosition position) {
  const auto row = index_.extract(position);
  if (row.empty()) return false;
  size_bytes_ -= row.mapped()->size_bytes;
  entries_.erase(row.mapped());
  return true;
}

}  // namespace reckon
