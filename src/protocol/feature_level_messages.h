#pragma once

// The messages of `reckon cluster finalize` and `reckon cluster require-client-level`.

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

// From the monitor leader to a monitor or storage node. Returns its zone label, which the leader
// could not record when it registered below feature level 5. Empty if it has none.
struct GetZoneRequest {
  static constexpr MessageType kType{340};
  using Reply = std::string;
};

// For the leader. Raises the map's feature level to the highest one that the daemons support, and
// returns it. Fails with Unsafe if they differ, or if a daemon that is not lost does not answer.
struct FinalizeUpgradeRequest {
  static constexpr MessageType kType{495};
  using Reply = FeatureLevel;

  ChangeOrigin origin;
};

// For the leader. Raises MapSettings::min_client_level to at least `level`.
struct RequireClientLevelRequest {
  static constexpr MessageType kType{460};
  using Reply = Epoch;

  FeatureLevel level = 0;
  ChangeOrigin origin;
};

}  // namespace reckon
