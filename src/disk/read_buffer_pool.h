#pragma once

#include <optional>

#include "reckon/bytes.h"
#include "runtime/scheduler.h"

namespace reckon {

// Reusable buffers for large direct reads, each one huge page. An idle pool frees them. See
// journal/huge-page-buffers.md.
class ReadBufferPool {
 public:
  // Bounds the unused parts of the buffers that replies to slow clients retain.
  static constexpr size_t kMaxBufferCount = 64;

  explicit ReadBufferPool(Scheduler& scheduler);

  // Returns uninitialized memory, which any thread may release, even after the pool's destruction.
  // Returns nothing if `size` exceeds a huge page, or if kMaxBufferCount buffers are in use.
  std::optional<Bytes> try_allocate_buffer(size_t size);
  // Counts both the buffers in use and the spare ones.
  size_t get_buffer_count() const { return buffer_count_; }

 private:
  struct SpareBuffers;

  void schedule_idle_check();

  std::shared_ptr<SpareBuffers> spare_buffers_;
  size_t buffer_count_ = 0;
  bool was_used_ = false;
  Timer idle_timer_;
};

}  // namespace reckon
