#pragma once

// The files node.toml and monitor.toml, which all processes of a role share. docs/configuration.md
// lists their keys.

#include "config/client_config.h"
#include "daemon/logging.h"
#include "daemon/run_daemon.h"
#include "disk/posix_file_system.h"
#include "gateway/gateway_options.h"
#include "monitor/monitor_options.h"
#include "node/node_options.h"
#include "store/store_options.h"

namespace reckon {

// What both files have.
struct DaemonConfig {
  ClientConfig connection;
  LogOptions log;
  PosixFileSystemOptions disk;
};

// The fields that identify one process are left for the caller to set.
struct NodeConfig {
  DaemonConfig daemon;
  NodeOptions node;
  StoreOptions store;
};

struct MonitorConfig {
  DaemonConfig daemon;
  MonitorOptions monitor;
};

// A client's file, with the optional tables that docs/s3.md lists.
struct GatewayConfig {
  ClientConfig connection;
  LogOptions log;
  gateway::GatewayOptions gateway;
};

// Each of `overrides` is "TABLE.KEY=VALUE".
Result<GatewayConfig> load_gateway_config(const std::string& path,
                                          const std::vector<std::string>& overrides);
Result<NodeConfig> load_node_config(const std::string& path,
                                    const std::vector<std::string>& overrides);
Result<MonitorConfig> load_monitor_config(const std::string& path,
                                          const std::vector<std::string>& overrides);
// As above, with the id and the listen address set.
Result<MonitorConfig> build_monitor_config(const DaemonArguments& arguments);

// Fails unless a cluster can be created with monitors at `addresses`.
Result<void> validate_monitor_addresses(const std::vector<Address>& addresses);

// A monitor's id is its index in the `monitors` array.
std::vector<MonitorInfo> assign_monitor_ids(const std::vector<Address>& addresses);

// Fails unless `address` is HOST:PORT with a host other than a wildcard.
Result<void> validate_advertised_address(const Address& address);

}  // namespace reckon
