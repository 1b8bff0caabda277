#pragma once

#include "unit/store/disk_store_harness.h"

namespace reckon {

// What the processes that use one store in turn know about it.
struct WorkloadProgress {
  Sequence acknowledged_sequence = 0;
  // Of the objects in other pgs than the workload's, once a process has read them.
  std::optional<size_t> other_objects_hash;
};

// Puts and deletes that depend only on their sequence numbers, so that any process can compute the
// reference map. A method throws StoreStopped if the store stops or waits for free space, and
// reports a wrong answer as a test failure.
class ReferenceWorkload {
 public:
  struct StoreStopped {
    Error error;
  };

  ReferenceWorkload(const StoreOptions& options, WorkloadProgress& progress);

  void open_store();
  // Writes enough to start a checkpoint, and waits for one.
  void write_checkpoint();
  void run_scrub();
  // Compares the listing, the sequence table and each object with the reference map.
  void check_store();
  void wait_until(const std::function<bool()>& predicate);

  // Otherwise wait_until() throws as soon as the store finds the disk full.
  bool waits_for_space = true;
  // Permits what a failed read of the log may cause: an object that is reported as corrupt.
  bool may_have_corrupt_object = false;

 private:
  template <typename T>
  T run_task(Task<T> task);
  Result<StoredObject> read_object(PgId pg, const std::string& key);
  void check_other_objects();

  DiskStoreHarness harness_{DiskBackend::Threads};
  WorkloadProgress& progress_;
};

}  // namespace reckon
