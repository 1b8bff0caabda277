#pragma once

// Messages about what the storage nodes hold, and whether it is intact.

#include "protocol/damage_report.h"
#include "protocol/peer_messages.h"
#include "protocol/version_digest.h"

namespace reckon {

// From an admin key to a storage node.

struct StartScrubRequest {
  static constexpr MessageType kType{170};
  struct Reply {};
};

struct ScrubStatus {
  static constexpr size_t kMaxListedKeyCount = 4096;

  bool is_running = false;
  // The time since the last complete scrub ended or the store was created.
  Duration scrub_age{};
  // The pgs whose replicas this node, their primary, has yet to compare.
  uint64_t uncompared_pg_count = 0;
  // The versions that this process has taken from other replicas because they differed.
  uint64_t reconciled_version_count = 0;
  uint64_t corrupt_key_count = 0;
  // The objects of the first kMaxListedKeyCount corrupt keys.
  std::set<DamagedObject> corrupt_objects;
  DamageReport damage;
};

struct GetScrubStatusRequest {
  static constexpr MessageType kType{171};
  using Reply = ScrubStatus;
};

// Makes disputed objects readable again, in the pgs whose primary is the receiver. One request
// restores a bounded number, so the sender repeats it until `restored_count` is 0.
struct RestoreDisputedRequest {
  static constexpr MessageType kType{177};
  struct Reply {
    uint64_t restored_count = 0;
  };

  PoolId pool;
  // The user's key.
  std::string name;
  bool is_prefix = false;
};

struct ReplicaUsage {
  // The replica that claims the most sequence numbers is the most complete one.
  uint64_t claimed_count = 0;
  ObjectUsage usage;
  // See PgContents.
  uint64_t upload_bytes = 0;
  // The replica is not an active member with the whole history.
  bool may_be_incomplete = false;
  // The replica's watermark. Release 0.3 leaves it 0.
  Sequence committed = 0;
  // The content of the records that have a locator.
  uint64_t coded_bytes = 0;
  // The content of those that are large enough to be encoded but are not yet, whatever their age.
  // Only the primary reports it.
  uint64_t pending_encode_bytes = 0;
};

// While no member has a pg's history, the primary includes that of a former member if it can.
struct ListReplicaUsageRequest {
  static constexpr MessageType kType{172};
  using Reply = std::map<PgId, ReplicaUsage>;
};

// Between storage nodes.

// From a primary that has the whole history to a member. Fails if the two cannot be compared at the
// moment. If they differ, each then copies the versions that it lacks from the other.
struct CompareReplicaRequest {
  static constexpr MessageType kType{230};
  struct Reply {
    // False also if the member lacks a part of the history, which recovery copies and verifies.
    bool is_different = false;
    // The member has the whole history and the same digest. Release 0.2 never sets this.
    bool is_equal = false;
  };

  PgView view;
  // The primary's PgContents::digest at `view.committed`.
  VersionDigest digest;
};

}  // namespace reckon
