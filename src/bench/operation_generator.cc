#include "bench/operation_generator.h"

#include "bench/object_value.h"

namespace reckon::bench {
namespace {

OperationKind get_operation_kind(Action action) {
  switch (action) {
    case Action::Stat:
      return OperationKind::Stat;
    case Action::Create:
    case Action::Overwrite:
    case Action::ConditionalPut:
      return OperationKind::Put;
    case Action::Delete:
      return OperationKind::Delete;
    default:
      return OperationKind::Get;
  }
}

}  // namespace

OperationGenerator::OperationGenerator(const Workload& workload, KeySpace& key_space)
    : workload_(workload),
      key_space_(key_space),
      actions_(workload.action_weights.begin(), workload.action_weights.end()),
      preloaded_indexes_(workload.object_count, workload.zipf_exponent),
      next_serial_number_(random_()) {}

Operation OperationGenerator::draw_operation() {
  const auto action = static_cast<Action>(actions_(random_));
  Operation operation = make_operation(get_operation_kind(action), draw_key(action));
  if (action == Action::RangeGet) {
    // The range starts inside every object of the workload, and may end beyond it.
    operation.offset = draw_index(workload_.sizes.min_bytes);
    operation.length = 1 + draw_index(workload_.sizes.mean_bytes);
  } else if (action == Action::ConditionalPut) {
    operation.if_absent = !operation.state_at_start.exists();
    if (!operation.if_absent) operation.if_version = Version{operation.state_at_start.version};
  }
  return operation;
}

Operation OperationGenerator::make_operation(OperationKind kind, KeyId key_id) {
  Operation operation{.kind = kind,
                      .key_id = key_id,
                      .key = key_space_.format_key(key_id),
                      .state_at_start = key_space_.get_state(key_id)};
  if (kind == OperationKind::Put) {
    operation.size_bytes = draw_size();
    operation.value_id = make_value_id(operation.key, next_serial_number_++, operation.size_bytes);
  }
  return operation;
}

KeyId OperationGenerator::draw_key(Action action) {
  if (absl::Bernoulli(random_, workload_.contended_fraction)) {
    return {KeyClass::Contended, draw_index(workload_.contended_key_count)};
  }
  switch (action) {
    case Action::Create:
      return key_space_.add_created_key();
    case Action::Delete:
      return key_space_.take_key_to_delete();
    case Action::GetCreated:
      if (const uint64_t count = key_space_.get_created_count()) {
        return {KeyClass::Created, draw_index(count)};
      }
      [[fallthrough]];
    case Action::GetAbsent:
      return {KeyClass::Absent, draw_index(kMaxKeyCount)};
    default:
      return {KeyClass::Preloaded, preloaded_indexes_.draw_index(random_)};
  }
}

SizeDistribution OperationGenerator::draw_size_class() {
  if (workload_.size_classes.empty()) return workload_.sizes;
  double quantile = absl::Uniform(random_, 0.0, 1.0);
  for (const SizeClass& size_class : workload_.size_classes) {
    quantile -= size_class.fraction;
    if (quantile < 0) return size_class.sizes;
  }
  return workload_.size_classes.back().sizes;
}

uint64_t OperationGenerator::draw_size() {
  const auto [min_bytes, mean_bytes, max_bytes] = draw_size_class();
  if (mean_bytes == min_bytes) return min_bytes;
  // For a uniform u, the mean of u^power is 1 / (power + 1).
  const double range = max_bytes - min_bytes;
  const double power = range / (mean_bytes - min_bytes) - 1;
  return min_bytes + std::llround(range * std::pow(absl::Uniform(random_, 0.0, 1.0), power));
}

}  // namespace reckon::bench
