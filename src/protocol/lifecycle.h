#pragma once

// The lifecycle rules of a bucket; see docs/expiry.md.

#include "map/map_types.h"
#include "protocol/object.h"

namespace reckon {

inline constexpr uint32_t kMaxLifecycleDays = 36'500;

struct LifecycleRule {
  std::string id;
  bool is_enabled = false;
  // The document had the prefix in a Filter element, not directly in the rule.
  bool has_filter = false;
  LifecycleAction action;

  bool is_valid() const {
    return std::max(action.object_days, action.upload_days) <= kMaxLifecycleDays;
  }
};

// Returns the first midnight UTC that is at least `day_count` days after `modified_time`, as in S3.
inline std::chrono::sys_seconds get_rule_expiry_time(WallTime modified_time, uint32_t day_count,
                                                     std::chrono::seconds day = 24h) {
  const auto time = std::chrono::ceil<std::chrono::seconds>(modified_time) + day_count * day;
  return time + (day - time.time_since_epoch() % day) % day;
}

}  // namespace reckon
