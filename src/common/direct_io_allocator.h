#pragma once

#include <cstddef>

namespace reckon {

// Returns uninitialized, page-aligned memory for direct disk I/O. A large buffer consists of huge
// pages if the kernel has them. Each MiB of ordinary pages takes 256 scatter-gather entries, which
// is the whole queue of a virtio disk. A large buffer is a new mapping, so callers should reuse it.
// See journal/huge-page-buffers.md.
void* allocate_direct_io_buffer(size_t size_bytes);
void free_direct_io_buffer(void* buffer, size_t size_bytes);

// The same as a standard allocator.
template <typename T>
struct DirectIoAllocator {
  using value_type = T;

  T* allocate(size_t count) {
    return static_cast<T*>(allocate_direct_io_buffer(count * sizeof(T)));
  }
  void deallocate(T* buffer, size_t count) { free_direct_io_buffer(buffer, count * sizeof(T)); }
  bool operator==(const DirectIoAllocator&) const = default;
};

}  // namespace reckon
