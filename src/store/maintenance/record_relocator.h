#pragma once

#include "store/log/relocation_log.h"
#include "store/maintenance/segment_reader.h"

namespace reckon {

// Copies the live records of a complete segment to `relocation_log`, or to the end of `log` if that
// is null.
class RecordRelocator {
 public:
  // `VerifyOnly` reads and checks the same records, but copies none.
  enum class Mode : uint8_t { Copy, VerifyOnly };

  RecordRelocator(Scheduler& scheduler, StoreState& state, SegmentLog& log,
                  RelocationLog* relocation_log, SegmentNumber number, Mode mode);

  bool is_finished() const;
  // Handles as many records as keep the loop busy for a few milliseconds, and returns the size of
  // the garbage among them. Marks a live record with corrupt data. Starts no write of `log`.
  Task<uint64_t> relocate_next_records();
  // Call once is_finished(). Returns false if copies were discarded for lack of disk space.
  Task<bool> finish_relocation();
  // The size of the records that were live and intact when they were read.
  uint64_t get_intact_bytes() const { return intact_bytes_; }
  bool has_found_corrupt_data() const { return has_found_corrupt_data_; }

 private:
  // A record whose copy is not yet durable. The index refers to `original` until then.
  struct PendingCopy {
    // Without data and metadata.
    LocatedRecord original;
    RecordLocation location;
  };

  // `contents` is the encoded `record`. Returns the size of the copy, or 0.
  uint64_t relocate_if_live(LocatedRecord& record, const Bytes& contents);
  // Waits for the preceding write, and starts one for `pending_copies_`.
  Task<void> start_write();
  // Returns false after NoSpace.
  Task<bool> write_copies(std::vector<PendingCopy> copies);

  Scheduler& scheduler_;
  StoreState& state_;
  SegmentLog& log_;
  RelocationLog* relocation_log_;
  Mode mode_;
  SegmentNumber number_;
  SegmentReader reader_;
  // The last write's padding is new garbage, which reduces the result of relocate_next_records().
  uint64_t uncharged_padding_bytes_;
  std::vector<PendingCopy> pending_copies_;
  std::optional<Future<bool>> last_write_;
  bool has_failed_write_ = false;
  uint64_t intact_bytes_ = 0;
  bool has_found_corrupt_data_ = false;
  TaskScope tasks_;
};

}  // namespace reckon
