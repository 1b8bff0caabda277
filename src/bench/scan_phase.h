#pragma once

#include "bench/operation_generator.h"
#include "bench/phase.h"

namespace reckon::bench {

// The keys of one class from `next_index` up to `end_index`, in steps of `stride`.
struct KeySequence {
  KeyClass key_class;
  uint64_t next_index;
  uint64_t end_index;
  uint64_t stride;
};

// Performs one operation on each key: the preload, or the final read. It repeats a failed
// operation, and gives up when failures have continued for `retry_timeout` with no success.
class ScanPhase final : public Phase {
 public:
  ScanPhase(OperationGenerator& generator, OperationKind kind, std::vector<KeySequence> sequences,
            size_t concurrency, Duration retry_timeout);

  std::optional<Operation> take_operation(MonotonicTime now, size_t in_flight_count) override;
  std::optional<MonotonicTime> get_wakeup_time() const override { return std::nullopt; }
  void handle_completion(const Completion& completion) override;

  uint64_t get_completed_count() const { return completed_count_; }
  // The error on which the phase gave up, if any.
  const Result<void>& get_result() const { return result_; }

 private:
  OperationGenerator& generator_;
  OperationKind kind_;
  // A failed key is appended as a sequence of its own, and the last sequence goes first.
  std::vector<KeySequence> sequences_;
  size_t concurrency_;
  Duration retry_timeout_;
  std::optional<MonotonicTime> first_failure_time_;
  uint64_t completed_count_ = 0;
  Result<void> result_;
};

}  // namespace reckon::bench
