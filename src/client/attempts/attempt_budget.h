#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <memory>

#include "client/attempts/durations.h"
#include "runtime/scheduler.h"

namespace reckon {

// Pays for all that a client sends beside its first attempts: hedges, retries, polls and pings.
// Without credit it allows one in each durations::kStep, which P9 needs. The unit of credit is one
// small request. See journal/client-attempts.md.
class AttemptBudget {
 public:
  static constexpr double kMaxCredit = 6;
  // After this many transmissions without any answer, the client may be cut off. Only the floor
  // then applies, except to the rest of a burst.
  static constexpr uint32_t kMaxUnansweredCount = 3;

  // Leaves the queue when it is unlinked or destroyed.
  struct Waiter : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Callback<> on_available;
  };

  using Credit = std::atomic<double>;

  static std::shared_ptr<Credit> create_credit() { return std::make_shared<Credit>(kMaxCredit); }
  static double get_cost(size_t size_bytes, bool opens_connection = false);

  explicit AttemptBudget(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Replaces the credit by one that budgets on other threads use too. Each keeps its own floor.
  void share_credit(std::shared_ptr<Credit> credit) { credit_ = std::move(credit); }

  // Returns whether the caller may send now, without passing a waiter.
  bool is_available(MonotonicTime time) const { return waiters_.empty() && has_credit(time); }
  // The same for a caller that has had its turn.
  bool has_credit(MonotonicTime time) const {
    return (*credit_ >= 1 && (unanswered_count_ < kMaxUnansweredCount || time < burst_end_time_)) ||
           time >= floor_time_;
  }
  // Returns whether recent transmissions have cost much more than the credit, as when a large
  // object was transferred twice.
  bool is_overdrawn() const { return *credit_ < -kMaxCredit / 2; }
  bool has_waiters() const { return !waiters_.empty(); }
  // Calls `on_available` of the waiters in order, never inside a call to the budget.
  void add_waiter(Waiter& waiter, Callback<> on_available);

  void record_send(double cost, MonotonicTime time);
  // For any answer of a server.
  void record_answer();
  // Returns the `cost` of a poll or ping that was answered without a queue delay. The floor is
  // then durations::kShortStep for a while, since each step around a fault would otherwise be slow.
  void refund_credit(double cost);
  // A transmission of `cost` that was needed pays for two, so that a backlog behind a fault drains
  // at an exponential rate.
  void record_useful_send(double cost) { add_credit(2 * cost); }
  // Records a second successful reply for one operation, which shows that a send was not needed.
  void record_duplicate_reply(size_t size_bytes);
  // A success with a low queue delay pays for one transmission, and any other for 3% of its own.
  void record_success(size_t size_bytes, bool has_low_queue_delay);

 private:
  void add_credit(double credit);
  void schedule_waiters();
  void resume_waiters();

  Scheduler& scheduler_;
  // Exceeds kMaxCredit only until the waiters have been resumed.
  std::shared_ptr<Credit> credit_ = create_credit();
  uint32_t unanswered_count_ = 0;
  MonotonicTime burst_end_time_;
  MonotonicTime floor_time_ = MonotonicTime::min();
  MonotonicTime short_floor_end_time_ = MonotonicTime::min();
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  Timer timer_{scheduler_};
};

}  // namespace reckon
