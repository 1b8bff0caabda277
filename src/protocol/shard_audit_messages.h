#pragma once

// Messages that find out which stores have a pg's shards when its slot table does not tell. Feature
// level 5.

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

}  // namespace reckon
