#include "net/udp/entropy_buffer.h"

#include <sys/mman.h>
#include <sys/random.h>

#include <array>
#include <cerrno>
#include <new>
#include <utility>

#include "common/assertion.h"

namespace reckon::net {

// All zeros is the empty state.
struct EntropyBuffer::Page {
  size_t unused_count;
  // The limit of getentropy().
  std::array<uint8_t, 256> bytes;
};

EntropyBuffer::EntropyBuffer()
    : page_(static_cast<Page*>(::mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE,
                                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
  if (page_ == MAP_FAILED) throw std::bad_alloc();
  RECKON_ASSERT(::madvise(page_, sizeof(Page), MADV_WIPEONFORK) == 0, "errno is {}", errno);
}

EntropyBuffer::~EntropyBuffer() { ::munmap(page_, sizeof(Page)); }

void EntropyBuffer::take_bytes(std::span<uint8_t> output) {
  for (uint8_t& byte : output) {
    if (page_->unused_count == 0) {
      RECKON_ASSERT(::getentropy(page_->bytes.data(), page_->bytes.size()) == 0, "errno is {}",
                    errno);
      page_->unused_count = page_->bytes.size();
    }
    byte = std::exchange(page_->bytes[--page_->unused_count], 0);
  }
}

}  // namespace reckon::net
