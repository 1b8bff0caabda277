#pragma once

// The entry points of the monitor, storage node and gateway processes. Each returns after SIGTERM
// or SIGINT, or with the error that stopped the process.

#include <optional>

#include "runtime/transport.h"

namespace reckon {

// What distinguishes one process from the others that share its configuration file.
struct DaemonArguments {
  std::string config_path;
  // Each is "TABLE.KEY=VALUE" and replaces that key of the file.
  std::vector<std::string> overrides;
  uint32_t id = 0;
  std::string directory;
  std::optional<std::string> mount_point;
  // The default is the advertised address.
  std::optional<Address> listen_address;
  // The default is a free loopback port.
  std::optional<Address> metrics_address;
  std::optional<std::string> zone;
};

struct NodeArguments {
  DaemonArguments daemon;
  Address advertised_address;
  std::string rack;
  // The default is the machine's host name.
  std::optional<std::string> host;
  double weight = 1;
};

struct GatewayArguments {
  std::string config_path;
  std::vector<std::string> overrides;
  Address listen_address;
  std::optional<Address> metrics_address;
  Duration cluster_timeout{};
};

Result<void> run_gateway_daemon(const GatewayArguments& arguments);
Result<void> run_monitor_daemon(const DaemonArguments& arguments);

// The first signal starts a handover, and a second one ends the process at once.
Result<void> run_node_daemon(const NodeArguments& arguments);

}  // namespace reckon
