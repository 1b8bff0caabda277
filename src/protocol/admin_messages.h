#pragma once

// Requests from an admin key to the monitors. Each can be repeated; one with an `origin` then gets
// its original result. Unless its comment says otherwise, it is for the leader and is sent through
// LeaderConnection.

#include "protocol/cluster_status.h"
#include "protocol/gateway_messages.h"

namespace reckon {

struct GetStatusRequest {
  static constexpr MessageType kType{401};
  using Reply = ClusterStatus;

  bool operator==(const GetStatusRequest&) const = default;
};

// Returns a full map, or NotFound if the monitors do not have `epoch`.
struct ReadMapRequest {
  static constexpr MessageType kType{402};
  using Reply = MapUpdate;

  // The default is the current epoch.
  std::optional<Epoch> epoch;
};

// Feature level 5. Changes the fields of PoolInfo::coding that are present. A pool without one
// needs `profile`. Fails with InvalidArgument and the reason.
struct CodingChange {
  std::optional<ErasureProfile> profile;
  std::optional<Duration> encode_after;
  std::optional<uint64_t> min_coded_size_bytes;
};

// Succeeds without effect if the pool exists with the same settings and `bucket` is absent. Fails
// with NoSpace if a node would have too many pgs, and with Unavailable while a deletion reserves
// the name.
struct CreatePoolRequest {
  static constexpr MessageType kType{410};
  using Reply = PoolInfo;

  std::string name;
  // 0 lets the leader choose, and matches an existing pool of any pg count.
  uint32_t pg_count = 0;
  uint32_t replica_count = 3;
  FailureDomain failure_domain = FailureDomain::Rack;
  std::optional<BucketSettings> bucket;
  ChangeOrigin origin;
  // The leader replaces FailureDomain::Rack by select_default_failure_domain(), as it does for a
  // bucket. An existing pool of either domain matches.
  bool uses_default_failure_domain = false;
  // If absent, an existing pool of any coding matches.
  std::optional<CodingChange> coding;
  // If absent, a pool without a `pg_count` is autoscaled where the cluster may split pgs, and an
  // existing pool of either setting matches.
  std::optional<bool> is_autoscaled;
  // Without a `pg_count`, even an autoscaled pool starts with enough pgs for all nodes.
  bool starts_at_full_size = false;
};

// Succeeds once no node can serve the pool and its name is free. Fails with ConditionFailed if the
// pool is protected. After OutcomeUnknown, the monitors continue a deletion that has begun.
struct DeletePoolRequest {
  static constexpr MessageType kType{411};
  using Reply = Epoch;

  PoolId pool;
  // If false, the request fails with Unsafe unless the pool is empty when its writes stop.
  bool deletes_objects = false;
  ChangeOrigin origin;
};

// Changes the settings that are present.
struct UpdatePoolRequest {
  static constexpr MessageType kType{452};
  using Reply = PoolInfo;

  PoolId pool;
  std::optional<bool> is_protected;
  std::optional<uint64_t> quota_bytes;
  ChangeOrigin origin;
  std::optional<CodingChange> coding;
  std::optional<FailureDomain> failure_domain;
  // The count to split to. It turns autoscaling off, unless `is_autoscaled` is present.
  std::optional<uint32_t> pg_count;
  std::optional<bool> is_autoscaled;
  std::optional<uint32_t> replica_count;

  bool is_valid() const { return failure_domain <= FailureDomain::Zone; }
};

// Changes the settings that are present.
struct UpdateSettingsRequest {
  static constexpr MessageType kType{412};
  using Reply = ClusterSettings;

  std::optional<bool> is_damping_enabled;
  std::optional<bool> is_in_maintenance;
  ChangeOrigin origin;
};

struct ListNodesRequest {
  static constexpr MessageType kType{420};
  struct Reply {
    // A full map.
    MapUpdate map;
    // Has every node of `map`.
    std::map<NodeId, NodeStatus> nodes;
  };

  bool operator==(const ListNodesRequest&) const = default;
};

enum class NodeAction : uint8_t {
  // Marks the nodes out until the drain is cancelled.
  Drain = 0,
  CancelDrain = 1,
  // Declares the stores of down nodes lost. The nodes stay in, to be refilled on new disks.
  Replace = 2,
  // As Replace, and marks the nodes out.
  DeclareLost = 3,
  // Removes nodes that are lost, or are out and hold no pg. Ignores nodes that are not in the map.
  Remove = 4,
};

// Applies `action` to all the nodes or to none. Fails with Unsafe if it would discard data that no
// other node that is up holds intact, or would leave a pool too few hosts.
struct ChangeNodesRequest {
  static constexpr MessageType kType{421};
  using Reply = Epoch;

  NodeAction action = NodeAction::Drain;
  std::set<NodeId> node_ids;
  ChangeOrigin origin;
  // Unless it is 0, the request fails with ConditionFailed if hash_placement() of the map differs.
  uint64_t expected_placement = 0;
  // Gives up the nodes' stores even if they may have the last copy of some data.
  bool accepts_data_loss = false;

  bool is_valid() const { return action <= NodeAction::Remove; }

  bool operator==(const ChangeNodesRequest&) const = default;
};

// Sets NodeInfo::weight and NodeInfo::correction, in one epoch.
struct SetWeightsRequest {
  static constexpr MessageType kType{422};
  using Reply = Epoch;

  std::map<NodeId, uint32_t> weights;
  std::map<NodeId, uint32_t> corrections;
  ChangeOrigin origin;
  // See ChangeNodesRequest.
  uint64_t expected_placement = 0;
};

// Predicts the state, directly after the nodes stop, of the pgs that they hold. Changes nothing.
struct PreviewStopRequest {
  static constexpr MessageType kType{423};
  using Reply = PgSummary;

  std::set<NodeId> node_ids;

  bool operator==(const PreviewStopRequest&) const = default;
};

// Fails with AlreadyExists if a different key has the name.
struct CreateKeyRequest {
  static constexpr MessageType kType{430};
  using Reply = Epoch;

  AccessKey key;
  ChangeOrigin origin;
};

// Replaces the rights of a client key, which keeps its secret.
struct UpdateKeyRequest {
  static constexpr MessageType kType{453};
  using Reply = Epoch;

  std::string name;
  std::vector<PoolRights> pool_rights;
  ChangeOrigin origin;
  // Feature level 5.
  std::vector<NarrowRights> narrow_rights;
};

struct ListKeysRequest {
  static constexpr MessageType kType{431};
  // Without their secrets.
  using Reply = std::vector<AccessKey>;
};

// Fails with Unsafe for the leader's own key and for the last admin or node key.
struct RevokeKeyRequest {
  static constexpr MessageType kType{432};
  using Reply = Epoch;

  std::string name;
  ChangeOrigin origin;
};

// One monitor's own view.
struct MonitorStatus {
  MonitorId id;
  // "leader", "follower" or "learner".
  std::string role;
  uint64_t applied_index = 0;
  // What its recovery or an election waits for; otherwise empty.
  std::string waiting_for;
  std::vector<MonitorInfo> members;
  // A full map, or empty if the monitor has no state.
  MapUpdate map;
};

// Any monitor answers, with or without a quorum.
struct GetMonitorStatusRequest {
  static constexpr MessageType kType{440};
  using Reply = MonitorStatus;
};

// Moves a monitor that has stopped to a new address.
struct ReplaceMonitorRequest {
  static constexpr MessageType kType{441};
  using Reply = Epoch;

  MonitorInfo monitor;
  ChangeOrigin origin;
};

// Lets a cold start continue without monitor `id`. For any monitor, while there is no leader.
struct DeclareMonitorLostRequest {
  static constexpr MessageType kType{442};
  struct Reply {};

  MonitorId id;
  // The cold start does not wait for witnesses. Needs a monitor key. Without it, the request fails
  // with Unavailable while the cold start would wait for them.
  bool accepts_data_loss = false;
};

}  // namespace reckon
