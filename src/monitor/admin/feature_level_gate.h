#pragma once

#include "monitor/monitor_context.h"

namespace reckon {

// Brings a stopped cluster of an old release to kMinFeatureLevel, and refuses to join a running
// one.
//
// A leader answers no request until the level has committed, so every node registers at that level
// and records it before it serves. A daemon of an old release that the probe has missed stops at
// the first map with that level, and this map precedes every activation of this release.
class FeatureLevelGate {
 public:
  explicit FeatureLevelGate(const MonitorContext& context) : context_(context) {}

  // Stops the process if it follows a leader below kMinFeatureLevel, beside an earlier release.
  void start_following() { follower_task_.spawn(check_until_supported()); }
  // Calls `on_ready` once the map has kMinFeatureLevel, inside the call if it already has.
  void start_leading(Callback<> on_ready);
  void stop_leading() { leader_task_.cancel_all(); }

 private:
  bool is_level_supported() const;
  Task<void> check_until_supported();
  Task<void> raise_level(Callback<> on_ready);
  // Fails if a monitor or storage node of the map answers as an earlier release.
  Task<Result<void>> check_no_earlier_release();

  const MonitorContext& context_;
  TaskScope follower_task_;
  TaskScope leader_task_;
};

}  // namespace reckon
