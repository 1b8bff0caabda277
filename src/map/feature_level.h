#pragma once

// A daemon uses the fields, messages and records of a feature level only once the map has that
// level. Until then, daemons of the preceding release can run beside it or replace it.

#include "common/result.h"

namespace reckon {

using FeatureLevel = uint32_t;

// Gates the fields, messages and records that release 0.2 does not know:
// `map.get_feature_level() >= kRelease03FeatureLevel`.
inline constexpr FeatureLevel kRelease03FeatureLevel = 3;

// Likewise for those that release 0.3 does not know.
inline constexpr FeatureLevel kRelease04FeatureLevel = 4;

// Likewise for those that release 0.4 does not know.
inline constexpr FeatureLevel kRelease05FeatureLevel = 5;

// The highest level that this release supports. A new cluster starts with it.
inline constexpr FeatureLevel kMaxFeatureLevel = 5;

// Fails with MapConflict, which is fatal to a daemon, if `level` exceeds kMaxFeatureLevel. Clients
// store nothing, so they do not check the level.
inline Result<void> check_feature_level(FeatureLevel level) {
  if (level <= kMaxFeatureLevel) return {};
  return make_error(ErrorCode::MapConflict,
                    "the cluster has feature level {}, but this release supports at most {}; "
                    "upgrade this program",
                    level, kMaxFeatureLevel);
}

}  // namespace reckon
