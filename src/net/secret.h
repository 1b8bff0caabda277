#pragma once

#include <array>
#include <cstdint>
#include <cstring>

namespace reckon::net {

// Key material that is erased from memory when destroyed.
template <size_t kSize>
struct Secret {
  ~Secret() { ::explicit_bzero(bytes.data(), bytes.size()); }

  std::array<uint8_t, kSize> bytes{};
};

}  // namespace reckon::net
