#include "client/attempts/attempt_window.h"

#include <algorithm>
#include <cmath>

namespace reckon {
namespace {

// An attempt that opens its connection takes this many round trips.
constexpr int kColdRoundTripCount = 3;
// A mutation passes about this many of the queues of which a read passes one.
constexpr int kMutationQueueCount = 4;
// A queue delay above the target divided by this is high, and counts for durations::kMaxTimeout.
constexpr int kLowQueueDelayDivisor = 2;
// Above this, the queue that the window allows would make reads overdue, and so cause hedges.
constexpr Duration kMaxReadTargetDelay = durations::kMaxTimeout / 4;
// With group commit, a mutation waits for the running log write and then for its own, however few
// are in flight. A smaller window would only make the groups smaller. The third sync allows for
// the slowest member, and for the primary's sampling, which underestimates the latency.
constexpr int kSyncsPerMutation = 3;
// A node with a longer log write reports its disk as stalled.
constexpr std::chrono::milliseconds kMaxSyncLatency = 2s;
// The factors of the target delay without a backlog, and with one of half the timeout or of
// kMaxBacklogAge. A higher maximum overflows the network's queues in a lasting overload.
constexpr double kMinBacklogFactor = 0.5;
constexpr double kMaxBacklogFactor = 1.5;
constexpr Duration kMaxBacklogAge = 5s;
// A waiter that started this long before the end of an outage belongs to its backlog.
constexpr Duration kMinOutageWait = 1s;
// While that backlog lasts, the limit grows as if each round trip took at least this long.
constexpr Duration kRecoveryRoundTripTime = 200ms;
constexpr Duration kUnboundedLatency = Duration::max() / 2;

}  // namespace

bool AttemptWindow::Permit::fits_window() const {
  const Queue& queue = window_.get_queue(kind_);
  return queue.limit.has_room(queue.in_flight_count) ||
         (queue.in_flight_bytes + size_bytes_ < window_.options_.min_size_bytes &&
          queue.in_flight_count < DelayLimit::kInitialLimit);
}

void AttemptWindow::Permit::mark_granted() {
  Queue& queue = window_.get_queue(kind_);
  ++queue.in_flight_count;
  queue.in_flight_bytes += size_bytes_;
  is_granted_ = true;
}

bool AttemptWindow::Permit::try_acquire() {
  Queue& queue = window_.get_queue(kind_);
  // After a fault, a limit of 1 would make an idle client find each broken link in turn (P9).
  if (queue.in_flight_count == 0 && queue.waiters.empty()) queue.limit.expire_limit(start_time_);
  if (!fits_window() || !queue.waiters.empty() || !window_.reads_.waiters.empty()) return false;
  mark_granted();
  return true;
}

void AttemptWindow::Permit::wait_for_grant(Callback<> on_granted) {
  on_granted_ = std::move(on_granted);
  // An operation that returns for a new target, or after an outage, keeps its rank by age.
  auto& waiters = window_.get_queue(kind_).waiters;
  const auto is_newer = [this](const Permit& other) { return other.start_time_ > start_time_; };
  const bool is_near_front = !waiters.empty() && start_time_ - waiters.front().start_time_ <
                                                     waiters.back().start_time_ - start_time_;
  waiters.insert(is_near_front
                     ? std::find_if(waiters.begin(), waiters.end(), is_newer)
                     : std::find_if_not(waiters.rbegin(), waiters.rend(), is_newer).base(),
                 *this);
}

void AttemptWindow::Permit::release() {
  if (!is_granted_ && !is_waiting()) return;
  unlink();
  if (std::exchange(is_granted_, false)) {
    Queue& queue = window_.get_queue(kind_);
    --queue.in_flight_count;
    queue.in_flight_bytes -= size_bytes_;
  }
  window_.schedule_grants();
}

AttemptWindow::AttemptWindow(Scheduler& scheduler, const AttemptWindowOptions& options)
    : scheduler_(scheduler),
      options_(options),
      reads_{LatencyEstimator(options.min_read_timeout)},
      // A read that is overdue by mistake costs less than one that is hedged late; a mutation
      // cannot be hedged.
      mutations_{LatencyEstimator(options.min_mutation_timeout, /*max_sample_factor=*/8)} {}

Duration AttemptWindow::get_timeout(RequestKind kind, bool opens_connection) const {
  const Duration connect_timeout = opens_connection ? get_connect_timeout() : 0s;
  return std::min(get_queue(kind).latencies.get_timeout() + connect_timeout,
                  durations::kMaxTimeout);
}

Duration AttemptWindow::get_connect_timeout() const {
  return (kColdRoundTripCount - 1) * reads_.latencies.get_timeout();
}

Duration AttemptWindow::get_max_silence(RequestKind kind) const {
  const Duration target_delay =
      kind == RequestKind::Read ? options_.read_target_delay : options_.mutation_target_delay;
  return std::max(durations::kStep, get_queue(kind).limit.get_base_latency() + target_delay);
}

bool AttemptWindow::is_slow_read(Duration latency, bool has_opened_connection) const {
  return latency / (has_opened_connection ? kColdRoundTripCount : 1) >
         options_.min_read_timeout + reads_.latencies.get_mean();
}

bool AttemptWindow::has_low_queue_delay(RequestKind kind, MonotonicTime time) const {
  return get_queue(kind).high_delay_time < time - durations::kMaxTimeout;
}

// A queue that reads see too is left to their limit, which holds back both kinds in order.
Duration AttemptWindow::get_target_delay(RequestKind kind) const {
  if (kind == RequestKind::Read) return std::min(options_.read_target_delay, kMaxReadTargetDelay);
  return options_.mutation_target_delay + kMutationQueueCount * reads_.limit.get_queue_delay();
}

void AttemptWindow::record_round_trip(Duration latency) {
  for (Queue* const queue : {&reads_, &mutations_}) {
    queue->limit.record_round_trip(latency / kColdRoundTripCount);
  }
}

void AttemptWindow::record_reply(RequestKind kind, Duration latency, bool has_opened_connection,
                                 MonotonicTime time, std::chrono::milliseconds sync_latency) {
  order_.record_reply(time);
  const bool is_cold_read = has_opened_connection && kind == RequestKind::Read;
  get_queue(kind).latencies.record_latency(is_cold_read ? latency / kColdRoundTripCount : latency);
  if (kind == RequestKind::Mutation) {
    const Duration commit_time = kSyncsPerMutation * std::clamp(sync_latency, 0ms, kMaxSyncLatency);
    latency -= std::min(commit_time, latency);
  }
  adjust_limit(kind, latency, time);
}

void AttemptWindow::record_overload(RequestKind kind, MonotonicTime time) {
  adjust_limit(kind, kUnboundedLatency, time);
}

void AttemptWindow::record_silence(RequestKind kind, MonotonicTime time) {
  Queue& queue = get_queue(kind);
  queue.limit.record_latency(kUnboundedLatency, queue.in_flight_count, get_target_delay(kind),
                             time);
}

void AttemptWindow::restore_initial_limits() {
  reads_.limit.restore_initial_limit();
  mutations_.limit.restore_initial_limit();
  schedule_grants();
}

// All clients see the same queue, and a limit grows only while that is below the client's target.
// So the target must rise with the backlog, at every age: otherwise clients with a short backlog
// keep their share while the operations of others time out. See journal/bugs/SVC-4.md.
double AttemptWindow::get_backlog_factor(const Queue& queue, MonotonicTime time) const {
  if (queue.waiters.empty()) return kMinBacklogFactor;
  const Permit& oldest = queue.waiters.front();
  const Duration age = time - std::max(order_.get_service_start_time(), oldest.start_time_);
  const Duration max_age = std::clamp<Duration>(oldest.timeout_ / 2, 1ms, kMaxBacklogAge);
  return std::lerp(kMinBacklogFactor, kMaxBacklogFactor, std::min(1.0, 1.0 * age / max_age));
}

// After an outage all clients open their windows together, before any reply can show the queue.
double AttemptWindow::get_max_increase(const Queue& queue, Duration latency) const {
  const bool is_recovering =
      !queue.waiters.empty() &&
      queue.waiters.front().start_time_ + kMinOutageWait < order_.get_service_start_time();
  return is_recovering ? 1.0 * latency / kRecoveryRoundTripTime : 1;
}

void AttemptWindow::adjust_limit(RequestKind kind, Duration latency, MonotonicTime time) {
  Queue& queue = get_queue(kind);
  const auto target_delay = std::chrono::duration_cast<Duration>(get_backlog_factor(queue, time) *
                                                                 get_target_delay(kind));
  queue.limit.record_latency(latency, queue.in_flight_count, target_delay, time,
                             get_max_increase(queue, latency));
  if (std::min(latency, queue.limit.get_queue_delay()) >
      get_target_delay(kind) / kLowQueueDelayDivisor) {
    queue.high_delay_time = time;
  }
  schedule_grants();
}

void AttemptWindow::schedule_grants() {
  if ((reads_.waiters.empty() && mutations_.waiters.empty()) || grant_timer_.is_running()) return;
  grant_timer_.start(0s, [this] { grant_permits(); });
}

void AttemptWindow::grant_permits() {
  const MonotonicTime time = scheduler_.get_time();
  while (Permit* const permit = select_waiter(order_.is_newest_first(time))) {
    order_.record_grant(permit->initial_counts_, permit->start_time_, permit->timeout_, time);
    permit->unlink();
    permit->mark_granted();
    std::exchange(permit->on_granted_, nullptr)();
  }
  if (reads_.waiters.empty() && mutations_.waiters.empty()) order_.record_empty_queue();
}

AttemptWindow::Permit* AttemptWindow::select_waiter(bool prefers_newest) {
  Permit* best_permit = nullptr;
  for (Queue* const queue : {&reads_, &mutations_}) {
    if (queue->waiters.empty()) continue;
    Permit& permit = prefers_newest ? queue->waiters.back() : queue->waiters.front();
    if (!permit.fits_window()) {
      if (queue == &reads_) return nullptr;
      continue;
    }
    if (!best_permit || (permit.start_time_ > best_permit->start_time_) == prefers_newest) {
      best_permit = &permit;
    }
  }
  return best_permit;
}

}  // namespace reckon
