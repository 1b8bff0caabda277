#pragma once

#include "common/admission_counter.h"
#include "map/map_history.h"
#include "node/hot_object_options.h"
#include "node/peer_health.h"
#include "pg/host/pg_host.h"
#include "protocol/mount_point.h"
#include "rpc/fair_scheduler.h"

namespace reckon {

struct NodeOptions {
  ClusterId cluster_id;
  NodeId node_id;
  Address listen_address;
  // The address in the map, at which clients, peers and monitors reach this node.
  Address advertised_address;
  // If it is empty, the node gets the zone of its rack.
  std::string zone;
  std::string rack;
  std::string host;
  // The name of the access key that the transport presents.
  std::string key_name;
  MountPoint mount_point;
  // Processes that have the same value share their monotonic clock. If it is empty, the node has no
  // CommitTimeFile.
  std::string monotonic_clock_id;
  // See StoreReport.
  bool has_quarantine = false;
  // 16.16 fixed point. It applies only when the node first joins the cluster.
  uint32_t weight = kUnitWeight;
  // Used until the node has joined; the map then supplies them.
  std::vector<Address> monitor_addresses;

  // Without leases every read asks all members, which needs no bound on clock drift but costs two
  // round trips and stalls reads while a member is unreachable. See journal/read-paths.md.
  bool uses_read_leases = true;

  Duration heartbeat_interval = 100ms;
  // From this many nodes on, each moves to its preferred monitor whenever that works.
  size_t min_balanced_node_count = 100;
  // Bounds one request to the monitor leader, including redirections.
  Duration leader_timeout = 3s;
  // While it gets no lease, the node reports its witness state to every monitor at this interval.
  Duration witness_report_interval = 500ms;
  // How long the commit stamp of a heartbeat reply may stay unwritten.
  Duration witness_write_delay = 2s;
  // How long a request from a newer epoch waits for the node to catch up.
  Duration map_wait_timeout = 250ms;
  // A client is sent the update to one epoch at most once in this interval.
  Duration map_resend_interval = 200ms;
  // The node reports its disk as stalled when a write has waited for this long.
  Duration disk_stall_timeout = 2s;
  // Longer than `pg.max_idle_peering_delay`.
  Duration handover_timeout = 6s;
  Duration slow_request_threshold = 500ms;

  AdmissionLimits read_limits{.max_request_count = 8192, .max_bytes = 16 * kMiB};
  // Small and large mutations are counted separately, each against these limits.
  AdmissionLimits mutation_limits{.max_request_count = 8192, .max_bytes = 64 * kMiB};
  // For requests that wait for a newer map.
  AdmissionLimits map_wait_limits{.max_request_count = 2048, .max_bytes = 16 * kMiB};

  FairSchedulerOptions scheduler;

  MapHistoryOptions map_history;
  PeerHealthOptions peer_health;
  HotObjectOptions hot_objects;
  PgOptions pg;
};

inline NodeInfo make_node_info(const NodeOptions& options, StoreId store_id) {
  return {.id = options.node_id,
          .address = options.advertised_address,
          .rack = options.rack,
          .host = options.host,
          .weight = options.weight,
          .store_id = store_id,
          .zone = options.zone};
}

}  // namespace reckon
