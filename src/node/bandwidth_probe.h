#pragma once

#include <optional>

#include "runtime/file_system.h"
#include "runtime/task.h"
#include "store/store.h"

namespace reckon {

// Tests whether a disk still has the bandwidth that its log has had. A disk with a bandwidth limit
// passes every small test write. See journal/bugs/SVC-7.md.
class BandwidthProbe {
 public:
  BandwidthProbe(Scheduler& scheduler, FileSystem& file_system, const Store& store);

  // Call this periodically.
  void sample_log_rate();
  // Writes what the log has written in a short time at its highest rate, to a file without a name.
  // The test is thus no harder than the disk's own past, however slow all the cluster's disks are.
  // A full or failing disk is not tested, nor is any once the tests have lasted for 45 s.
  Task<void> write_test_data();
  // Forgets the latency and frees the file. Requires that no write_test_data() is running.
  void stop_writes();
  // Returns the duration of the last write, or of the write in progress if that is longer.
  Duration get_write_latency() const;

 private:
  // Also forgets the latency.
  void release_file();

  Scheduler& scheduler_;
  FileSystem& file_system_;
  const Store& store_;
  // Of the last sample, at which no log write was in progress.
  MonotonicTime sample_time_;
  uint64_t sampled_log_bytes_;
  uint64_t test_size_bytes_ = 0;
  std::shared_ptr<File> file_;
  // Since the last stop_writes().
  std::optional<MonotonicTime> first_write_time_;
  std::optional<MonotonicTime> write_start_time_;
  Duration last_write_latency_{};
};

}  // namespace reckon
