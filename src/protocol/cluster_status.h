#pragma once

// What the monitors report to an operator.

#include <array>
#include <map>
#include <set>

#include "protocol/monitor_messages.h"

namespace reckon {

enum class Health : uint8_t {
  // Every pg is healthy, every node that is in is up, and every monitor is in the quorum.
  Ok = 0,
  Degraded = 1,
  // Some pg does not serve every operation, other than in a routine failover, or the monitors have
  // no quorum.
  Unavailable = 2,
};

// A pg has the last state that applies to it.
enum class PgState : uint8_t {
  // Active with its current replica set, whose members hold all its data. A slow node may hold the
  // history in place of its substitute.
  Healthy = 0,
  // All its data has R copies on nodes that are up, but some must still move to the members.
  Recovering = 1,
  // Some of its data has fewer than R copies, or fewer than k+m shards, on nodes that are up.
  Degraded = 2,
  // Its current replica set has not started to serve.
  Peering = 3,
  // Fewer than R hosts are up.
  ReadOnly = 4,
  // Peering, or some of its data, needs a node that is down.
  Blocked = 5,
};

inline constexpr std::array kPgStates = {PgState::Healthy, PgState::Recovering, PgState::Degraded,
                                         PgState::Peering, PgState::ReadOnly,   PgState::Blocked};

enum class DownReason : uint8_t {
  ProcessExited = 0,
  HeartbeatTimeout = 1,
  PeerReports = 2,
  DiskStalled = 3,
  Stopped = 4,
  Isolated = 5,
};

enum class SlowReason : uint8_t { CpuStalls = 0, PeerReports = 1 };

// These return snake_case names, such as "read_only".
std::string_view get_health_name(Health health);
std::string_view get_pg_state_name(PgState state);

std::string_view describe_down_reason(DownReason reason);
std::string_view describe_slow_reason(SlowReason reason);
std::string_view describe_link_fault(LinkFault fault);

// Returns text such as "node 3" or "nodes 1, 4, 7", abbreviated if `node_ids` is long.
std::string format_node_ids(const std::set<NodeId>& node_ids);

struct DownEvent {
  static constexpr size_t kVersion1FieldCount = 2;
  Epoch epoch;
  DownReason reason = DownReason::ProcessExited;
};

struct SlowEvent {
  // The epoch that marked the node slow.
  Epoch epoch;
  SlowReason reason = SlowReason::CpuStalls;
  // How often in a row the node was marked slow again soon after its return.
  uint32_t recurrence_count = 0;
};

struct PgSummary {
  // Has only the states that occur.
  std::map<PgState, uint64_t> counts;
  // The fewest copies, on nodes that are up, of any data. Absent if there is no pool.
  std::optional<uint32_t> min_copy_count;
  // The first few pgs of each state from Peering on.
  std::map<PgState, std::vector<PgId>> examples;
  // The nodes for which blocked pgs wait.
  std::set<NodeId> needed_nodes;
  // In the reply to a PreviewStopRequest: the other nodes of which some copy was not counted.
  // Absent from a leader of release 0.3, which asks no node.
  std::optional<std::set<NodeId>> unverified_nodes;
  // The lowest Redundancy::spare_slot_count. Absent if no pg has a slot table.
  std::optional<int> min_spare_slot_count;
  // The pgs with too many slots on one host, rack or zone, as after a change of labels.
  uint64_t misplaced_pg_count = 0;
  // The peering pgs that still serve reads, and will start as soon as a write waits for them.
  uint64_t failover_count = 0;

  uint64_t get_count(PgState state) const;
  uint64_t get_total_count() const;
  // Counts the pgs that are peering, read-only or blocked.
  uint64_t get_unavailable_count() const;
};

struct ClusterSettings {
  // Nodes that fail repeatedly are held down.
  bool is_damping_enabled = true;
  // No node is marked out automatically.
  bool is_in_maintenance = false;
};

struct ClusterStatus {
  Health health = Health::Unavailable;
  // The full map that the status describes.
  MapUpdate map;
  MonitorId leader;
  std::vector<MonitorId> quorum;
  PgSummary pgs;
  // Summed over the nodes that are up, so each replica counts.
  NodeUsage usage;
  ClusterSettings settings;
  // The causes of `health`, most severe first.
  std::vector<std::string> warnings;
  // The substitutes whose lack of space delays the release of a former member.
  std::set<NodeId> waiting_substitutes;
  // The sum of RecoveryProgress::remaining_bytes.
  uint64_t remaining_recovery_bytes = 0;
  // Until the last node has copied its part at its recent rate. Absent if one has no rate.
  std::optional<Duration> remaining_recovery_time;
};

// What the leader knows about a node beyond the map.
struct NodeStatus {
  bool is_drained = false;
  // The node sends heartbeats, but is held down because it has failed recently.
  bool is_held_down = false;
  std::optional<DownEvent> last_down_event;
  // From the node's last heartbeat to this leader; 0 without one.
  Epoch applied_epoch;
  NodeReport report;
  // The pgs whose record lists the node as a holder, plus `shard_set_count`.
  uint64_t held_pg_count = 0;
  // Those for which a former store of the node may have the last copy of some data.
  uint64_t former_store_pg_count = 0;
  std::optional<SlowEvent> last_slow_event;
  // The slots that list the node as a holder.
  uint64_t shard_set_count = 0;
};

}  // namespace reckon
