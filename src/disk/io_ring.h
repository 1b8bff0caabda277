#pragma once

#include <liburing.h>

#include <deque>

#include "disk/disk_descriptor.h"
#include "net/thread_pool.h"
#include "runtime/descriptor_poller.h"

namespace reckon {

// A read, which is resubmitted until `buffer` is full or the file ends.
struct RingRead {
  std::shared_ptr<DiskDescriptor> file;
  uint64_t offset = 0;
  Bytes buffer;
  Callback<Result<Bytes>> on_done;
  size_t transferred_size = 0;
};

// One io_uring instance for reads. io_uring_enter can wait for room in the device's queue and for
// file system metadata, so a thread submits them, in batches. Callbacks run on the loop. Not
// thread-safe.
class IoRing {
 public:
  // Operations beyond `capacity` wait in a backlog, which the callers' admission control bounds.
  static Result<std::unique_ptr<IoRing>> create_ring(PollingScheduler& scheduler,
                                                     unsigned capacity);

  IoRing(PollingScheduler& scheduler, unsigned capacity, const io_uring& ring);
  // Waits for the operations in the kernel, which use memory that this object owns.
  ~IoRing();

  // The read is submitted at the end of the loop iteration.
  void start_read(RingRead operation);
  bool is_idle() const { return active_count_ == 0 && backlog_.empty(); }

 private:
  struct Completion {
    std::unique_ptr<RingRead> operation;
    int status = 0;
  };

  void submit_backlog();
  static io_uring_sqe make_entry(RingRead* operation);
  void submit_entries(const std::vector<io_uring_sqe>& entries);
  std::optional<Completion> take_completion();
  void handle_completions();
  void continue_operation(RingRead& operation, int status);
  void release_operation(std::unique_ptr<RingRead> operation);

  PollingScheduler& scheduler_;
  const unsigned capacity_;
  // Only `submitter_` uses the submission queue.
  io_uring ring_;
  unsigned active_count_ = 0;
  std::deque<std::unique_ptr<RingRead>> backlog_;
  net::ThreadPool submitter_{net::ThreadPool::Serial()};
  LifetimeGuard guard_;
};

}  // namespace reckon
