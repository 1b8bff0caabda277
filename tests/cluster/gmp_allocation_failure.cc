// For LD_PRELOAD. Fails the first malloc() of GMP, which GnuTLS uses for a key exchange.

#include <dlfcn.h>

#include <atomic>
#include <cstring>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" void* __libc_malloc(size_t size);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

extern "C" [[gnu::visibility("default")]] void* malloc(size_t size) noexcept {
  static std::atomic<bool> has_failed = false;
  Dl_info caller{};
  if (!has_failed && ::dladdr(__builtin_return_address(0), &caller) != 0 &&
      std::strstr(caller.dli_fname, "libgmp") != nullptr) {
    has_failed = true;
    return nullptr;
  }
  return __libc_malloc(size);
}
