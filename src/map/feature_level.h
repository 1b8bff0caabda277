#pragma once

// A daemon uses the fields, messages and records of a feature level only once the map has that
// level. Until then, daemons of the preceding release can run beside it or replace it.

#include "common/result.h"

namespace reckon {

using FeatureLevel = uint32_t;

// These two only interpret stored data, because no cluster serves below kMinFeatureLevel.
inline constexpr FeatureLevel kRelease03FeatureLevel = 3;
inline constexpr FeatureLevel kRelease04FeatureLevel = 4;

// Gates the fields, messages and records that release 0.4 does not know:
// `map.get_feature_level() >= kRelease05FeatureLevel`.
inline constexpr FeatureLevel kRelease05FeatureLevel = 5;

// The lowest level at which this release serves. FeatureLevelGate raises a stopped cluster to it.
inline constexpr FeatureLevel kMinFeatureLevel = kRelease04FeatureLevel;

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

// Fails with Unavailable, because the first leader of this release raises the level.
inline Result<void> check_min_feature_level(FeatureLevel level) {
  if (level >= kMinFeatureLevel) return {};
  return make_error(ErrorCode::Unavailable,
                    "the cluster has feature level {}, but this release needs at least {}; stop "
                    "every daemon before you start this release, or upgrade to release 0.4 and run "
                    "`reckon cluster finalize` first",
                    level, kMinFeatureLevel);
}

}  // namespace reckon
