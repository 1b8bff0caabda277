#pragma once

// The identity of a request that changes the cluster, and the monitors' record of its result.

#include <optional>

#include "common/units.h"
#include "map/map_types.h"
#include "runtime/transport.h"

namespace reckon {

// Identifies one change across all its retries.
struct ChangeId {
  // Random.
  uint64_t nonce = 0;
  // The change's entry in the log, if it has one, has at least this number.
  uint64_t min_number = 0;

  friend auto operator<=>(const ChangeId&, const ChangeId&) = default;
};

// Issues an id. Changes nothing.
struct BeginChangeRequest {
  static constexpr MessageType kType{450};
  using Reply = ChangeId;
};

// The field `origin` of each request that changes the cluster.
struct ChangeOrigin {
  // Set by LeaderConnection.
  ChangeId id;
  // The sender's access key. Set by the monitor that receives the request.
  std::string key_name;
  // Set by a gateway: the access key of the user for whom it acts.
  std::string user_key_name;

  bool is_valid() const { return user_key_name.size() <= kMaxLabelSize; }

  friend bool operator==(const ChangeOrigin&, const ChangeOrigin&) = default;
};

template <typename Request>
concept ChangeRequest = std::is_same_v<decltype(Request::origin), ChangeOrigin>;

// One entry of the log of admin changes.
struct AdminChange {
  // Increases along the log, from 1.
  uint64_t number = 0;
  // The epoch directly after the change.
  Epoch epoch;
  // On the leader's clock.
  WallTime time;
  // Empty for a step that the monitors took themselves.
  ChangeOrigin origin;
  std::string description;
  // Set if the change was refused.
  std::optional<Error> error;
  // The pool that was created, or whose deletion began or ended.
  std::optional<PoolInfo> pool;
  // The deletion of `pool` has finished, or has failed with `error`.
  bool ends_deletion = false;
  // This request changed the phase of `pool`, rather than joining another request's deletion.
  bool advances_deletion = false;
};

// Returns the newest entries of the log, oldest first.
struct ListChangesRequest {
  static constexpr MessageType kType{451};
  using Reply = std::vector<AdminChange>;

  uint32_t max_count = 0;
};

}  // namespace reckon
