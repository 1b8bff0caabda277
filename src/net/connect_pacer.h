#pragma once

#include <set>

#include "net/connect_budget.h"
#include "runtime/scheduler.h"
#include "runtime/transport.h"

namespace reckon::net {

// Starts connections in the order of their ids, as fast as a ConnectBudget allows.
class ConnectPacer {
 public:
  ConnectPacer(Scheduler& scheduler, Callback<ConnectionId> start_connection)
      : scheduler_(scheduler), start_connection_(std::move(start_connection)) {}

  void add_connection(ConnectionId id) {
    waiting_ids_.insert(id);
    start_connections();
  }
  void remove_connection(ConnectionId id) { waiting_ids_.erase(id); }
  bool is_waiting(ConnectionId id) const { return waiting_ids_.contains(id); }

  void record_answer() {
    budget_.record_answer();
    start_connections();
  }
  void record_reply() {
    budget_.record_reply();
    start_connections();
  }

 private:
  void start_connections() {
    while (!waiting_ids_.empty() && budget_.has_credit(scheduler_.get_time())) {
      budget_.record_attempt(scheduler_.get_time());
      start_connection_(waiting_ids_.extract(waiting_ids_.begin()).value());
    }
    if (waiting_ids_.empty() || timer_.is_running()) return;
    timer_.start(ConnectBudget::kAttemptInterval / 4, [this] { start_connections(); });
  }

  Scheduler& scheduler_;
  Callback<ConnectionId> start_connection_;
  ConnectBudget budget_;
  std::set<ConnectionId> waiting_ids_;
  Timer timer_{scheduler_};
};

}  // namespace reckon::net
