#include "store/log/segment_log.h"

#include "common/result.h"
#include "runtime/buffer_pool.h"
#include "runtime/file_salvage.h"

namespace reckon {
namespace {

constexpr size_t kMaxBatchSize = 8 * kMiB;
// While batches average this size, they spend the PageCacheBudget.
constexpr size_t kLargeBatchSize = 128 * kKiB;
// While batches average this size, a write that waits for its file also requests the next one.
constexpr size_t kStreamingBatchSize = 512 * kKiB;
constexpr size_t kMaxSpareBufferCount = 4;
constexpr Duration kSpareBufferLifetime = 2s;
// The weight of the latest batch in the average size is the inverse of this.
constexpr size_t kAverageWindow = 16;

// Smaller data is copied, because its padding would exceed 1% of its size on average.
constexpr size_t kMinSharedDataSize = 256 * kKiB;

struct SegmentRead {
  std::shared_ptr<File> file;
  uint64_t offset = 0;
  size_t size = 0;
  ReadSource source{};
};

void update_average(uint64_t& average, uint64_t size) {
  average = (average * (kAverageWindow - 1) + size) / kAverageWindow;
}

// Repeats the failed `read` around its unreadable sectors. Stops the process if the whole disk has
// failed, because the objects are then unavailable and not corrupt.
void salvage_read(Scheduler& scheduler, FileSystem& file_system, SegmentRead read,
                  Callback<Result<Bytes>> on_done) {
  compute_in_background(
      scheduler,
      [&file_system, read = std::move(read)]() -> Result<Bytes> {
        if (read.source == ReadSource::Disk)
          RECKON_RETURN_IF_ERROR(read.file->evict_cached_pages());
        return salvage_range(file_system, *read.file, read.offset, read.size);
      },
      [&scheduler, on_done = std::move(on_done)](Result<Bytes> contents) mutable {
        if (!contents) return scheduler.stop_with_error(contents.error());
        on_done(std::move(contents));
      });
}

}  // namespace

SegmentLog::SegmentLog(Scheduler& scheduler, StoreState& state, const LogEnd& end)
    : scheduler_(scheduler),
      file_system_(state.file_system),
      options_(state.options),
      segments_(state.segments),
      codec_(state.codec),
      statistics_(state.statistics),
      page_cache_budget_(state.page_cache_budget),
      buffer_position_(end.position),
      spare_buffer_timer_(scheduler),
      summaries_(end.summaries),
      last_write_time_(scheduler.get_time()),
      summary_timer_(scheduler),
      length_(end.length),
      durable_record_count_(end.length.record_count),
      file_creator_(scheduler, [this] { return create_files(); }),
      writer_(scheduler, [this] { return write_next_batch(); }) {
  schedule_summary_write();
}

RecordLocation SegmentLog::append_record(LogRecord& record) {
  const RecordLocation location = buffer_record(record);
  changes_.push_back({record, location});
  // Recovery copies and shards are unlikely to be read soon.
  if (std::holds_alternative<log_record::InsertCopy>(record) ||
      std::holds_alternative<log_record::InsertShard>(record)) {
    recovery_data_bytes_ += location.data_size;
  }
  bypasses_cache_ |= recovery_data_bytes_ >= options_.direct_write_bytes;
  end_batch_if_full();
  return location;
}

RecordLocation SegmentLog::append_relocation(LogRecord& record) {
  const RecordLocation location = buffer_record(record);
  end_batch_if_full();
  return location;
}

RecordLocation SegmentLog::buffer_record(LogRecord& record) {
  StoredObject* const object = find_record_object(record);
  Bytes data = object == nullptr ? Bytes() : std::exchange(object->data, {});
  const auto* const append = std::get_if<log_record::AppendEntry>(&record);
  // A primary sends them to the other members.
  if (append != nullptr) precompute_block_checksums(data);
  const bool is_shared = append != nullptr &&
                         data.size() >= std::max(kMinSharedDataSize, options_.direct_write_bytes) &&
                         is_in_pooled_buffer(data);
  const RecordLocation location =
      is_shared ? encode_record(add_padding(*append, data), data, /*is_shared=*/true)
                : encode_record(record, data);
  if (object != nullptr) object->data = std::move(data);

  ++length_.record_count;
  length_.byte_count += location.get_size();
  bypasses_cache_ |= location.data_size >= options_.direct_write_bytes;
  return location;
}

void SegmentLog::end_batch_if_full() {
  const auto [segment, offset] = buffer_position_;
  if (buffer_.size() >= kMaxBatchSize ||
      offset + buffer_.size() >= segments_.reserve_segment(segment)) {
    end_batch();
  }
}

void SegmentLog::encode_summaries() {
  for (log_record::BatchSummary& summary : summaries_) encode_record(std::move(summary), {});
  summaries_.clear();
}

void SegmentLog::schedule_summary_write() {
  if (summary_timer_.is_running() ||
      std::ranges::none_of(summaries_, &log_record::BatchSummary::has_changes)) {
    return;
  }
  const Duration delay = last_write_time_ + options_.summary_delay - scheduler_.get_time();
  summary_timer_.start(std::max<Duration>(delay, 0s), [this, write_time = last_write_time_] {
    if (summaries_.empty() || write_time != last_write_time_) return schedule_summary_write();
    encode_summaries();
    is_idle_batch_ = true;
    // A batch is written only if it counts a record.
    ++length_.record_count;
    request_write();
  });
}

LogRecord SegmentLog::add_padding(log_record::AppendEntry record, const Bytes& data) const {
  static constexpr std::array<char, 3 * File::kSectorSize> kZeros{};
  // From 128 bytes on, the encoded size of the padding has two bytes. That of the record may still
  // gain one, which takes a second pass.
  size_t size = 128;
  while (true) {
    record.padding = Bytes(nullptr, std::string_view(kZeros.data(), kZeros.size()).substr(0, size));
    const size_t gap = buffer_.get_alignment_gap(
        RecordCodec::compute_location(record, data.size(), {}).header_size, data);
    if (gap == 0) return record;
    size += gap;
  }
}

RecordLocation SegmentLog::encode_record(const LogRecord& record, const Bytes& data,
                                         bool is_shared) {
  if (buffer_.empty() && !spare_buffers_.empty()) {
    buffer_ = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  const RecordLocation location = RecordCodec::compute_location(
      record, data.size(), {buffer_position_.segment, buffer_position_.offset + buffer_.size()});
  buffer_.reserve_bytes(location.header_size + (is_shared ? 2 * File::kSectorSize : data.size()),
                        3 * average_copied_size_ / 2 + File::kSectorSize);
  codec_.encode_header(record, data.view(), location, buffer_.append_zeros(location.header_size),
                       find_precomputed_checksums(data));
  if (is_shared) {
    buffer_.append_shared(data);
  } else {
    buffer_.append_copy(data.view());
  }
  return location;
}

LogPosition SegmentLog::end_batch() {
  if (!buffer_.empty()) enqueue_batch(/*must_end_segment=*/false);
  return buffer_position_;
}

void SegmentLog::end_segment() {
  // A batch is written only if it counts a record.
  ++length_.record_count;
  enqueue_batch(/*must_end_segment=*/true);
}

void SegmentLog::enqueue_batch(bool must_end_segment) {
  encode_summaries();
  const auto [segment, offset] = buffer_position_;
  if (average_batch_size_ >= kLargeBatchSize && !bypasses_cache_) {
    bypasses_cache_ = !page_cache_budget_.try_spend_bytes(buffer_.size());
  }
  // A power loss can destroy a whole sector, so no two batches share one.
  log_record::EndBatch end_record{.alignment = File::kSectorSize, .ends_segment = true};
  const uint64_t max_end_offset = round_up_to_sector(
      offset + buffer_.size() + RecordCodec::compute_location(end_record, 0, {}).get_size());
  end_record.ends_segment =
      must_end_segment || max_end_offset >= segments_.reserve_segment(segment);
  const LocatedRecord end{end_record, encode_record(end_record, {})};
  const size_t padding_size =
      (end_record.alignment - buffer_.size() % end_record.alignment) % end_record.alignment;
  buffer_.append_zeros(padding_size);
  length_.byte_count += padding_size;
  if (!changes_.empty()) padding_bytes_ += padding_size;
  segments_.extend_segment(segment, offset + buffer_.size());
  update_average(average_batch_size_, buffer_.size());
  update_average(average_copied_size_, buffer_.get_copied_size());

  batches_.push_back(
      {buffer_position_, std::make_shared<BatchBuffer>(std::exchange(buffer_, {})),
       length_.record_count, std::exchange(bypasses_cache_, false),
       summarize_batch(buffer_position_, end.get_next_position(), std::exchange(changes_, {}))});
  batches_.back().proves_end =
      std::exchange(is_idle_batch_, false) || !batches_.back().summary.has_changes();
  buffer_position_ = end.get_next_position();
  recovery_data_bytes_ = 0;
}

void SegmentLog::request_write() {
  requested_length_ = length_;
  writer_.request_run();
}

void SegmentLog::sync_records(Callback<> on_durable) {
  waiters_.push_back({length_.record_count, std::move(on_durable)});
  request_write();
}

Future<> SegmentLog::sync_records() {
  Future<> durable;
  sync_records(durable.get_callback());
  return durable;
}

Duration SegmentLog::get_write_delay() const {
  return write_start_time_ ? scheduler_.get_time() - *write_start_time_ : 0s;
}

void SegmentLog::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused) writer_.request_run();
}

SegmentNumber SegmentLog::get_active_segment() const {
  return (batches_.empty() ? buffer_position_ : batches_.front().position).segment;
}

Task<void> SegmentLog::write_next_batch() {
  notify_waiters();
  if (durable_record_count_ >= requested_length_.record_count) co_return;
  if (!write_start_time_) write_start_time_ = scheduler_.get_time();
  if (is_paused_) co_return;
  if (batches_.empty()) end_batch();

  co_await write_batch(batches_.front());
  write_start_time_.reset();
  durable_record_count_ = batches_.front().record_count;
  summaries_.push_back(std::move(batches_.front().summary));
  last_write_time_ = scheduler_.get_time();
  recycle_buffer(std::move(*batches_.front().buffer));
  const SegmentNumber segment = batches_.front().position.segment;
  const bool proves_end = batches_.front().proves_end;
  batches_.pop_front();
  // Without a waiter, no summary would follow. Only the zeros of a new file need none.
  if (!proves_end && (segments_.is_reused(segment) || get_active_segment() != segment)) {
    schedule_summary_write();
  }
  if (get_active_segment() != segment) segments_.trim_file(segment);
  if (durable_record_count_ < requested_length_.record_count) writer_.request_run();
  segments_.request_space_measurement();
  notify_waiters();
}

Task<void> SegmentLog::write_batch(const Batch& batch) {
  const auto [segment, offset] = batch.position;
  // Allocating a segment can take as long as filling one with large batches.
  const bool is_creation_late =
      segments_.find_file(segment) == nullptr && average_batch_size_ >= kStreamingBatchSize;
  const bool ends_segment = batch.summary.end.segment != segment;
  const bool needs_successor = is_creation_late || (batch.proves_end && ends_segment) ||
                               offset >= segments_.reserve_segment(segment) / 2;
  if (const SegmentNumber last = needs_successor ? segment + 1 : segment;
      last > last_requested_file_) {
    last_requested_file_ = last;
    file_creator_.request_run();
  }
  while (segments_.find_file(segment) == nullptr) {
    const Future<> created;
    on_file_created_ = created.get_callback();
    co_await created;
  }

  if (batch.proves_end && !ends_segment && segments_.is_reused(segment)) {
    codec_.encode_end_marker(batch.summary.end, batch.buffer->append_zeros(File::kSectorSize));
  }
  const std::vector<Bytes> parts = BatchBuffer::get_parts(batch.buffer);
  ++statistics_.log_write_count;
  for (const Bytes& part : parts) statistics_.log_written_bytes += part.size();
  File& file = *segments_.find_file(segment);
  while (true) {
    const Future<Result<void>> write;
    if (batch.bypasses_cache) {
      file.write_uncached_async(offset, parts, write.get_callback());
    } else {
      // Only a batch that bypasses the cache has shared data.
      file.write_durably_async(offset, parts.front(), write.get_callback());
    }
    const Result<void> written = co_await write;
    has_failed_write_ = !written;
    if (written) co_return;
    // The next segment may have taken the last free blocks.
    if (written.error().code == ErrorCode::NoSpace)
      co_await segments_.free_preallocation(segment + 1);
    segments_.request_space_measurement();
    co_await wait_for_space_or_stop(scheduler_, written.error());
  }
}

// Creates files in order, so that a gap in the numbers after the checkpoint proves damage.
Task<void> SegmentLog::create_files() {
  for (SegmentNumber number = get_active_segment(); number <= last_requested_file_; ++number) {
    co_await segments_.create_file(number, codec_);
    if (on_file_created_) std::exchange(on_file_created_, nullptr)();
  }
}

void SegmentLog::recycle_buffer(BatchBuffer buffer) {
  buffer.clear();
  if (spare_buffers_.size() < kMaxSpareBufferCount) spare_buffers_.push_back(std::move(buffer));
  if (!spare_buffer_timer_.is_running()) {
    spare_buffer_timer_.start(kSpareBufferLifetime, [this] { spare_buffers_.clear(); });
  }
}

void SegmentLog::notify_waiters() {
  // A waiter that a callback adds is left for the next run.
  for (size_t count = waiters_.size();
       count > 0 && waiters_.front().record_count <= durable_record_count_; --count) {
    Callback<> on_durable = std::move(waiters_.front().on_durable);
    waiters_.pop_front();
    schedule_summary_write();
    on_durable();
  }
}

std::optional<Bytes> SegmentLog::find_buffered_range(LogPosition position, size_t size) const {
  if (is_relocation_segment(position.segment)) return std::nullopt;
  if (position >= buffer_position_) {
    return buffer_.copy_range(position.offset - buffer_position_.offset, size);
  }
  const auto next = std::ranges::upper_bound(batches_, position, {}, &Batch::position);
  if (next == batches_.begin()) return std::nullopt;
  const Batch& batch = *std::prev(next);
  return batch.buffer->copy_range(position.offset - batch.position.offset, size);
}

void SegmentLog::read_range(LogPosition position, size_t size, Callback<Result<Bytes>> on_done,
                            ReadSource source, size_t data_offset) {
  if (auto buffered = find_buffered_range(position, size)) return on_done(std::move(*buffered));
  std::shared_ptr<File> shared_file = segments_.find_file(position.segment);
  if (!shared_file) {
    return on_done(
        make_error(ErrorCode::NotFound, "the file of segment {} is missing", position.segment));
  }
  File& file = *shared_file;
  auto handle_contents = [&scheduler = scheduler_, &file_system = file_system_,
                          read = SegmentRead{std::move(shared_file), position.offset, size, source},
                          on_done = std::move(on_done)](Result<Bytes> contents) mutable {
    if (contents) return on_done(std::move(contents));
    salvage_read(scheduler, file_system, std::move(read), std::move(on_done));
  };
  if (source == ReadSource::Disk) {
    file.read_uncached_async(position.offset, size, std::move(handle_contents));
  } else {
    file.read_and_inspect_async(
        position.offset, size,
        [data_offset](const Bytes& data) { precompute_block_checksums(data.slice(data_offset)); },
        std::move(handle_contents));
  }
}

Future<Result<Bytes>> SegmentLog::read_range(LogPosition position, size_t size, ReadSource source,
                                             size_t data_offset) {
  Future<Result<Bytes>> contents;
  read_range(position, size, contents.get_callback(), source, data_offset);
  return contents;
}

}  // namespace reckon
