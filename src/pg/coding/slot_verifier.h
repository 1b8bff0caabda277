#pragma once

#include "pg/coding/shard_collector.h"

namespace reckon {

// By slot, the shards that the current holder has as corrupt rows, that no other holder has, and
// that cannot be reconstructed. Valid only for the table with which they were found.
using IrreparableShards = std::map<SlotIndex, std::set<ShardId>>;

// Of the current holders that answered.
struct SlotComparison {
  // These have every shard, or a corrupt row for one that is irreparable.
  SlotSet matching_slots;
  // A subset of `matching_slots`, without corrupt rows.
  SlotSet intact_slots;
  SlotSet differing_slots;
  // A subset of `differing_slots`: verified, without corrupt rows, and with more shards than
  // locators. They probably have only garbage that an earlier primary did not collect.
  SlotSet surplus_slots;
};

// Compares the digests of `slots` with that of the locators. Marks the matching ones as verified,
// which releases their former holders, if all members have that digest. Requires that no locator is
// queued or pending, and that no other job runs.
Task<SlotComparison> verify_slots(CodingContext& context, ShardCollector& collector, SlotSet slots,
                                  IrreparableShards irreparable_shards);

}  // namespace reckon
