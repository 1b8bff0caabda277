#pragma once

// Requests from an S3 gateway to the monitor leader, sent through LeaderConnection.

#include "protocol/admin_change.h"
#include "protocol/lifecycle.h"
#include "protocol/monitor_messages.h"

namespace reckon {

// Lets pages from other origins use a bucket. An origin or an allowed header may have one '*'.
struct CorsRule {
  std::string id;
  std::vector<std::string> origins;
  std::vector<std::string> methods;
  std::vector<std::string> allowed_headers;
  std::vector<std::string> exposed_headers;
  std::optional<uint64_t> max_age_seconds;
};

struct KeyPattern {
  std::string text;
  // Otherwise only `text` itself matches.
  bool is_prefix = false;

  bool matches(std::string_view key) const {
    return is_prefix ? key.starts_with(text) : key == text;
  }
};

// What an S3 bucket policy grants to anybody. See journal/s3-bucket-policies.md.
struct BucketPolicy {
  // As it was sent. The other fields are derived from it.
  std::string document;
  std::vector<KeyPattern> readable_keys;
  // These match the parameter `prefix` of a listing.
  std::vector<KeyPattern> listable_prefixes;
  bool allows_inspection = false;
};

// What S3 adds to a pool. journal/s3-buckets.md explains the fields.
struct BucketSettings {
  static constexpr size_t kVersion1FieldCount = 3;
  WallTime creation_time;
  // Anonymous users may read and list.
  bool is_public = false;
  // Set only by release 0.1, which kept the pool of a deleted bucket. The leader deletes that pool
  // if it is empty, and otherwise clears the flag.
  bool is_deleted = false;
  std::vector<CorsRule> cors_rules;
  // Feature level 3. Counts the UpdateBucketRequests, even those that changed nothing.
  uint64_t version = 0;
  // Feature level 3.
  std::vector<LifecycleRule> lifecycle_rules;
  // Feature level 5.
  std::optional<BucketPolicy> policy;
};

struct BucketTable {
  static constexpr size_t kVersion1FieldCount = 2;
  // Increases with every change.
  uint64_t version = 0;
  // A pool without an entry has the default settings.
  std::map<PoolId, BucketSettings> settings;
};

struct BucketInfo {
  PoolId pool;
  BucketSettings settings;
  // The name may soon be free, or belong to another pool.
  bool is_being_deleted = false;
};

// Everything that a gateway needs to authorize a request.
struct GatewayDirectory {
  // Increases with every change, from 1.
  uint64_t version = 0;
  // The client and admin keys by name. Each `secret` is the S3 secret, not the TLS key.
  std::map<std::string, AccessKey> keys;
  // Every pool by name.
  std::map<std::string, BucketInfo> buckets;
  // Random for each leadership; 0 from a release before 0.4. Monitors that have run on outdated
  // directories have given other contents the same `version`.
  uint64_t leadership_id = 0;
};

// A gateway grants access for this long after it has sent a poll that the leader answered.
inline constexpr Duration kDirectoryLeaseDuration = 5s;
// Storage nodes that have had no leader for this long extend that lease. See DirectoryLease.
inline constexpr Duration kMinLeaderOutage = 1s;
// A node's contact may have that age when it sends a heartbeat, and so may the heartbeat.
static_assert(2 * kMaxLeaderContactAge <= kMinLeaderOutage);

struct GetDirectoryRequest {
  static constexpr MessageType kType{480};
  // Absent if the sender has it. Fails with MapConflict if the sender has a later version.
  using Reply = std::optional<GatewayDirectory>;

  uint64_t known_version = 0;
  // Set in a gateway's periodic poll, whose `known_version` confirms the changes up to it.
  std::string gateway_name;
  // The gateway serves no more requests.
  bool has_stopped = false;
  // False for a gateway of release 0.2, which sends no name, and serves without the monitors.
  bool has_lease = false;
  // Set by the monitor that first receives the request.
  std::string sender_host;
  // No other process has `gateway_name`, or has had it. False up to release 0.3.
  bool has_unique_name = false;
  // Set with `sender_host`, unless `has_unique_name`. Tells apart the processes of one name.
  uint64_t sender_connection = 0;
  // GatewayDirectory::leadership_id of `known_version`.
  uint64_t leadership_id = 0;

  bool is_valid() const { return gateway_name.size() <= kMaxLabelSize; }
};

// Changes the settings that are present.
struct UpdateBucketRequest {
  static constexpr MessageType kType{481};
  using Reply = Epoch;

  PoolId pool;
  std::optional<bool> is_public;
  std::optional<std::vector<CorsRule>> cors_rules;
  ChangeOrigin origin;
  // If set, the request fails with ConditionFailed unless this is BucketSettings::version.
  std::optional<uint64_t> expected_version;
  std::optional<std::vector<LifecycleRule>> lifecycle_rules;
  // With the first rules: a storage node's, for PoolLifecycle::first_cluster_time_seconds.
  std::optional<ClusterTime> cluster_time;
  // Feature level 5. One without a document deletes the policy.
  std::optional<BucketPolicy> policy;
};

// A DeletePoolRequest that never deletes objects, which a gateway's key may not do at once.
struct DeleteBucketRequest {
  static constexpr MessageType kType{482};
  using Reply = Epoch;

  PoolId pool;
  ChangeOrigin origin;
};

// Returns the S3 secret access key, from which the TLS key cannot be computed. Only client and
// admin keys have one.
std::optional<std::string> derive_s3_secret(const AccessKey& key);

}  // namespace reckon
