#pragma once

#include <optional>

#include "common/units.h"

namespace reckon {

// `max_map_age` is as in ReplyHeader. A node whose map may be older than 1 s has lost contact with
// the monitors.
inline bool is_current_map_age(std::optional<Duration> max_map_age) {
  return max_map_age && *max_map_age <= 1s;
}

}  // namespace reckon
