#pragma once

// The messages of `reckon cluster finalize`.

#include "map/feature_level.h"
#include "protocol/admin_change.h"
#include "runtime/transport.h"

namespace reckon {

// From the monitor leader to a monitor or storage node. Returns its kMaxFeatureLevel.
struct GetMaxFeatureLevelRequest {
  static constexpr MessageType kType{395};
  using Reply = FeatureLevel;
};

// From the monitor leader. After the reply, no release below `level` opens the node's directory.
struct RequireFeatureLevelRequest {
  static constexpr MessageType kType{396};
  using Reply = FeatureLevel;

  FeatureLevel level = 0;
};

// For the leader. Raises the map's feature level to the highest one that the daemons support, and
// returns it. Fails with Unsafe if they differ, or if a daemon that is not lost does not answer.
struct FinalizeUpgradeRequest {
  static constexpr MessageType kType{495};
  using Reply = FeatureLevel;

  ChangeOrigin origin;
};

}  // namespace reckon
