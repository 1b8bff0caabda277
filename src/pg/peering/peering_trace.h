#pragma once

#include <array>

#include "common/ids.h"
#include "common/result.h"
#include "runtime/scheduler.h"

namespace reckon {

// Records where the attempts of one pg spend their time, for the log. Pure.
class PeeringTrace {
 public:
  enum class Step : uint8_t { Map, Pacer, Window, Record, Seal, Stage, Swap, Backoff };

  explicit PeeringTrace(MonotonicTime time) : start_time_(time), step_time_(time) {}

  // Ends the current step. `peer` is a member whose reply `step` awaits.
  void start_step(Step step, MonotonicTime time, std::optional<NodeId> peer = std::nullopt);
  void record_failure(const Error& error);

  // Returns the current step, the total time of each step, and the last error.
  std::string format_steps(MonotonicTime time) const;

 private:
  static constexpr std::array kStepNames{"map",  "pacer", "window", "record",
                                         "seal", "stage", "swap",   "backoff"};

  MonotonicTime start_time_;
  Step step_ = Step::Map;
  MonotonicTime step_time_;
  std::optional<NodeId> peer_;
  std::array<Duration, kStepNames.size()> durations_{};
  uint32_t failure_count_ = 0;
  std::string last_error_;
};

}  // namespace reckon
