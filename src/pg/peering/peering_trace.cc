#include "pg/peering/peering_trace.h"

#include <fmt/format.h>

#include <utility>

namespace reckon {

void PeeringTrace::start_step(Step step, MonotonicTime time, std::optional<NodeId> peer) {
  durations_[static_cast<size_t>(std::exchange(step_, step))] +=
      time - std::exchange(step_time_, time);
  peer_ = peer;
}

void PeeringTrace::record_failure(const Error& error) {
  ++failure_count_;
  last_error_ = error.message;
}

std::string PeeringTrace::format_steps(MonotonicTime time) const {
  const auto current_index = static_cast<size_t>(step_);
  std::string text =
      fmt::format("total_ms={} step={}", (time - start_time_) / 1ms, kStepNames[current_index]);
  if (peer_) text += fmt::format(" peer={}", *peer_);
  for (size_t index = 0; index < durations_.size(); ++index) {
    const Duration duration = durations_[index] + (index == current_index ? time - step_time_ : 0s);
    if (duration >= 1ms) text += fmt::format(" {}_ms={}", kStepNames[index], duration / 1ms);
  }
  if (failure_count_ == 0) return text;
  return fmt::format("{} failures={} last_error={:?}", text, failure_count_, last_error_);
}

}  // namespace reckon
