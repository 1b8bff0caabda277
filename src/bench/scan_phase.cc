#include "bench/scan_phase.h"

#include "bench/reply_verifier.h"

namespace reckon::bench {

ScanPhase::ScanPhase(OperationGenerator& generator, OperationKind kind,
                     std::vector<KeySequence> sequences, size_t concurrency, Duration retry_timeout)
    : generator_(generator),
      kind_(kind),
      sequences_(std::move(sequences)),
      concurrency_(concurrency),
      retry_timeout_(retry_timeout) {}

std::optional<Operation> ScanPhase::take_operation(MonotonicTime /*now*/, size_t in_flight_count) {
  if (!result_ || in_flight_count >= concurrency_) return std::nullopt;
  for (; !sequences_.empty(); sequences_.pop_back()) {
    KeySequence& sequence = sequences_.back();
    if (sequence.next_index >= sequence.end_index) continue;
    const KeyId key_id{sequence.key_class, sequence.next_index};
    sequence.next_index += sequence.stride;
    return generator_.make_operation(kind_, key_id);
  }
  return std::nullopt;
}

void ScanPhase::handle_completion(const Completion& completion) {
  if (!is_failure(completion.reply)) {
    ++completed_count_;
    first_failure_time_.reset();
    return;
  }
  const Error& error = completion.reply.error();
  if (!first_failure_time_) first_failure_time_ = completion.end_time;
  const bool is_transient =
      error.code == ErrorCode::Unavailable || error.code == ErrorCode::OutcomeUnknown;
  if (is_transient && completion.end_time - *first_failure_time_ < retry_timeout_) {
    const auto [key_class, index] = completion.operation.key_id;
    sequences_.push_back({key_class, index, index + 1, 1});
  } else if (result_) {
    result_ = make_error(error.code, "the {} of {} failed: {}",
                         kind_ == OperationKind::Put ? "preload" : "final read",
                         completion.operation.key, error.message);
  }
}

}  // namespace reckon::bench
