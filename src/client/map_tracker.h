#pragma once

#include "client/retry_schedule.h"
#include "protocol/client_messages.h"
#include "protocol/monitor_messages.h"
#include "rpc/key_denial_tracker.h"

namespace reckon {

// The map and cluster time of one logical client. Both come from storage nodes; a monitor is asked
// only for node addresses, at start-up and when no known node answers.
class MapTracker {
 public:
  // `on_map_change` runs after each increase of the epoch.
  MapTracker(ClientContext& context, Callback<> on_map_change);

  // Null, and epoch 0, before the first map.
  const RoutingMapPointer& get_routing_map() const { return routing_map_; }
  MapStamp get_stamp() const { return stamp_; }
  // Valid until the map changes. Null if there is no map, or no such pool that can serve.
  const PoolInfo* find_pool(std::string_view name) const;

  // Extrapolates from the last reply, so that an idle client's request has its whole lifetime.
  ClusterTime get_cluster_time(MonotonicTime time) const;

  // Takes the map update and the cluster time from any reply of a storage node.
  void handle_header(const ReplyHeader& header, MonotonicTime time);

  // Asks the next node for a newer map, unless that was done very recently.
  void poll_map();

  // Returns whether a node has answered a poll that was sent at or after `time`.
  bool is_refreshed_since(MonotonicTime time) const { return refresh_time_ >= time; }
  // Polls until is_refreshed_since(time).
  Task<Result<void>> refresh_map(MonotonicTime time, RetrySchedule schedule);
  // Polls until the map includes every change that was committed before `schedule` started.
  Task<Result<void>> confirm_map(RetrySchedule schedule);
  // Returns the pool `name`, polling if it is not in the map or is being deleted. Only a confirmed
  // map can cause PoolNotFound.
  Task<Result<PoolInfo>> wait_for_pool(std::string name, RetrySchedule schedule);

  // Set for good once the client has seen two hashes for one epoch.
  const std::optional<Error>& get_fatal_error() const { return fatal_error_; }

 private:
  Error make_pool_not_found_error(std::string_view name) const;
  Result<void> apply_update(const ReplyHeader& header);
  bool are_all_nodes_silent(MonotonicTime time) const;
  const NodeInfo& select_node(MonotonicTime time);
  // Returns those of the map or, without one, the configured ones.
  std::vector<Address> get_monitor_addresses() const;
  void request_addresses();
  void handle_addresses(const Address& monitor, MonotonicTime send_time,
                        Result<BootstrapRequest::Reply> reply);
  void request_map_from_seed();
  // Calls `destination` directly unless `relayed_id` is set, and then through `seed_monitor_`.
  void request_map(const Destination& destination, std::optional<NodeId> node,
                   std::optional<NodeId> relayed_id = {});
  void record_poll_error(const Address& address, const Error& error);
  Task<void> wait_for_poll(Duration timeout);
  // Polls once, after a delay if `schedule` has had a poll. `cause` explains a timeout.
  Task<Result<void>> poll_again(RetrySchedule& schedule, std::string cause);

  ClientContext& context_;
  Callback<> on_map_change_;
  RoutingMapPointer routing_map_;
  MapStamp stamp_;
  ClusterTime cluster_time_;
  MonotonicTime last_reply_time_;
  std::optional<Error> fatal_error_;

  MonotonicTime next_poll_time_ = MonotonicTime::min();
  MonotonicTime refresh_time_ = MonotonicTime::min();
  // The map includes every change that was committed before this time.
  MonotonicTime confirmation_time_ = MonotonicTime::min();
  // Polls since the last reply from a node.
  uint32_t unanswered_poll_count_ = 0;
  MonotonicTime first_unanswered_poll_time_;
  uint32_t node_cursor_;
  uint32_t monitor_cursor_;
  KeyDenialTracker key_denials_;
  Backoff bootstrap_backoff_;
  std::map<Address, BootstrapCall> monitor_calls_;
  MonotonicTime next_monitor_call_time_ = MonotonicTime::min();
  // Node addresses from a monitor that have not been tried.
  std::vector<BootstrapRequest::Seed> seeds_;
  // The monitor that supplied `seeds_`, and the connections to the seeds that were already asked.
  Address seed_monitor_;
  std::vector<ConnectionId> seed_connections_;
  // The failure of the last poll, if no node has answered since.
  std::optional<Error> poll_error_;
  std::vector<Future<>> poll_waiters_;
  LifetimeGuard guard_;
};

}  // namespace reckon
