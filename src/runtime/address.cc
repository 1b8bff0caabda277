#include "runtime/address.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "common/result.h"

namespace reckon {

Result<HostAndPort> parse_address(std::string_view address) {
  const size_t separator = address.rfind(':');
  std::string_view host = address.substr(0, separator);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  const std::string_view punctuation = is_bracketed ? ".-_:%" : ".-_";
  const bool is_host_valid = !host.empty() && std::ranges::all_of(host, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });

  uint16_t port = 0;
  if (!is_host_valid || separator == std::string_view::npos ||
      std::from_chars(address.begin() + separator + 1, address.end(), port).ptr != address.end() ||
      port == 0) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid address {:?}: expected HOST:PORT or [IPV6]:PORT, with a port from 1 "
                      "to 65535",
                      address);
  }
  return HostAndPort{std::string(host), port};
}

}  // namespace reckon
