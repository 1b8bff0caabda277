#pragma once

#include <deque>

#include "common/units.h"
#include "disk/disk_descriptor.h"
#include "net/thread_pool.h"
#include "runtime/buffer_pool.h"
#include "runtime/descriptor_poller.h"

namespace reckon {

// From this size, copying and verifying the data of a read costs more than a thread handoff.
inline constexpr size_t kMinLargeReadSize = 256 * kKiB;

// Performs large reads on threads of its own, which also make the first pass over the data.
class LargeReadQueue {
 public:
  struct Read {
    std::shared_ptr<DiskDescriptor> file;
    uint64_t offset = 0;
    size_t size = 0;
    // See File::read_and_inspect_async(). May be null.
    Callback<const Bytes&> inspect;
    Callback<Result<Bytes>> on_done;
  };

  explicit LargeReadQueue(PollingScheduler& scheduler)
      : scheduler_(scheduler), buffer_pool_(scheduler) {}

  // The callers' admission control bounds the reads that wait. Those have no buffer yet.
  void start_read(Read read);

 private:
  // Enough to keep a disk busy. More would only lengthen the queue that small reads wait in.
  static constexpr size_t kMaxActiveCount = 8;

  void start_next_read();

  PollingScheduler& scheduler_;
  BufferPool buffer_pool_;
  std::deque<Read> backlog_;
  size_t active_count_ = 0;
  net::ThreadPool threads_{kMaxActiveCount};
  LifetimeGuard guard_;
};

}  // namespace reckon
