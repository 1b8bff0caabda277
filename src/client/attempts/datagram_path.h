#pragma once

#include "client/attempts/attempt_window.h"
#include "client/attempts/node_health.h"
#include "datagram/datagram_client.h"
#include "map/cluster_map.h"
#include "runtime/backoff.h"

namespace reckon {

// Decides which direct attempts of one client are datagrams rather than frames on a connection, and
// sends them. It repeats nothing. See journal/datagrams.md.
class DatagramPath {
 public:
  // A node that has left this many in a row unanswered, while other servers answered, gets a
  // connection, which shows whether the link is broken.
  static constexpr uint32_t kMaxUnansweredCount = 3;

  // A node gets at most `max_rate` datagrams in a second. 0 disables them.
  DatagramPath(Scheduler& scheduler, Messenger& messenger, NodeHealth& health, uint16_t max_rate);

  // Returns whether the next small request of `kind` to `node` can be a datagram.
  bool is_usable(NodeId node, RequestKind kind, MonotonicTime time) const;
  // The same for a map poll, which has no further attempt of its own on a connection.
  bool is_usable_for_poll(NodeId node, MonotonicTime time) const;
  bool has_received_reply() const { return client_ && client_->has_received_reply(); }
  // Returns whether `node` was sent a datagram since its last reply on a connection.
  bool was_used_last(NodeId node) const {
    return node.value < nodes_.size() && nodes_[node.value].was_used_last;
  }
  // Returns whether few of the recent reads have exceeded datagram::kMaxDataSize.
  bool expects_small_read() const { return large_read_share_ < 0.25; }

  // As DatagramClient::call(). Requires is_usable().
  template <typename Request, typename Function>
  void call(const ClusterMap& map, NodeId node, ClusterTime cluster_time, const Request& request,
            Duration timeout, Function on_reply) {
    record_send(node);
    client_->call(
        {node, map.get_liveness(node).boot_id, map.find_node(node)->address, cluster_time}, request,
        timeout,
        [this, node,
         on_reply = std::move(on_reply)](Result<typename Request::Reply> reply) mutable {
          if (reply) record_reply(node);
          on_reply(std::move(reply));
        });
  }

  bool is_ticket_due(MonotonicTime time) const { return client_ && client_->is_ticket_due(time); }
  void store_ticket(const datagram::TicketRequest::Reply& ticket) {
    if (client_) client_->store_ticket(ticket);
  }
  // Requests a ticket if one is due. The caller is about to use the connection to `server`.
  void renew_ticket(const Destination& server, MonotonicTime time);
  // As DatagramClient::request_seeds(). Returns false, and sends nothing, if datagrams are disabled
  // or another logical client has just asked.
  bool request_seeds(const Address& server, MonotonicTime time,
                     Callback<datagram::SeedRequest::Reply> on_seeds);
  // Requests a ticket unless there is one, because an earlier request has been abandoned.
  void replace_ticket_request(const Destination& server, MonotonicTime time);
  // Call it before a small request that uses the connection to `node`. It obtains what later ones
  // lack to be datagrams: a ticket, or a first reply.
  void prepare_datagrams(const ClusterMap& map, NodeId node, ClusterTime cluster_time,
                         MonotonicTime time);
  // Records that `node` has answered, on a connection, a request that was sent at `send_time`.
  void record_connection_reply(NodeId node, MonotonicTime send_time);
  // Records the size of the data that a read has asked for.
  void record_read_size(uint64_t size_bytes);

  uint64_t get_call_count() const { return client_ ? client_->get_call_count() : 0; }

 private:
  struct NodeState {
    // `send_count` is for this second of the monotonic clock, modulo 65,536.
    uint16_t second = 0;
    uint16_t send_count = 0;
    uint8_t unanswered_count = 0;
    bool was_used_last = false;
  };

  NodeState& get_state(NodeId node);
  void record_send(NodeId node);
  void record_reply(NodeId node);

  Scheduler& scheduler_;
  NodeHealth& health_;
  const uint16_t max_rate_;
  // Empty if datagrams are disabled.
  std::optional<datagram::DatagramClient> client_;
  // Indexed by node id.
  std::vector<NodeState> nodes_;
  // Of the first datagram since the last reply.
  std::optional<MonotonicTime> first_send_time_;
  // Matters only until the first reply.
  bool is_blocked_ = false;
  // Of the last request for seeds, until that is answered.
  MonotonicTime seed_request_time_ = MonotonicTime::min();
  MonotonicTime next_ping_time_ = MonotonicTime::min();
  Backoff ping_backoff_{500ms, 60s};
  // A moving mean, in which the latest read has a weight of 1 / `averaged_read_count_`.
  double large_read_share_ = 0;
  int averaged_read_count_ = 0;
};

}  // namespace reckon
