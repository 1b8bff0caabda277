#pragma once

// Requests from an admin key to the monitor leader, sent through LeaderConnection.

#include "protocol/monitor_messages.h"

namespace reckon {

// Succeeds without effect if the pool exists with the same settings.
struct CreatePoolRequest {
  static constexpr MessageType kType{410};
  using Reply = PoolInfo;

  std::string name;
  uint32_t pg_count = 0;
  uint32_t replica_count = 3;
  FailureDomain failure_domain = FailureDomain::Rack;
};

struct ClusterSettings {
  // Nodes that fail repeatedly are held down.
  bool is_damping_enabled = true;
  // No node is marked out automatically.
  bool is_in_maintenance = false;
};

// Changes the settings that are present.
struct UpdateSettingsRequest {
  static constexpr MessageType kType{412};
  using Reply = ClusterSettings;

  std::optional<bool> is_damping_enabled;
  std::optional<bool> is_in_maintenance;
};

}  // namespace reckon
