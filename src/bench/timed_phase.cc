#include "bench/timed_phase.h"

#include "bench/reply_verifier.h"

namespace reckon::bench {

TimedPhase::TimedPhase(OperationGenerator& generator, LoadSchedule schedule, BenchResult& result)
    : generator_(generator),
      schedule_(std::move(schedule)),
      result_(result),
      arrival_time_(schedule_.start_time) {
  if (schedule_.ops_per_s) advance_arrival_time();
}

std::optional<Operation> TimedPhase::take_operation(MonotonicTime now, size_t in_flight_count) {
  if (schedule_.ops_per_s) {
    drop_expired_arrivals(now);
  } else {
    arrival_time_ = std::max(arrival_time_, now);
  }
  is_saturated_ = in_flight_count >= schedule_.max_in_flight_count;
  if (is_saturated_ || arrival_time_ > now || arrival_time_ >= schedule_.end_time.load()) {
    return std::nullopt;
  }

  Operation operation = generator_.draw_operation();
  operation.scheduled_time = arrival_time_;
  if (schedule_.ops_per_s) advance_arrival_time();
  return operation;
}

std::optional<MonotonicTime> TimedPhase::get_wakeup_time() const {
  if (is_saturated_ || arrival_time_ >= schedule_.end_time.load()) return std::nullopt;
  return arrival_time_;
}

void TimedPhase::handle_completion(const Completion& completion) {
  const Operation& operation = completion.operation;
  const Reply& reply = completion.reply;
  const bool has_failed = is_failure(reply);
  Duration latency = completion.end_time - operation.scheduled_time;
  if (has_failed || !completion.verdict) {
    latency = std::max(latency, kMissLatency);
  } else if (completion.end_time < schedule_.end_time.load()) {
    IntervalResult& end_second = get_second(completion.end_time);
    ++end_second.completed_count;
    if (reply) end_second.transferred_bytes += operation.size_bytes + reply->data.size();
    end_second.max_epoch = std::max(end_second.max_epoch, completion.map_stamp.epoch.value);
  }

  IntervalResult& second = get_second(operation.scheduled_time);
  (operation.is_write() ? second.write_latencies : second.read_latencies).record_latency(latency);
  if (has_failed) {
    ++second.error_count;
    ++result_.error_counts[std::string(get_error_name(reply.error().code))];
  }
}

void TimedPhase::advance_arrival_time() {
  for (auto& changes = schedule_.rate_changes;; changes.pop_front()) {
    arrival_time_ +=
        std::chrono::round<Duration>(1.0s * absl::Exponential(random_, *schedule_.ops_per_s));
    if (changes.empty() || arrival_time_ < schedule_.start_time + changes.front().offset) return;
    // A Poisson process is memoryless, so the interval can be drawn again from the change.
    arrival_time_ = schedule_.start_time + changes.front().offset;
    schedule_.ops_per_s = changes.front().ops_per_s;
  }
}

void TimedPhase::drop_expired_arrivals(MonotonicTime now) {
  while (arrival_time_ < std::min(now - schedule_.timeout, schedule_.end_time.load())) {
    Operation operation = generator_.draw_operation();
    operation.scheduled_time = arrival_time_;
    handle_completion({.operation = operation,
                       .reply = make_error(ErrorCode::Overloaded, "not sent"),
                       .end_time = now});
    advance_arrival_time();
  }
}

IntervalResult& TimedPhase::get_second(MonotonicTime time) {
  return result_.get_second((time - schedule_.start_time) / 1s);
}

}  // namespace reckon::bench
