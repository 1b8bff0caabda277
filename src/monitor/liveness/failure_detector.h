#pragma once

#include "monitor/liveness/peer_reports.h"
#include "monitor/monitor_options.h"
#include "monitor/state/node_table.h"
#include "protocol/cluster_status.h"
#include "protocol/latency_limit.h"

namespace reckon {

// Decides which storage nodes have failed, from what one leader hears. Pure: its time is the sum of
// the intervals passed to advance_time(). See journal/failure-detection.md.
class FailureDetector {
 public:
  struct Heartbeat {
    Epoch applied_epoch;
    NodeReport report;
  };

  explicit FailureDetector(const FailureDetectorOptions& options) : options_(options) {}

  // These describe the process that has the node's boot id in the current map.
  void record_heartbeat(NodeId id, Heartbeat heartbeat);
  void record_exit(NodeId id);

  // Ignores reports by and about the node for `duration`.
  void ignore_reports(NodeId id, Duration duration);

  // While a monitor is missing, a node's return needs witnesses that may not be left. So a link
  // that a monitor relays is then no reason to mark a node down, unless exchanges over it are slow.
  void set_monitor_missing(bool is_missing) { is_monitor_missing_ = is_missing; }

  // Evaluates every node of `map`. The timeout of a node starts when it first appears.
  void advance_time(Duration elapsed, const ClusterMap& map);

  // Returns why the node should be, or was, marked down; or nothing if it seems healthy.
  std::optional<DownReason> get_suspicion(NodeId id) const;
  // Omits a process that has exited while the rest of its zone may be failing too, because each of
  // its pgs would get a substitute there.
  std::vector<std::pair<NodeId, DownReason>> list_suspicions() const;
  // Returns whether peers wait long for a node whose links work. From feature level 5 on, that is
  // no reason to mark it down.
  bool is_reported_slow(NodeId id) const;
  // Returns the last heartbeat of a node that is sending them, and otherwise null.
  const Heartbeat* find_heartbeat(NodeId id) const;
  // Returns whether no path, direct or relayed, joins the node and one of its peers.
  bool is_isolated(NodeId id) const;
  // Returns whether a node that sends heartbeats would be reported again if it returned: its own
  // measurements are much worse than the other nodes', or it has a faulty link.
  bool is_degraded(NodeId id) const;
  // Returns HeartbeatReply::absent_peers for the node.
  std::set<NodeId> list_absent_peers(NodeId id, const ClusterMap& map) const;

 private:
  struct Observation {
    Duration heartbeat_time{};
    // ProcessExited or HeartbeatTimeout. The next heartbeat clears it.
    std::optional<DownReason> process_fault;
    Duration exit_time{};
    bool awaits_zone_heartbeat = false;
    // Derived from reports, and kept while the node is down.
    std::optional<DownReason> reported_fault;
    bool is_reported_slow = false;
    // Since when reports have continuously named the node.
    std::optional<Duration> suspected_since;
    // Since when select_isolated_nodes() has continuously returned the node.
    std::optional<Duration> isolated_since;
    bool is_isolation_confirmed = false;
    // The node counts as a sign of overload for a while after a late heartbeat.
    Duration late_until{};
    // The same for the shorter delays that matter to `rack_timeout`.
    Duration delayed_until{};
    Duration recently_suspected_until{};
    Duration reports_ignored_until{};
    // The node has recently reported a queue, for its CPU or on its link, that may drop probes.
    Duration backlogged_until{};
    // The node has recently reported a queue on its link.
    Duration congested_until{};
    // The node was one end of a tie-break, and loses the next one against any other node.
    Duration distrusted_until{};
    // Last, so that the fields that each tick reads share few cache lines.
    std::optional<Heartbeat> heartbeat;

    std::optional<DownReason> get_suspicion() const {
      if (process_fault) return process_fault;
      return is_isolation_confirmed ? DownReason::Isolated : reported_fault;
    }

    Duration get_queue_delay() const {
      return heartbeat ? heartbeat->report.latencies.queue_delay : 0s;
    }

    // The time by which the queue on the node's link extends its heartbeat timeouts.
    Duration get_timeout_extension() const {
      return heartbeat ? compute_timeout_extension(heartbeat->report.latencies.link_delay) : 0s;
    }

    void record_timeout() {
      process_fault = DownReason::HeartbeatTimeout;
      late_until = {};
    }
  };

  Observation& get_observation(NodeId id);
  bool is_late(const Observation& observation) const;

  void compute_median_latencies(const ClusterMap& map);
  // Returns whether load explains that exchanges with the node are slow or time out.
  bool is_busy(const Observation& observation) const;
  // Returns whether the node's own measurements show a disk that is far slower than the others.
  bool has_slow_disk(const Observation& observation) const;
  // Returns whether its disk is slow, but not much slower than the others. Requires a heartbeat.
  bool has_common_disk_delay(const Observation& observation) const;
  void evaluate_links(const ClusterMap& map);
  // Returns how long the node must be isolated before it is suspected.
  Duration compute_isolation_delay(const Observation& observation) const;

  // Returns whether heartbeats are late throughout the cluster.
  bool detect_silence(const ClusterMap& map);
  // Suspects the silent nodes of a rack in which most nodes have been silent for `timeout`.
  void detect_silent_rack(const ClusterMap& map, Duration timeout);
  // The order is unspecified.
  std::vector<std::string_view> list_silent_racks(const ClusterMap& map, Duration timeout) const;
  // Suspects the silent nodes of a zone in which most are silent, while most other nodes are not.
  void detect_silent_zones(const ClusterMap& map);
  void delay_exits_in_silent_zone(std::span<Observation* const> zone_nodes);
  Duration get_zone_timeout() const {
    return (options_.rack_timeout + options_.heartbeat_timeout) / 2;
  }

  void evaluate_reports(const ClusterMap& map, bool are_heartbeats_late);
  std::map<NodeId, FaultyNode> find_suspected_nodes(const ClusterMap& map) const;
  // Returns whether the cluster is better off with the `suspected` nodes down.
  bool can_exclude_nodes(const ClusterMap& map, const std::map<NodeId, FaultyNode>& suspected);
  // Returns the nodes that complete no write, as opposed to completing them slowly.
  std::set<NodeId> list_stalled_nodes() const;
  void record_suspected_fault(const ClusterMap& map, const FaultyNode& node);
  // Returns whether a link between `node` and one of its neighbors is reported as failing.
  bool has_failing_link(const FaultyNode& node) const;

  FailureDetectorOptions options_;
  Duration now_{};
  bool is_monitor_missing_ = false;
  Duration reports_suppressed_until_{};
  // Over the nodes that are up and not slow.
  Duration median_queue_delay_{};
  Duration median_append_latency_{};
  Duration median_write_latency_{};
  // The nodes with a link to a node that is up, which is silent or needs a monitor as its relay.
  std::set<NodeId> nodes_with_failing_link_;
  NodeTable<Observation> observations_;
};

// Returns whether a node that is down for `reason` still sends heartbeats.
bool is_partial_failure(DownReason reason);

}  // namespace reckon
