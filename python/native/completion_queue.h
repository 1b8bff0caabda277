#pragma once

#include <sys/eventfd.h>

#include <bit>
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

  // Precedes each push_call_id(), which runs in a completion and therefore must not allocate.
  void reserve_call_id() {
    const std::lock_guard lock(mutex_);
    call_ids_.reserve(std::bit_ceil(reserved_count_ + 1));
    ++reserved_count_;
  }

  void push_call_id(uint64_t call_id) {
    std::unique_lock lock(mutex_);
    const bool needs_wakeup = call_ids_.empty();
    call_ids_.push_back(call_id);
    lock.unlock();
    if (needs_wakeup) ::eventfd_write(descriptor_.get(), 1);
  }

  std::vector<uint64_t> take_call_ids() {
    const std::lock_guard lock(mutex_);
    std::vector<uint64_t> call_ids = call_ids_;
    eventfd_t wakeup_count = 0;
    ::eventfd_read(descriptor_.get(), &wakeup_count);
    reserved_count_ -= call_ids.size();
    call_ids_.clear();
    return call_ids;
  }

 private:
  const FileDescriptor descriptor_ =
      net::adopt_descriptor_or_throw(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
  std::mutex mutex_;
  std::vector<uint64_t> call_ids_;
  size_t reserved_count_ = 0;
};

}  // namespace reckon::python
