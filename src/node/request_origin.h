#pragma once

#include "runtime/datagram_host.h"

namespace reckon {

// Who has sent a client's request.
struct RequestOrigin {
  // For a request through a gateway, the key of its user.
  std::string key_name;
  // Unknown if the connection has closed.
  std::optional<IpAddress> ip;
  // `ip` belongs to a gateway or a relay.
  bool is_proxy = false;

  // Returns no text if `ip` is unknown.
  std::string format_address() const;

  friend bool operator==(const RequestOrigin&, const RequestOrigin&) = default;

  template <typename State>
  friend State AbslHashValue(State state, const RequestOrigin& origin) {
    return State::combine(std::move(state), origin.key_name, origin.ip.value_or(IpAddress()),
                          origin.is_proxy);
  }
};

}  // namespace reckon
