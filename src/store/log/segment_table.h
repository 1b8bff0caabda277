#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <ranges>

#include "runtime/background.h"
#include "runtime/file_system.h"
#include "runtime/on_demand_task.h"
#include "runtime/space_wait.h"
#include "store/log/index_space.h"
#include "store/log/log_record.h"
#include "store/log/spare_segments.h"
#include "store/space_policy.h"
#include "store/store.h"
#include "store/store_options.h"

namespace reckon {

inline constexpr std::string_view kSegmentFilePrefix = "segment-";

std::string get_segment_file_name(SegmentNumber number);

struct Segment {
  // Null until the file has been created, and if it was missing when the store was opened.
  std::shared_ptr<File> file;
  uint64_t size_bytes = 0;
  // The total size of the records that the index refers to.
  uint64_t live_bytes = 0;
  // The file has another link, as in the quarantine, so its removal frees no space.
  bool is_retained = false;
  // The file was a spare, so its unwritten part holds the records of an earlier segment.
  bool is_reused = false;
};

// The disk space that SpareSegments may take. StoreUsage counts it as free.
struct SpareLimits {
  uint64_t max_spare_bytes = 0;
  // Of the spares and StoreUsage::used_bytes.
  uint64_t max_total_bytes = 0;
};

// The segment files of the log and of the RelocationLog, and the accounting of disk space.
class SegmentTable {
 public:
  using Segments = absl::btree_map<SegmentNumber, Segment>;

  SegmentTable(Scheduler& scheduler, FileSystem& file_system, const IndexSpace& index,
               const StoreOptions& options);

  // These four block, and are for start-up. After the first, reads return only durable data.
  Result<void> open_files();
  // Durably removes every sector after `end`, so that no replay can see it.
  Result<void> truncate_log(LogPosition end);
  // Allocates the rest of that segment again, if the disk has room.
  Result<void> preallocate_last_segment(LogPosition end);
  void detect_retained_files();

  const Segments& get_segments() const { return segments_; }
  // Omits the relocation segments.
  std::ranges::subrange<Segments::const_iterator> get_log_segments() const {
    return {segments_.begin(), segments_.lower_bound(kFirstRelocationSegment)};
  }
  // Returns 0 if the log has no segment.
  SegmentNumber get_last_log_segment() const;
  std::shared_ptr<File> find_file(SegmentNumber number) const;

  uint64_t choose_segment_size() const;
  // Returns the size of segment `number`. If it is new, chooses a size and charges its space.
  uint64_t reserve_segment(SegmentNumber number);
  void extend_segment(SegmentNumber number, uint64_t min_size);
  // Durably creates and preallocates the file of log segment `number`, unless it exists. Prefers a
  // spare, and starts it with an end marker of `codec`.
  Task<void> create_file(SegmentNumber number, const RecordCodec& codec);
  bool is_reused(SegmentNumber number) const { return segments_.at(number).is_reused; }
  // Returns whether create_file() is waiting for free space.
  bool has_failed_creation() const { return has_failed_creation_; }
  // Makes one attempt to create a new file, with `size` bytes of preallocation.
  Task<Result<void>> try_create_file(SegmentNumber number, uint64_t size);
  // No number is used twice, because the quarantine may have a link of that name.
  SegmentNumber allocate_relocation_number() {
    return kFirstRelocationSegment + relocation_segment_count_++;
  }
  // Counts the removed segments too.
  uint64_t get_relocation_segment_count() const { return relocation_segment_count_; }
  void raise_relocation_segment_count(uint64_t count);
  // With `keeps_spares`, files remain as spares within the limits.
  Task<void> remove_segments(std::vector<SegmentNumber> numbers, bool keeps_spares = false);
  // Starts removing the spares that exceed `limits`.
  void set_spare_limits(SpareLimits limits);
  // Frees what the file system has allocated beyond the end of a segment that gets no more writes.
  void trim_file(SegmentNumber number);
  // Empties the file of a segment that has had no write. Its writes then extend it.
  Task<void> free_preallocation(SegmentNumber number);
  // See Store::check_files().
  Task<void> check_files();

  void add_live_bytes(SegmentNumber number, int64_t byte_count);
  // These two return 0 for a segment that was removed.
  uint64_t get_size_bytes(SegmentNumber number) const;
  uint64_t get_live_bytes(SegmentNumber number) const;
  SpaceLimits get_limits() const;
  // Leaves `object_count` at zero.
  StoreUsage get_usage() const;
  // Returns whether the segment got its size when the log was several times larger.
  bool is_oversized(SegmentNumber number) const;
  // Starts a measurement of the free disk space, unless one is recent.
  void request_space_measurement() { space_monitor_.request_run(); }

 private:
  Result<void> evict_last_files();
  Task<void> reuse_spare(SegmentNumber spare, SegmentNumber number, const RecordCodec& codec);
  uint64_t compute_segment_size(uint64_t divisor) const;
  uint64_t count_allocated_bytes() const;
  Task<void> measure_space();

  Scheduler& scheduler_;
  FileSystem& file_system_;
  const IndexSpace& index_;
  const StoreOptions& options_;
  Segments segments_;
  SpareSegments spares_;
  SpareLimits spare_limits_;
  uint64_t relocation_segment_count_ = 0;
  uint64_t total_bytes_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t disk_capacity_bytes_ = 0;
  bool has_failed_creation_ = false;
  OnDemandTask space_monitor_;
};

}  // namespace reckon
