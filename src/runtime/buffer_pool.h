#pragma once

#include <vector>

#include "reckon/bytes.h"
#include "runtime/scheduler.h"

namespace reckon {

// Page-aligned buffers for large frames and disk reads. They are parts of huge pages, which a
// direct disk transfer needs (journal/huge-page-buffers.md), and their reuse causes no page fault.
// Pages that have been unused for a few seconds return to the kernel.
class BufferPool {
 public:
  // Further buffers come from the heap.
  static constexpr size_t kCapacityBytes = 256 * kMiB;

  explicit BufferPool(Scheduler& scheduler) : release_timer_(scheduler) {}

  // Returns uninitialized memory, which any thread may release, even after the pool's destruction.
  std::shared_ptr<char[]> allocate_buffer(size_t size_bytes);
  // Counts the huge pages in use and the spare ones.
  size_t count_resident_bytes() const;

  class Arena;

 private:
  void schedule_page_release();

  std::shared_ptr<Arena> arena_;
  Timer release_timer_;
};

// Checksums that the thread which filled a buffer has computed for a range of it.
struct RangeChecksums {
  std::string_view range;
  std::string checksums;
};

// Returns the checksums of the pooled buffer that contains `bytes`, or null if it is in none. Only
// the sole user of the buffer may change them.
std::vector<RangeChecksums>* find_buffer_checksums(const Bytes& bytes);

inline bool is_in_pooled_buffer(const Bytes& bytes) {
  return find_buffer_checksums(bytes) != nullptr;
}

}  // namespace reckon
