#pragma once

// Messages between the monitors and storage nodes or clients. Heartbeats, map watches and probes
// use Channel::Control.

#include <map>
#include <optional>
#include <set>
#include <variant>

#include "map/cluster_map.h"
#include "protocol/client_messages.h"
#include "protocol/damage_report.h"
#include "protocol/link_messages.h"
#include "protocol/mount_point.h"
#include "protocol/object.h"
#include "protocol/slow_node.h"
#include "protocol/ticket_messages.h"
#include "protocol/witness.h"

namespace reckon {

// The answer of a monitor that neither leads nor got an answer from the leader. The request may
// have been executed.
struct LeaderRedirect {
  // Empty if the monitor knows of no leader.
  Address leader_address;
};

template <typename Body>
struct LeaderReply {
  CommitStamp commit_stamp;
  Body body;
  // Every monitor has `commit_stamp` on disk, so no storage node needs to witness it.
  bool is_fully_replicated = false;
};

// The wire form of a request that only the leader executes. LeaderConnection sends it to any
// monitor.
template <typename Request>
struct LeaderRequest {
  static constexpr MessageType kType = Request::kType;
  using Reply = std::variant<LeaderRedirect, LeaderReply<typename Request::Reply>>;

  Request body;
};

// Gives a node's process a boot id. For the leader; it can be repeated. The reply waits for the
// lease of the previous process to expire. These errors are final:
//   AlreadyExists     another process with this node id is alive
//   InvalidArgument   the store belongs to another cluster or node, `node` is not valid, or
//                     check_mount_point() fails
struct RegisterNodeRequest {
  static constexpr MessageType kType{300};
  struct Reply {
    // If false, nothing changed: repeat the request with `boot_id` as its `previous_boot_id`. Only
    // a live process can, so a delayed request never supersedes a newer process, and never undoes
    // `reckon node lost`, `replace` or `remove`.
    bool is_registered = false;
    BootId boot_id;
    ClusterId cluster_id;
    uint32_t feature_level = 0;
  };

  // 0 if the node's directory has not yet joined a cluster.
  ClusterId cluster_id;
  // `node.weight` applies only to a node that is not in the map.
  NodeInfo node;
  // Random; chosen when the process starts.
  uint64_t process_nonce = 0;
  BootId previous_boot_id;
  MountPoint mount_point;
  std::string key_name;
};

// Marks a node down, without damping, until it registers again. For the leader. The node stops
// using its read lease before it sends this, and answers seal requests until its pgs have moved.
struct StopNodeRequest {
  static constexpr MessageType kType{301};
  // An epoch in which the node is down.
  using Reply = Epoch;

  NodeId node_id;
  BootId boot_id;
};

struct NodeUsage {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t object_count = 0;
  bool is_full = false;
};

// What a node measures about itself.
struct NodeLatencies {
  // How long work waits for the node's CPU.
  Duration queue_delay{};
  // Of a heartbeat.
  Duration round_trip_time{};
  // Of a small durable write.
  Duration write_latency{};
  // The part of `round_trip_time` that every recent heartbeat has spent in queues.
  Duration link_delay{};

  // An append waits for the write in progress, and then for its own.
  Duration estimate_append_latency() const { return round_trip_time + 2 * write_latency; }
};

// Recent shares of the time of a node's event loop. See StallMeter.
struct CpuReport {
  // The loop had work, but did not run.
  uint32_t stalled_percent = 0;
  uint32_t busy_percent = 0;
  // The node has recently read or written objects for clients.
  bool has_traffic = false;
};

inline constexpr Duration kMaxLeaderContactAge = 500ms;

// Of the copies that a node is making of other nodes' replicas.
struct RecoveryProgress {
  // An estimate.
  uint64_t remaining_bytes = 0;
  // A recent mean.
  uint64_t bytes_per_second = 0;
};

// What a node observes at the time of a heartbeat. Each replaces the previous one.
struct NodeReport {
  // Keeps the cost of a heartbeat independent of the backlog that delays it.
  static constexpr size_t kMaxPeeringPgCount = 1024;

  NodeUsage usage;
  // The pgs whose primary is this node but which are not serving, sorted. If it has exactly
  // kMaxPeeringPgCount, any higher pg may be peering too.
  std::vector<PgId> peering_pgs;
  // The node's own disk is stalled or too slow to serve.
  bool is_disk_stalled = false;
  NodeLatencies latencies;
  bool has_corrupt_objects = false;
  DamageReport damage;
  // Peers that have stopped answering, or that answer far more slowly than the node's other peers.
  std::vector<NodeId> failing_peers;
  // By peer, whether that is up or down.
  std::map<NodeId, LinkFault> link_faults;
  // No leader has confirmed the node's map within kMaxLeaderContactAge.
  bool lacks_leader_contact = false;
  // The data directory has a quarantined store or log.
  bool has_quarantine = false;
  // Absent from release 0.4.
  std::optional<CpuReport> cpu;
  RecoveryProgress recovery;
  // One of `peering_pgs` has taken longer than a routine failover does.
  bool has_overdue_peering = false;
};

struct AccessKeySet {
  static constexpr size_t kVersion1FieldCount = 2;
  // Increases with every change, from 1.
  uint64_t version = 0;
  // Sorted by name.
  std::vector<AccessKey> keys;
};

// Brings an AccessKeySet of any version from `base_version` on to `version`.
struct AccessKeyDelta {
  uint64_t base_version = 0;
  uint64_t version = 0;
  // By name. An absent key was removed.
  std::map<std::string, std::optional<AccessKey>> keys;
};

// Returns an upper bound, on any other clock, of an interval that one clock measured as `duration`.
constexpr Duration add_drift_margin(Duration duration) {
  constexpr int kMaxClockDriftPercent = 5;
  return duration + duration / 100 * kMaxClockDriftPercent;
}

// Lets a node serve reads alone, once it has applied `epoch`, until `duration` after it sent the
// heartbeat. The monitors add the margin for clock drift.
struct ReadLease {
  Epoch epoch;
  Duration duration{};
};

struct HeartbeatReply {
  CommitStamp commit_stamp;
  MapStamp map_stamp;
  // Every epoch after the request's, or a full map.
  MapUpdate map_update;
  ClusterTime cluster_time;
  // Absent without a quorum, and for a node that is down or suspected. Its duration is 0 for a node
  // that is slow, or about to be marked so.
  std::optional<ReadLease> lease;
  // Present if newer than the request's `access_key_version`, unless `access_key_delta` is.
  std::optional<AccessKeySet> access_keys;
  // A leader with a quorum has received the heartbeat.
  bool has_reached_leader = false;
  // Peers in `link_faults` that are down and send no heartbeats, so that probing them is useless.
  std::set<NodeId> absent_peers;
  // The highest NodeLatencies::link_delay that this monitor has recently received.
  Duration max_link_delay{};
  // For ReplyHeader::slow_nodes.
  std::vector<SlowNode> slow_nodes;
  std::optional<AccessKeyDelta> access_key_delta;
  // The leader's expiry clock (protocol/expiry_time.h), after it received the heartbeat.
  std::optional<ClusterTime> expiry_time;
  // The leader has just found a node that is isolated but sends heartbeats. Others may be too, so
  // the receiver should test some of its links.
  bool suspects_partition = false;
};

// Any monitor answers, within a lease duration, with or without a quorum. A node should change
// monitors after a reply that is late or lacks `has_reached_leader`. A node whose map shows another
// boot id for it, or no longer contains it, must exit. Fails with InvalidArgument in another
// cluster, and with Unavailable on a monitor that is still recovering.
struct HeartbeatRequest {
  static constexpr MessageType kType{302};
  using Reply = HeartbeatReply;

  // 0 if the node's directory has not yet joined a cluster.
  ClusterId cluster_id;
  NodeId node_id;
  // 0 before registration.
  BootId boot_id;
  MapStamp map_stamp;
  ClusterTime cluster_time;
  uint64_t access_key_version = 0;
  NodeReport report;
  // Release 0.3 does not.
  bool accepts_access_key_delta = false;
};

// Delivers a new epoch to a node without waiting for its next heartbeat. Any monitor replies as
// soon as it has an epoch after `map_stamp`, or with an empty update within kMaxWait.
struct WatchMapRequest {
  static constexpr MessageType kType{303};
  static constexpr Duration kMaxWait = 10s;
  struct Reply {
    CommitStamp commit_stamp;
    MapUpdate map_update;
  };

  MapStamp map_stamp;
};

// From a monitor: asks which process listens on a node's address.
struct ProbeRequest {
  static constexpr MessageType kType{310};
  struct Reply {
    NodeId node_id;
    // 0 before registration.
    BootId boot_id;
  };
};

// From a client that starts, or reaches no storage node. Any monitor that has a map answers, with
// or without a quorum.
struct BootstrapRequest {
  static constexpr MessageType kType{400};
  struct Seed {
    NodeId id;
    Address address;
  };
  struct Reply {
    ClusterId cluster_id;
    // A random sample of the storage nodes, those that are up first.
    std::vector<Seed> seeds;
    // The monitor's map, if the request has a `map_stamp`. Absent from a monitor that is recovering
    // or runs release 0.2.
    std::optional<ReplyHeader> header;
    // The monitor may be in a minority, whose map does not advance.
    bool has_no_leader = false;
    // Without one, the client asks the first storage node that it connects to.
    std::optional<datagram::TicketRequest::Reply> ticket;
  };

  std::optional<MapStamp> map_stamp;
  bool needs_ticket = false;
};

}  // namespace reckon
