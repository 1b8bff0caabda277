#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "client/attempts/durations.h"
#include "map/cluster_map.h"
#include "protocol/slow_node.h"
#include "runtime/transport.h"

namespace reckon {

// What the attempts of one client have shown about its direct links to the storage nodes. It sends
// nothing itself.
class NodeHealth {
 public:
  // Long enough for a client with few requests to meet the same host again.
  static constexpr Duration kSlowHostDuration = 20s;

  explicit NodeHealth(Transport& transport) : transport_(transport) {}

  void record_send(MonotonicTime time) {
    last_send_time_ = time;
    silence_start_time_ = silence_start_time_.value_or(time);
  }
  // Records a direct reply of `node`.
  void record_reply(NodeId node, MonotonicTime time);
  // Records that a transmission at `send_time`, to any server, was answered without a queue delay.
  void record_timely_answer(MonotonicTime send_time);
  // `is_unreachable` means that a connection has failed or loses packets, so that a relay may help.
  // The next direct reply clears both marks.
  void mark_silent(NodeId node, bool is_unreachable, MonotonicTime time);

  // Follows mark_silent() if the network has probably dropped the request or its reply.
  // `may_be_held` is for a datagram with a mutation, which may instead wait for another member.
  void mark_packet_lost(NodeId node, bool may_be_held = false);
  // Precedes record_reply() for the reply to an attempt at `send_time`. Only one that
  // `repeats_mutation` shows that a mutation was lost, and not held.
  void record_delivery(NodeId node, MonotonicTime send_time, MonotonicTime time,
                       bool repeats_mutation = false);
  // For any reply of `node` to an attempt at `send_time`. If that attempt was taken for a transient
  // loss, the reply to a later one has merely overtaken it.
  void refute_loss(NodeId node, MonotonicTime send_time);
  // Returns whether many recent packets were lost, and some on links that work. That is the only
  // sign of congestion in front of a short queue. A quiet client rarely uses a link again soon, so
  // it can attribute only few losses.
  bool has_transient_loss(MonotonicTime time) const;

  // Takes ReplyHeader::slow_nodes.
  void set_slow_nodes(const std::vector<SlowNode>& nodes) { slow_nodes_ = nodes; }
  bool is_slow(NodeId node) const { return find_slow_node(node) != nullptr; }
  // Returns the time by which the queue on the link of `node` extends the wait for its replies.
  Duration get_timeout_extension(NodeId node) const;
  // Returns whether so many of `node_count` nodes have a queue that the others cannot take their
  // reads. Diverting all of those would move the queues around the cluster, and leave links idle.
  bool has_widespread_queues(size_t node_count) const;
  // Returns whether a read is among those that `node` should not get. `selector` must differ
  // between clients, so that they divide a hot key between its members.
  bool is_diverted(NodeId node, uint64_t selector) const {
    const SlowNode* const slow_node = find_slow_node(node);
    return slow_node != nullptr && selector % SlowNode::kWholeShare < slow_node->diverted_share;
  }
  // The nodes of one host share its processors and its link.
  void record_host_speed(const NodeInfo& node, bool is_slow, MonotonicTime time);
  bool is_host_slow(const NodeInfo& node, MonotonicTime time) const;

  // Records which nodes have come up since the newest map that was passed before, and closes the
  // connections that their outage has stalled.
  void record_map(const MapPointer& map, MonotonicTime time);

  MonotonicTime get_last_reply_time(NodeId node) { return get_state(node).last_reply_time; }
  MonotonicTime get_last_send_time() const { return last_send_time_; }
  // Returns the time since the first send after the last direct reply of any node.
  Duration get_silence_duration(MonotonicTime time) const {
    return time - silence_start_time_.value_or(time);
  }
  // Returns the time of the reply that ended the last outage.
  MonotonicTime get_outage_end_time() const { return outage_end_time_; }
  // Returns whether a request that was sent after `time` had a timely answer. An earlier one is
  // then late because of its own path or target, and not because of congestion or a cut-off.
  bool is_overtaken(MonotonicTime time) const { return time < last_answered_send_time_; }
  MonotonicTime get_answered_send_time() const { return last_answered_send_time_; }
  bool is_silent(NodeId node) { return get_state(node).silent_time.has_value(); }
  // Returns whether `node` is silent although other servers answer.
  bool is_faulty(NodeId node);
  bool is_unreachable(NodeId node) { return get_state(node).is_unreachable; }

  // Returns false if the caller should prefer another node: `node` has just come up, so that its
  // pgs are still peering, or it is silent and has had its one request in durations::kStep.
  bool may_select_node(NodeId node, MonotonicTime time);
  // The same, but a true result counts as that request.
  bool try_select_node(NodeId node, MonotonicTime time);

  // The direct requests on Channel::Data that have no result yet.
  uint32_t& get_in_flight_count(NodeId node) { return get_state(node).in_flight_count; }

 private:
  struct State {
    MonotonicTime last_reply_time = MonotonicTime::min();
    std::optional<MonotonicTime> silent_time;
    MonotonicTime next_probe_time;
    MonotonicTime rejoin_end_time = MonotonicTime::min();
    // Of the last transient loss: its `silent_time`, and until when it counts.
    MonotonicTime loss_time = MonotonicTime::min();
    MonotonicTime loss_end_time = MonotonicTime::min();
    uint32_t in_flight_count = 0;
    bool is_unreachable = false;
    bool has_lost_packet = false;
    // Valid with `has_lost_packet`: each of those packets may instead be held by the node.
    bool may_hold_packets = false;

    void clear_marks() {
      silent_time.reset();
      is_unreachable = has_lost_packet = false;
    }
  };

  State& get_state(NodeId node);
  const SlowNode* find_slow_node(NodeId node) const;

  Transport& transport_;
  std::optional<MonotonicTime> silence_start_time_;
  MonotonicTime last_answered_send_time_ = MonotonicTime::min();
  MonotonicTime last_send_time_ = MonotonicTime::min();
  MonotonicTime outage_start_time_ = MonotonicTime::min();
  MonotonicTime outage_end_time_ = MonotonicTime::min();
  // A moving mean of the lost packets for each reply.
  double loss_share_ = 0;
  // Until then, a link that has lost a packet and delivered a later one explains `loss_share_`.
  MonotonicTime transient_loss_end_time_ = MonotonicTime::min();
  MonotonicTime backlog_end_time_ = MonotonicTime::min();
  std::optional<NodeId> last_loss_node_;
  MapPointer newest_map_;
  // By host label, when it last was slow.
  absl::flat_hash_map<std::string, MonotonicTime> slow_host_times_;
  std::vector<SlowNode> slow_nodes_;
  // Indexed by node id.
  std::vector<State> states_;
};

}  // namespace reckon
