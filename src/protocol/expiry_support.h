#pragma once

#include "map/feature_level.h"
#include "map/map_types.h"

namespace reckon {

inline Result<void> check_expiry_support(const MapSettings& settings) {
  if (settings.feature_level >= kRelease03FeatureLevel) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "expiry needs feature level {}, but the cluster has level {}; upgrade every "
                    "server, then run `reckon cluster finalize`",
                    kRelease03FeatureLevel, settings.feature_level);
}

}  // namespace reckon
