#pragma once

#include <deque>

#include "store/log/batch_buffer.h"
#include "store/store_state.h"

namespace reckon {

// Counted from the checkpoint at which the store was opened.
struct LogLength {
  uint64_t byte_count = 0;
  uint64_t record_count = 0;
};

struct LogEnd {
  LogPosition position;
  LogLength length;
  // Of the replayed batches that have none in the log.
  std::vector<log_record::BatchSummary> summaries;
};

// Only a read from the disk finds damage beneath a cached page.
enum class ReadSource : uint8_t { PageCache, Disk };

// Appends records with group commit, and reads them back. One write is in flight at a time, and the
// records that arrive meanwhile form the next batch. Once the log is durable up to the end of a
// batch, the next batch to end carries its summary.
class SegmentLog {
 public:
  // `end` is where replay ended.
  SegmentLog(Scheduler& scheduler, StoreState& state, const LogEnd& end);

  // Buffers `record`, which is unchanged on return. Starts no disk write.
  RecordLocation append_record(LogRecord& record);
  // As above for a copy made by compaction. Summaries omit it, because the original remains until
  // the copy precedes a checkpoint.
  RecordLocation append_relocation(LogRecord& record);
  // Starts writing the buffered records at the end of the loop iteration.
  void request_write();
  // Returns the size of the records that were buffered since then.
  uint64_t count_unrequested_bytes() const {
    return length_.byte_count - requested_length_.byte_count;
  }
  // See Store::sync_changes() and Store::get_write_delay().
  void sync_records(Callback<> on_durable);
  Future<> sync_records();
  Duration get_write_delay() const;
  // Returns whether the current write has failed with NoSpace, or the creation of its file has.
  bool is_out_of_space() const {
    return has_failed_write_ || (on_file_created_ && segments_.has_failed_creation());
  }
  // While paused, no write starts.
  void set_paused(bool is_paused);

  // Ends the current batch, and returns the position of the next record.
  LogPosition end_batch();
  // Continues the log in the next segment.
  void end_segment();
  // The segments before this one are complete and durable.
  SegmentNumber get_active_segment() const;
  LogLength get_length() const { return length_; }

  // Returns the padding of the batches with changes that have ended since the last call.
  uint64_t take_padding_bytes() { return std::exchange(padding_bytes_, 0); }

  // Reads a range that is durable or within one record. Returns fewer than `size` bytes at the
  // end of the segment, and filler for an unreadable sector. `on_done` may run inside this call.
  // If the range is object data from `data_offset` on, it may have precomputed block checksums.
  void read_range(LogPosition position, size_t size, Callback<Result<Bytes>> on_done,
                  ReadSource source = ReadSource::PageCache, size_t data_offset = SIZE_MAX);
  Future<Result<Bytes>> read_range(LogPosition position, size_t size,
                                   ReadSource source = ReadSource::PageCache,
                                   size_t data_offset = SIZE_MAX);

 private:
  struct Batch {
    LogPosition position;
    std::shared_ptr<BatchBuffer> buffer;
    // The record count of the log after its last record.
    uint64_t record_count = 0;
    bool bypasses_cache = false;
    log_record::BatchSummary summary;
    // The log may stay idle after this batch, so its write leaves what `node extract` needs to find
    // the end: a marker in a reused file, or the file of the next segment.
    bool proves_end = false;
  };

  struct SyncWaiter {
    uint64_t record_count = 0;
    Callback<> on_durable;
  };

  RecordLocation buffer_record(LogRecord& record);
  void end_batch_if_full();
  void encode_summaries();
  void schedule_summary_write();
  RecordLocation encode_record(const LogRecord& record, const Bytes& data, bool is_shared = false);
  LogRecord add_padding(log_record::AppendEntry record, const Bytes& data) const;
  std::optional<Bytes> find_buffered_range(LogPosition position, size_t size) const;
  void enqueue_batch(bool must_end_segment);
  Task<void> write_next_batch();
  Task<void> write_batch(const Batch& batch);
  Task<void> create_files();
  void recycle_buffer(BatchBuffer buffer);
  void notify_waiters();

  Scheduler& scheduler_;
  FileSystem& file_system_;
  const StoreOptions& options_;
  SegmentTable& segments_;
  const RecordCodec& codec_;
  StoreStatistics& statistics_;
  PageCacheBudget& page_cache_budget_;

  // The batch that is accepting records.
  LogPosition buffer_position_;
  BatchBuffer buffer_;
  // The records that its summary will list.
  std::vector<LocatedRecord> changes_;
  uint64_t recovery_data_bytes_ = 0;
  bool bypasses_cache_ = false;
  // Whether the summary timer has requested its write.
  bool is_idle_batch_ = false;
  uint64_t average_batch_size_ = 0;
  uint64_t average_copied_size_ = 0;
  // Ended and not yet durable, in log order.
  std::deque<Batch> batches_;
  // Reused, because page faults on a new buffer cost more than filling it.
  std::vector<BatchBuffer> spare_buffers_;
  Timer spare_buffer_timer_;

  // The summaries of durable batches, until a batch carries them.
  std::vector<log_record::BatchSummary> summaries_;
  MonotonicTime last_write_time_;
  Timer summary_timer_;

  LogLength length_;
  uint64_t padding_bytes_ = 0;
  LogLength requested_length_;
  uint64_t durable_record_count_;
  std::deque<SyncWaiter> waiters_;

  // The files from the active segment through this one exist or are being created.
  SegmentNumber last_requested_file_ = 0;
  Callback<> on_file_created_;
  std::optional<MonotonicTime> write_start_time_;
  bool has_failed_write_ = false;
  bool is_paused_ = false;
  OnDemandTask file_creator_;
  OnDemandTask writer_;
};

}  // namespace reckon
