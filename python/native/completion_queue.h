#pragma once

#include <sys/eventfd.h>

#include <mutex>
#include <vector>

#include "net/poller.h"

namespace reckon::python {

// Passes the ids of completed calls from the client's threads to an asyncio event loop, without the
// GIL. It holds at most one id for each call that the loop has started. Thread-safe.
class CompletionQueue {
 public:
  // Readable while the queue is not empty.
  int get_descriptor() const { return descriptor_.get(); }

  void push_call_id(uint64_t call_id) {
    std::unique_lock lock(mutex_);
    const bool needs_wakeup = call_ids_.empty();
    call_ids_.push_back(call_id);
    lock.unlock();
    if (needs_wakeup) ::eventfd_write(descriptor_.get(), 1);
  }

  std::vector<uint64_t> take_call_ids() {
    eventfd_t wakeup_count = 0;
    ::eventfd_read(descriptor_.get(), &wakeup_count);
    const std::lock_guard lock(mutex_);
    return std::exchange(call_ids_, {});
  }

 private:
  const FileDescriptor descriptor_ =
      net::adopt_descriptor_or_throw(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
  std::mutex mutex_;
  std::vector<uint64_t> call_ids_;
};

}  // namespace reckon::python
