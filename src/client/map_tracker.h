#pragma once

#include <boost/intrusive/list.hpp>

#include "client/retry_schedule.h"
#include "protocol/client_messages.h"
#include "protocol/monitor_messages.h"
#include "rpc/key_denial_tracker.h"

namespace reckon {

// The map and cluster time of one logical client. Both come from storage nodes; a monitor is asked
// only at start-up and when no node answers.
class MapTracker {
 public:
  // The cluster time of a reply, which is 0 if no server has had one.
  struct TimeSample {
    ClusterTime cluster_time;
    MonotonicTime reply_time;
  };

  // `on_map_change` runs after each increase of the epoch.
  MapTracker(ClientContext& context, Callback<> on_map_change);

  // Null, and epoch 0, before the first map.
  const RoutingMapPointer& get_routing_map() const { return routing_map_; }
  MapStamp get_stamp() const { return stamp_; }
  // The map includes every change that was committed before this time.
  MonotonicTime get_confirmation_time() const { return confirmation_time_; }
  // Valid until the map changes. Null if there is no map, or no such pool that can serve.
  const PoolInfo* find_pool(std::string_view name) const;

  // Extrapolates from the last reply, so that an idle client's request has its whole lifetime.
  ClusterTime get_cluster_time(MonotonicTime time) const;
  // The cluster time stops during an outage, so an older estimate may be too far ahead for a node.
  bool is_cluster_time_recent(MonotonicTime time) const;
  TimeSample get_time_sample() const { return time_sample_; }
  // Ignores a `sample` without a known time, or from before the last one.
  void record_time_sample(TimeSample sample);

  // Takes the map update and the cluster time from any reply of a server.
  void handle_header(const ReplyHeader& header, MonotonicTime time);

  // Returns false if a poll was sent very recently.
  bool is_poll_due(MonotonicTime time) const;
  // Returns how long the reply to a poll may take before it is overdue.
  Duration get_poll_timeout() const;
  // Asks `server` for a newer map, at the cost of the budget. `on_reply` runs if it answers.
  void poll_server(const Destination& server, Callback<> on_reply = nullptr);
  // The same for the best server. The caller has been waiting for the cluster since `start_time`.
  void poll_next_server(MonotonicTime start_time);
  // The same, if a poll is due and the budget allows it.
  void poll_once(MonotonicTime start_time);

  // Polls until a server has answered a poll that was sent at or after `time`.
  Task<Result<void>> refresh_map(MonotonicTime time, RetrySchedule schedule);
  // Polls until is_cluster_time_recent().
  Task<Result<void>> refresh_cluster_time(RetrySchedule schedule);
  // Polls until the map includes every change that was committed `max_age` before `schedule`
  // started.
  Task<Result<void>> confirm_map(RetrySchedule schedule, Duration max_age = 0s);
  // Returns the pool `name`, polling if it is not in the map or is being deleted. Only a confirmed
  // map can cause PoolNotFound.
  Task<Result<PoolInfo>> wait_for_pool(std::string name, RetrySchedule schedule);

  // Set for good once the client has seen two hashes for one epoch.
  const std::optional<Error>& get_fatal_error() const { return fatal_error_; }

 private:
  struct Poll {
    Destination server;
    MonotonicTime send_time;
    Epoch epoch;
    // What the budget has paid.
    double cost = 0;
    Callback<> on_reply;
  };

  // A call to a monitor, which its destruction cancels.
  struct MonitorCall {
    MonitorCall(Scheduler& scheduler, Destination server)
        : monitor(std::move(server)), start_time(scheduler.get_time()), seed_timer(scheduler) {}

    const Destination monitor;
    const MonotonicTime start_time;
    // The servers to ask for seeds before the monitor gets a connection, last first.
    std::vector<Address> seed_sources;
    Timer seed_timer;
    bool has_asked_monitor = false;
    // Until it is sent.
    std::optional<Poll> poll;
    std::optional<MonitorConnection> connection;
    LifetimeGuard guard;
  };

  struct Waiter : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Future<> wakeup;
  };

  Error make_pool_not_found_error(std::string_view name) const;
  Result<void> apply_update(const ReplyHeader& header);

  // Single polls, in map_polls.cc.
  void send_poll(const Destination& server, bool is_paid, Callback<> on_reply = nullptr);
  void poll_node(Poll poll);
  void poll_on_connection(Poll poll);
  void handle_node_reply(Poll& poll, const Result<ReplyHeader>& reply);
  void poll_monitor(Poll poll);
  // Replaces any other call to `monitor`.
  MonitorCall& create_monitor_call(const Destination& monitor);
  void open_connection(MonitorCall& call);
  // Asks the next of `call.seed_sources`, or else sends `call.poll`.
  void continue_monitor_call(MonitorCall& call);
  void handle_seed_timeout(MonitorCall& call);
  void handle_seeds(MonitorCall& call, const std::vector<BootstrapRequest::Seed>& seeds);
  // Asks the first of `seeds` for the map, and then the others in turn.
  void poll_seeds(const std::vector<BootstrapRequest::Seed>& seeds);
  void poll_through_monitor(const Destination& monitor, NodeId node);
  void handle_monitor_reply(Poll& poll, Result<BootstrapRequest::Reply> reply);
  void handle_poll_reply(Poll& poll, const ReplyHeader& header);
  void handle_poll_error(const Poll& poll, const Error& error);
  // Returns those of the map or, without one, the configured ones.
  std::vector<Address> get_monitor_addresses() const;

  // Polls until `is_done()`. `describe_cause()` explains a timeout although servers have answered.
  Task<Result<void>> poll_until(RetrySchedule schedule, std::function<bool()> is_done,
                                std::function<std::string()> describe_cause);
  void poll_for_waiters(bool is_paid);
  // The next poll for the waiters follows after `delay`.
  void schedule_poll(Duration delay, bool is_paid);
  void stop_polling();
  Destination select_server(MonotonicTime time);
  void resume_waiters();

  ClientContext& context_;
  Callback<> on_map_change_;
  RoutingMapPointer routing_map_;
  MapStamp stamp_;
  TimeSample time_sample_;
  // When a reply last contradicted the estimate of the cluster time.
  MonotonicTime last_step_time_ = MonotonicTime::min();
  MonotonicTime last_reply_time_;
  std::optional<Error> fatal_error_;

  MonotonicTime last_poll_time_ = MonotonicTime::min();
  // The send time of the last poll that was answered.
  MonotonicTime refresh_time_ = MonotonicTime::min();
  MonotonicTime confirmation_time_ = MonotonicTime::min();
  // The failure of the last poll, if no server has answered since.
  std::optional<Error> poll_error_;
  KeyDenialTracker key_denials_;
  std::map<Address, std::unique_ptr<MonitorCall>> monitor_calls_;
  uint32_t monitor_cursor_;
  // Nodes that a monitor has named without a map, and that have not been asked.
  std::vector<BootstrapRequest::Seed> seeds_;
  // A client whose seeds have failed may have no direct link to any node.
  bool has_received_seeds_ = false;
  bool has_asked_second_monitor_ = false;

  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  // Set while polls are sent for `waiters_`.
  std::optional<MonotonicTime> wait_start_time_;
  uint32_t monitor_reply_count_ = 0;
  Backoff bootstrap_backoff_;
  Backoff poll_backoff_;
  Timer poll_timer_;
  AttemptBudget::Waiter budget_waiter_;
  LifetimeGuard guard_;
};

}  // namespace reckon
