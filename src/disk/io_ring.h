#pragma once

#include <liburing.h>

#include <deque>

#include "disk/disk_descriptor.h"
#include "net/thread_pool.h"
#include "runtime/descriptor_poller.h"

namespace reckon {

// A read or a durable write, which is resubmitted until all of its bytes have been transferred.
struct RingOperation {
  std::shared_ptr<DiskDescriptor> file;
  uint64_t offset = 0;
  // A read has `buffer` and `on_read`, and a write has `parts` and `on_written`.
  Bytes buffer;
  Callback<Result<Bytes>> on_read;
  std::vector<Bytes> parts;
  Callback<Result<void>> on_written;
  size_t transferred_size = 0;
  // The remainder of `parts`.
  std::vector<iovec> vectors;
};

// By default the kernel starts an operation inside io_uring_enter, which then waits for room in the
// device's queue, for file system metadata and, on XFS, for the flush. This says who waits instead
// of the loop.
enum class RingMode : uint8_t {
  // One kernel thread for each operation in flight.
  KernelWorkers,
  // One thread that starts all operations, in batches. That costs less CPU for many small reads.
  SubmitterThread,
};

// One io_uring instance. Callbacks run on the loop. Not thread-safe.
class IoRing {
 public:
  // Operations beyond `capacity` wait in a backlog, which the callers' admission control bounds.
  static Result<std::unique_ptr<IoRing>> create_ring(PollingScheduler& scheduler, RingMode mode,
                                                     unsigned capacity);

  IoRing(PollingScheduler& scheduler, RingMode mode, unsigned capacity, const io_uring& ring);
  // Waits for the operations in the kernel, which use memory that this object owns.
  ~IoRing();

  // The operation is submitted at the end of the loop iteration, or by submit_backlog().
  void start_operation(RingOperation operation);
  void submit_backlog();

 private:
  struct Completion {
    std::unique_ptr<RingOperation> operation;
    int status = 0;
  };

  io_uring_sqe make_entry(RingOperation* operation) const;
  void submit_entries(const std::vector<io_uring_sqe>& entries);
  std::optional<Completion> take_completion();
  void handle_completions();
  void continue_operation(RingOperation& operation, int status);
  void release_operation(std::unique_ptr<RingOperation> operation);

  PollingScheduler& scheduler_;
  const RingMode mode_;
  const unsigned capacity_;
  // With RingMode::SubmitterThread, only that thread uses the submission queue.
  io_uring ring_;
  unsigned active_count_ = 0;
  std::deque<std::unique_ptr<RingOperation>> backlog_;
  net::ThreadPool submitter_{net::ThreadPool::Serial()};
  LifetimeGuard guard_;
};

}  // namespace reckon
