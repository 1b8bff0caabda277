#pragma once

#include <optional>
#include <string>

#include "common/ids.h"

namespace reckon {

// "HOST:PORT", where HOST is a name, an IPv4 address or a bracketed IPv6 address.
using Address = std::string;

// Names a storage node or a monitor. The default value stands for any monitor, because a
// configuration file lists the monitors' addresses without their ids.
class ServerId {
 public:
  ServerId() = default;
  ServerId(MonitorId id) : kind_(Kind::Monitor), value_(id.value) {}
  ServerId(NodeId id) : kind_(Kind::Node), value_(id.value) {}

  std::optional<NodeId> get_node_id() const {
    return kind_ == Kind::Node ? std::optional(NodeId{value_}) : std::nullopt;
  }

  // Returns "monitor", "monitor-ID" or "node-ID".
  std::string format_name() const;

  // Returns whether this server may accept a connection that was opened for `server_name`.
  bool matches_name(std::string_view server_name) const;

  friend auto operator<=>(ServerId, ServerId) = default;

  template <typename State>
  friend State AbslHashValue(State state, ServerId id) {
    return State::combine(std::move(state), id.kind_, id.value_);
  }

 private:
  enum class Kind : uint8_t { AnyMonitor, Monitor, Node };

  Kind kind_ = Kind::AnyMonitor;
  uint32_t value_ = 0;
};

// A server and the address at which it is expected. An address can reach another server, through
// reuse or a wrong forwarding rule, so the handshake verifies `server_id`. Replies from
// destinations with different node ids or monitor ids therefore come from different servers.
struct Destination {
  Destination(Address monitor_address) : address(std::move(monitor_address)) {}
  Destination(const char* monitor_address) : address(monitor_address) {}
  Destination(ServerId id, Address server_address)
      : server_id(id), address(std::move(server_address)) {}

  ServerId server_id;
  Address address;

  friend auto operator<=>(const Destination&, const Destination&) = default;

  template <typename State>
  friend State AbslHashValue(State state, const Destination& destination) {
    return State::combine(std::move(state), destination.server_id, destination.address);
  }
};

}  // namespace reckon
