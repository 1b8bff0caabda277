#include "node/request_origin.h"

#include <arpa/inet.h>

#include <bit>

namespace reckon {

std::string RequestOrigin::format_address() const {
  if (!ip) return {};
  const auto address = std::bit_cast<in6_addr>(*ip);
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (IN6_IS_ADDR_V4MAPPED(&address)) {
    ::inet_ntop(AF_INET, &address.s6_addr32[3], text.data(), text.size());
  } else {
    ::inet_ntop(AF_INET6, &address, text.data(), text.size());
  }
  return text.data();
}

}  // namespace reckon
