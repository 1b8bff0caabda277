#pragma once

#include "common/result.h"
#include "common/units.h"

namespace reckon::bench {

// Sets the rate of an open loop from `offset` into the timed phase on.
struct RateChange {
  Duration offset;
  double ops_per_s;
};

inline constexpr double kMinOpsPerS = 0.01;
inline constexpr double kMaxOpsPerS = 1e7;

// Parses values such as "30s:400000", whose offsets must increase.
Result<std::vector<RateChange>> parse_rate_changes(const std::vector<std::string>& texts);

}  // namespace reckon::bench
