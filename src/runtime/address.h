#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "reckon/error.h"

namespace reckon {

struct HostAndPort {
  // Without the brackets of an IPv6 address.
  std::string host;
  uint16_t port = 0;
};

// Splits "HOST:PORT" or "[IPV6]:PORT", with a port from 1 to 65535. Does not resolve the host.
Result<HostAndPort> parse_address(std::string_view address);

}  // namespace reckon
