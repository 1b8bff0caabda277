#pragma once

// Messages between storage nodes that keep one store's index from deciding for the other replicas.
// See docs/guarantees.md, "Irreversible actions". A node of release 0.2 answers each with an error.

#include "protocol/client_messages.h"
#include "protocol/large_object.h"
#include "protocol/peer_messages.h"
#include "protocol/shard.h"
#include "protocol/slot_table.h"

namespace reckon {

struct ExpectedVersion {
  std::string key;
  // ObjectInfo::get_version() of the key, or none if it is absent.
  ObjectVersion version{};
  // If set, the key counts as absent unless it is a manifest of this upload.
  std::optional<UploadId> upload_id;
  // Feature level 5. Unless it is 0, ObjectInfo::sequence must equal it too.
  Sequence sequence = 0;

  bool is_valid() const { return is_valid_key(key); }
};

// What a primary's shard task adds to a check. Only a store with the pg's whole history confirms
// either of the last two fields.
struct CodingCheck {
  static constexpr size_t kMaxGarbageCount = 4096;

  // The member keeps it, however it votes.
  SlotTable slot_table;
  // Shards whose keys are unknown. Each has a committed version that is either not current, or has
  // a locator with another content hash. The member scans its index for them.
  std::set<ShardId> garbage_shards;
  // PgContents::locator_digest.
  std::optional<VersionDigest> locator_digest;

  bool is_valid() const { return garbage_shards.size() <= kMaxGarbageCount; }
};

// A store confirms this if it has all of `versions` at one instant, and claims every write that
// could have changed them, up to at least `view.committed`. See pg/holders/version_confirmation.cc
// for a full store.
struct VersionCheck {
  PgView view;
  std::vector<ExpectedVersion> versions;
  // If set, this must also have elapsed for each version, by the member's own clocks.
  std::optional<Lifetime> lifetime;
  // Feature level 5.
  std::optional<CodingCheck> coding;
};

// The checks may be of different pgs.
struct ConfirmVersionsRequest {
  static constexpr MessageType kType{231};
  struct Reply {
    // Indexes into `checks`.
    std::set<uint32_t> confirmed_indexes;
    // The checks with a `lifetime` for which the store lacks history, and has no later version.
    std::set<uint32_t> abstained_indexes;
  };

  std::vector<VersionCheck> checks;
};

// From a member that collects chunks to its primary, once all members have confirmed the reason.
// Release 0.3 answers with an error.
struct CollectKeyRequest {
  static constexpr MessageType kType{235};
  using Reply = MutationResult;

  PgId pg;
  // Of a chunk, marker or receipt.
  std::string key;
  std::vector<Condition> conditions;

  bool is_valid() const { return is_valid_key(key) && get_key_space(key) != KeySpace::Object; }
};

// Asks a holder which versions a CopyRequest for `range` would return. It reads no object.
struct ListVersionsRequest {
  static constexpr MessageType kType{232};
  struct Reply {
    RangeSet claims;
    // See Store::list_verified_sequences().
    RangeSet sequences;
  };

  PgView view;
  SequenceRange range;
};

// From a member to its primary, at feature level 3. Has `object` written again with
// ObjectInfo::is_disputed. Succeeds without effect if its key has a later version.
struct DisputeVersionRequest {
  static constexpr MessageType kType{233};
  struct Reply {};

  PgId pg;
  StoredObject object;
  // See CopyReply::claimed_prefix_end.
  Sequence claimed_prefix_end = 0;

  bool is_valid() const { return object.info.exists(); }
};

}  // namespace reckon
