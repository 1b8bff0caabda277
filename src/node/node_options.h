#pragma once

#include "pg/pg_host.h"

namespace reckon {

struct NodeOptions {
  ClusterId cluster_id;
  NodeId node_id;
  Address listen_address;
  // The address in the map, at which clients, peers and monitors reach this node.
  Address advertised_address;
  std::string rack;
  std::string host;
  // 16.16 fixed point. It applies only when the node first joins the cluster.
  uint32_t weight = 1 << 16;
  // Used until the node has a map.
  std::vector<Address> monitor_addresses;
  // The key that the transport presents. The node accepts it before the monitors send the others.
  AccessKey key;

  Duration heartbeat_interval = 100ms;

  PgOptions pg;
};

}  // namespace reckon
