#pragma once

#include <span>

#include "common/result.h"
#include "common/units.h"
#include "reckon/types.h"

namespace reckon::simulation {

// Clear is the deletion of the key's pool with its objects. It succeeds in any state, and has no
// version.
enum class OperationKind : uint8_t { Put, Remove, Read, Clear };

// A refused mutation had no effect. An unknown one takes effect at most once, at any later time.
enum class Outcome : uint8_t { Ok, NotFound, ConditionFailed, Refused, Unknown };

// One client operation on one key.
struct Operation {
  OperationKind kind = OperationKind::Read;
  // Identifies the value that was put or read. No two puts share one.
  uint64_t value_id = 0;
  bool if_absent = false;
  std::optional<Version> if_version;
  Outcome outcome = Outcome::Unknown;
  // The version that was written or read, if `outcome` is Ok.
  Version version = 0;
  Duration start_time{};
  Duration end_time = Duration::max();
};

// Checks that `history` has an order that respects real time, in which each operation has its
// recorded result, each mutation applies at most once, and versions increase. The error describes
// the first operation that no order explains.
Result<void> check_linearizability(std::span<const Operation> history);

std::string describe_operation(const Operation& operation);

}  // namespace reckon::simulation
