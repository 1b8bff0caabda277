#pragma once

// Messages that find out which stores have a pg's shards, and that restore missing ones. Feature
// level 5.

#include "protocol/shard.h"
#include "protocol/slot_table.h"
#include "runtime/transport.h"

namespace reckon {

// From the leader to a store with a replica of `pg`, which need not be active. The receiver lists
// the shard sets of `holders`, and compares them with its committed and pending locators.
struct CompareShardSetsRequest {
  static constexpr MessageType kType{910};
  // The slots whose holder has an intact shard of every such locator.
  using Reply = std::set<SlotIndex>;

  PgId pg;
  StoreId store_id;
  std::map<SlotIndex, SlotHolder> holders;
  // The replica is a member with the whole history, so only a pending entry can have replaced one
  // of its locators.
  bool has_whole_history = false;

  bool is_valid() const {
    return !pg.is_shard_set() && (holders.empty() || holders.rbegin()->first < kMaxSlotCount);
  }
};

// To the primary of `pg`, which has not found `slot` intact: `holder` has a shard set of that slot,
// although the table does not list it. It is a hint, since every shard is verified by its hash.
struct StrayShardSetNotice {
  static constexpr MessageType kType{911};

  PgId pg;
  SlotIndex slot = 0;
  SlotHolder holder;
};

// From the primary of `pg` to a holder, which spreads a repair over the links of the pg's nodes.
// The receiver copies or reconstructs one record's shards of `slots`, and writes them to their
// current holders. After a failure, some may have been written.
struct RebuildShardsRequest {
  static constexpr MessageType kType{912};
  struct Reply {
    // Other background work has kept the receiver from starting.
    bool is_busy = false;
  };

  PgId pg;
  SlotTable table;
  // Of any shard of the record.
  ShardHeader header;
  std::set<SlotIndex> slots;
  // Lower is more urgent, as in the sender's own queue.
  uint64_t priority = 0;

  bool is_valid() const {
    return !pg.is_shard_set() && (slots.empty() || *slots.rbegin() < table.slots.size());
  }
};

}  // namespace reckon
