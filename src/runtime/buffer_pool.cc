#include "runtime/buffer_pool.h"

#include <array>
#include <bitset>
#include <cstring>
#include <mutex>

#include "common/direct_io_allocator.h"
#include "common/huge_pages.h"

namespace reckon {
namespace {

constexpr size_t kAllocationUnitSize = 32 * kKiB;
constexpr std::align_val_t kHeapBufferAlignment{4 * kKiB};
constexpr Duration kPageReleaseInterval = 2s;

}  // namespace

// One mapping, allocated by first fit, so that the same few pages serve a steady load.
class BufferPool::Arena {
 public:
  Arena() : memory_(static_cast<char*>(allocate_direct_io_buffer(kCapacityBytes))) {}
  Arena(const Arena&) = delete;
  ~Arena() { free_direct_io_buffer(memory_, kCapacityBytes); }

  // Returns null if no free range has `unit_count` units.
  char* allocate_units(size_t unit_count) {
    const std::lock_guard lock(mutex_);
    const auto first = std::search_n(is_allocated_.begin(), is_allocated_.end(), unit_count, false);
    if (first == is_allocated_.end()) return nullptr;
    std::fill_n(first, unit_count, true);
    const size_t index = first - is_allocated_.begin();
    for (size_t page = index / kUnitsPerPage; page * kUnitsPerPage < index + unit_count; ++page) {
      resident_pages_[page] = recently_used_pages_[page] = true;
    }
    return memory_ + index * kAllocationUnitSize;
  }

  void free_units(const char* buffer, size_t unit_count) {
    const std::lock_guard lock(mutex_);
    std::fill_n(&is_allocated_[(buffer - memory_) / kAllocationUnitSize], unit_count, false);
  }

  // Releases the free pages from which nothing was allocated since the last call.
  void release_unused_pages() {
    const std::lock_guard lock(mutex_);
    for (size_t page = 0; page < kPageCount; ++page) {
      const std::span units(&is_allocated_[page * kUnitsPerPage], kUnitsPerPage);
      if (resident_pages_[page] && !recently_used_pages_[page] &&
          std::ranges::count(units, true) == 0) {
        ::madvise(memory_ + page * kHugePageSize, kHugePageSize, MADV_DONTNEED);
        resident_pages_[page] = false;
      }
    }
    recently_used_pages_.reset();
  }

  size_t count_resident_pages() const { return resident_pages_.count(); }

 private:
  static constexpr size_t kPageCount = kCapacityBytes / kHugePageSize;
  static constexpr size_t kUnitsPerPage = kHugePageSize / kAllocationUnitSize;

  char* const memory_;
  std::mutex mutex_;
  std::array<bool, kPageCount * kUnitsPerPage> is_allocated_{};
  // Only the pool's thread uses these.
  std::bitset<kPageCount> resident_pages_;
  std::bitset<kPageCount> recently_used_pages_;
};

namespace {

struct PooledBufferDeleter {
  void operator()(char* buffer) const {
    if (arena) return arena->free_units(buffer, unit_count);
    ::operator delete(buffer, kHeapBufferAlignment);
  }

  // Null for a buffer on the heap.
  std::shared_ptr<BufferPool::Arena> arena;
  size_t unit_count = 0;
  std::vector<RangeChecksums> checksums;
};

}  // namespace

std::shared_ptr<char[]> BufferPool::allocate_buffer(size_t size_bytes) {
  if (!arena_) arena_ = std::make_shared<Arena>();
  if (!release_timer_.is_running()) schedule_page_release();
  const size_t unit_count = (std::max<size_t>(size_bytes, 1) - 1) / kAllocationUnitSize + 1;
  if (char* const buffer = arena_->allocate_units(unit_count)) {
    return {buffer, PooledBufferDeleter{arena_, unit_count}};
  }
  return {static_cast<char*>(::operator new(size_bytes, kHeapBufferAlignment)),
          PooledBufferDeleter{}};
}

size_t BufferPool::count_resident_bytes() const {
  return arena_ ? arena_->count_resident_pages() * kHugePageSize : 0;
}

void BufferPool::schedule_page_release() {
  release_timer_.start(kPageReleaseInterval, [this] {
    arena_->release_unused_pages();
    if (count_resident_bytes() > 0) schedule_page_release();
  });
}

std::vector<RangeChecksums>* find_buffer_checksums(const Bytes& bytes) {
  auto* const deleter = std::get_deleter<PooledBufferDeleter>(bytes.get_owner());
  return deleter != nullptr ? &deleter->checksums : nullptr;
}

}  // namespace reckon
