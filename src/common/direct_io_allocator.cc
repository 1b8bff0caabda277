#include "common/direct_io_allocator.h"

#include <boost/align/align_up.hpp>
#include <cerrno>
#include <new>

#include "common/assertion.h"
#include "common/huge_pages.h"

namespace reckon {
namespace {

constexpr std::align_val_t kPageAlignment{4 * kKiB};
// A smaller buffer comes from the heap, so that a lightly loaded node has no huge page.
constexpr size_t kMinMappedSize = 256 * kKiB;

size_t get_mapping_size(size_t size_bytes) {
  return boost::alignment::align_up(size_bytes, kHugePageSize);
}

}  // namespace

void* allocate_direct_io_buffer(size_t size_bytes) {
  if (size_bytes < kMinMappedSize) return ::operator new(size_bytes, kPageAlignment);
  // Heap memory that has been used before would keep its ordinary pages.
  const size_t size = get_mapping_size(size_bytes);
  void* const mapping = ::mmap(nullptr, size + kHugePageSize, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  RECKON_ASSERT(mapping != MAP_FAILED, "mmap of {} bytes failed with errno {}", size, errno);
  char* const buffer = static_cast<char*>(boost::alignment::align_up(mapping, kHugePageSize));
  const size_t prefix_size = buffer - static_cast<char*>(mapping);
  if (prefix_size > 0) ::munmap(mapping, prefix_size);
  ::munmap(buffer + size, kHugePageSize - prefix_size);
  request_huge_pages({buffer, size});
  return buffer;
}

void free_direct_io_buffer(void* buffer, size_t size_bytes) {
  if (size_bytes < kMinMappedSize) return ::operator delete(buffer, kPageAlignment);
  ::munmap(buffer, get_mapping_size(size_bytes));
}

}  // namespace reckon
