#pragma once

#include "monitor/state/change_executor.h"
#include "protocol/feature_level_messages.h"

namespace reckon {

// Finalizes an upgrade and raises the minimum client level, on the leader.
//
// A member can receive an entry of the new level before it has the map with that level, so every
// node records the level first. A monitor need not: its log has the map before any such command.
class FeatureLevelService {
 public:
  FeatureLevelService(const MonitorContext& context, ChangeExecutor& changes)
      : context_(context), changes_(changes) {}

  Task<Result<FeatureLevel>> handle_request(FinalizeUpgradeRequest request);
  Task<Result<Epoch>> handle_request(RequireClientLevelRequest request);

 private:
  const MonitorContext& context_;
  ChangeExecutor& changes_;
};

}  // namespace reckon
