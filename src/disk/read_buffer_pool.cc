#include "disk/read_buffer_pool.h"

#include <mutex>

#include "common/direct_io_allocator.h"
#include "common/huge_pages.h"

namespace reckon {
namespace {

constexpr Duration kIdleCheckInterval = 2s;

}  // namespace

struct ReadBufferPool::SpareBuffers {
  ~SpareBuffers() { free_buffers(); }

  void push_buffer(void* buffer) {
    const std::lock_guard lock(mutex);
    buffers.push_back(buffer);
  }

  // Returns null if there is none.
  void* pop_buffer() {
    const std::lock_guard lock(mutex);
    if (buffers.empty()) return nullptr;
    void* const buffer = buffers.back();
    buffers.pop_back();
    return buffer;
  }

  // Returns their count.
  size_t free_buffers() {
    size_t count = 0;
    for (; void* const buffer = pop_buffer(); ++count) free_direct_io_buffer(buffer, kHugePageSize);
    return count;
  }

  std::mutex mutex;
  std::vector<void*> buffers;
};

ReadBufferPool::ReadBufferPool(Scheduler& scheduler)
    : spare_buffers_(std::make_shared<SpareBuffers>()), idle_timer_(scheduler) {}

std::optional<Bytes> ReadBufferPool::try_allocate_buffer(size_t size) {
  if (size > kHugePageSize) return std::nullopt;
  was_used_ = true;
  void* buffer = spare_buffers_->pop_buffer();
  if (buffer == nullptr) {
    if (buffer_count_ == kMaxBufferCount) return std::nullopt;
    buffer = allocate_direct_io_buffer(kHugePageSize);
    if (buffer_count_++ == 0) schedule_idle_check();
  }
  std::shared_ptr<void> owner(buffer, std::bind_front(&SpareBuffers::push_buffer, spare_buffers_));
  return Bytes(std::move(owner), {static_cast<char*>(buffer), size});
}

void ReadBufferPool::schedule_idle_check() {
  idle_timer_.start(kIdleCheckInterval, [this] {
    if (!std::exchange(was_used_, false)) buffer_count_ -= spare_buffers_->free_buffers();
    if (buffer_count_ > 0) schedule_idle_check();
  });
}

}  // namespace reckon
