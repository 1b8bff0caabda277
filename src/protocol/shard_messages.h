#pragma once

// Requests from the members of a pg to the holders of its shards, at feature level 5.
// journal/shard-protocol.md has the protocol. A holder needs no lease and no slot table to answer.
//
// Each request fails with NotFound if the receiver does not have the store that it names, and may
// fail with Overloaded. Except for a read, a reply describes durable state.

#include "protocol/shard.h"
#include "protocol/slot_table.h"
#include "runtime/transport.h"

namespace reckon {

// Names one shard set on one store.
struct ShardTarget {
  PgId pg;
  SlotIndex slot = 0;
  StoreId store_id;
  // Of the table that lists the store as a holder of `slot`. See can_drop_shard_set().
  uint64_t table_version = 0;

  PgId get_set() const { return pg.get_shard_set(slot); }
  bool is_valid() const { return !pg.is_shard_set() && slot < kMaxSlotCount; }
};

struct ShardAcknowledgement {
  // What the set has for the version. The write has had no effect unless it is the request's.
  uint64_t content_hash = 0;
};

// Fails with Corrupt unless verify_shard() accepts the shard, and with NoSpace if the store is
// full.
struct WriteShardRequest {
  static constexpr MessageType kType{265};
  using Reply = ShardAcknowledgement;

  ShardTarget target;
  Shard shard;
};

// Records that a shard exists and cannot be reconstructed. It has no effect if the set has the
// version.
struct WritePlaceholderRequest {
  static constexpr MessageType kType{266};
  using Reply = ShardAcknowledgement;

  ShardTarget target;
  ShardId id;
  uint64_t key_hash = 0;

  bool is_valid() const { return id.version > 0 && id.content_hash != 0; }
};

// Fails with NotFound or Corrupt if the store has no intact shard of `id`.
struct ReadShardRequest {
  static constexpr MessageType kType{267};
  // Has one of these. The caller verifies `data` against its own locator.
  struct Reply {
    Bytes data;
    std::optional<ShardHeader> header;
  };

  ShardTarget target;
  ShardId id;
  bool is_header_only = false;
  // No client waits for it.
  bool is_background = false;
};

// See ShardStore::scan_shards().
struct ListShardsRequest {
  static constexpr MessageType kType{268};
  static constexpr uint32_t kMaxCount = 4096;
  using Reply = ShardScan;

  ShardTarget target;
  Sequence first_version = 0;
  uint32_t max_count = kMaxCount;

  bool is_valid() const { return max_count > 0 && max_count <= kMaxCount; }
};

// The reply omits those of `excluded_ids` that the set has. An absent set is empty.
struct DigestShardsRequest {
  static constexpr MessageType kType{269};
  static constexpr size_t kMaxIdCount = 4096;
  using Reply = ShardSetContents;

  ShardTarget target;
  std::set<ShardId> excluded_ids;

  bool is_valid() const { return excluded_ids.size() <= kMaxIdCount; }
};

// Also works in a full store. An id that the set lacks has no effect.
struct EraseShardsRequest {
  static constexpr MessageType kType{270};
  static constexpr size_t kMaxIdCount = 1024;
  struct Reply {};

  ShardTarget target;
  std::vector<ShardId> ids;

  bool is_valid() const { return ids.size() <= kMaxIdCount; }
};

// From one member of `pg` to another, if the monitors do not answer.
struct FetchSlotTableRequest {
  static constexpr MessageType kType{271};
  struct Reply {
    std::optional<SlotTable> table;
  };

  PgId pg;
};

// To the primary of `pg`: a holder may lack an intact shard. It is a hint, which the primary
// checks.
struct ShardDamageNotice {
  static constexpr MessageType kType{272};

  PgId pg;
};

}  // namespace reckon
