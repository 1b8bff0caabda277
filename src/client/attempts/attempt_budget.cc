#include "client/attempts/attempt_budget.h"

#include <algorithm>

namespace reckon {
namespace {

constexpr double kBytesPerCredit = 64 * kKiB;
constexpr double kCreditPerDelayedSuccess = 0.03;
// About one request of the largest size.
constexpr double kMaxDebt = 20;

// Atomically replaces `credit` by `function(credit)`. The usual success leaves it at kMaxCredit,
// and must not write a cache line that all threads share.
template <typename Function>
void update_credit(AttemptBudget::Credit& credit, Function function) {
  double value = credit;
  while (function(value) != value && !credit.compare_exchange_weak(value, function(value))) {
  }
}

}  // namespace

double AttemptBudget::get_cost(size_t size_bytes, bool opens_connection) {
  return (opens_connection ? 2 : 1) + static_cast<double>(size_bytes) / kBytesPerCredit;
}

void AttemptBudget::add_waiter(Waiter& waiter, Callback<> on_available) {
  waiter.on_available = std::move(on_available);
  waiters_.push_back(waiter);
  if (!timer_.is_running()) schedule_waiters();
}

void AttemptBudget::record_send(double cost, MonotonicTime time) {
  if (unanswered_count_++ == 0) burst_end_time_ = time + durations::kMinPollInterval;
  // What the floor allows is free.
  update_credit(*credit_, [&](double credit) {
    return credit >= 1 ? std::max(credit - cost, -kMaxDebt) : std::min(credit, 0.0);
  });
  floor_time_ = time + (time < short_floor_end_time_ ? durations::kShortStep : durations::kStep);
}

void AttemptBudget::record_answer() {
  unanswered_count_ = 0;
  if (!waiters_.empty() && *credit_ >= 1) schedule_waiters();
}

void AttemptBudget::refund_credit(double cost) {
  if (cost > 0) short_floor_end_time_ = scheduler_.get_time() + durations::kOutage;
  add_credit(cost);
}

void AttemptBudget::record_duplicate_reply(size_t size_bytes) {
  // Also takes back what record_useful_send() may have added.
  update_credit(*credit_, [&](double credit) {
    return std::max(credit - 2 - get_cost(size_bytes), -kMaxDebt);
  });
}

void AttemptBudget::record_success(size_t size_bytes, bool has_low_queue_delay) {
  add_credit(has_low_queue_delay ? 1 : kCreditPerDelayedSuccess * get_cost(size_bytes));
}

void AttemptBudget::add_credit(double credit) {
  update_credit(*credit_, [&](double previous) {
    return waiters_.empty() ? std::min(previous + credit, kMaxCredit) : previous + credit;
  });
  record_answer();
}

void AttemptBudget::schedule_waiters() {
  const MonotonicTime time = scheduler_.get_time();
  timer_.start(has_credit(time) ? 0s : floor_time_ - time, [this] { resume_waiters(); });
}

void AttemptBudget::resume_waiters() {
  const MonotonicTime time = scheduler_.get_time();
  while (!waiters_.empty() && has_credit(time)) {
    Callback<> on_available = std::move(waiters_.front().on_available);
    waiters_.pop_front();
    on_available();
  }
  update_credit(*credit_, [](double credit) { return std::min(credit, kMaxCredit); });
  if (!waiters_.empty()) schedule_waiters();
}

}  // namespace reckon
