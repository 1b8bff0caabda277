#pragma once

// Which stores hold each slot of an erasure-coded pg, and the rules by which that changes. Pure.
// specs/shards.pml checks the rules, and journal/shard-protocol.md has the protocol around them.
//
// The leader must show a table to no other process before its commit is confirmed against cold
// starts, because a lost table's version is used again.

#include <set>
#include <span>

#include "common/erasure_profile.h"
#include "common/result.h"
#include "protocol/pg_record.h"

namespace reckon {

struct SlotHolder {
  NodeId node_id;
  StoreId store_id;

  friend bool operator==(const SlotHolder&, const SlotHolder&) = default;
};

struct Slot {
  // The current holder, which receives shards, and then the former ones, most recent first.
  std::vector<SlotHolder> holders;
  // The holders together have this slot's shard of every locator, unless a disk has failed.
  bool is_complete = false;

  bool is_verified() const { return is_complete && holders.size() == 1; }
  bool is_valid() const { return !holders.empty(); }

  friend bool operator==(const Slot&, const Slot&) = default;
};

struct SlotTable {
  // Increases with every change.
  uint64_t version = 0;
  ErasureProfile profile;
  std::vector<Slot> slots;

  bool is_valid() const { return slots.size() == profile.get_slot_count(); }

  friend bool operator==(const SlotTable&, const SlotTable&) = default;
};

// Returns the first table of a pg. `targets` are k+m results of SlotPlacer::compute_targets().
SlotTable create_slot_table(const ClusterMap& map, ErasureProfile profile,
                            std::span<const NodeId> targets);

// Gives each of `targets` that has no slot one whose current holder is not a target. Counting
// former holders, no host gets two slots, and no rack or zone, as `domain` selects, more than m. A
// target that this excludes waits for a release, so call this again after each one. Returns nothing
// if no slot changes. It never removes a holder.
std::optional<SlotTable> assign_slots(const ClusterMap& map, FailureDomain domain, SlotTable table,
                                      std::span<const NodeId> targets);

// Returns whether the holders that are not lost keep the limits of assign_slots(). Only a change of
// labels or a rebuild of the monitors breaks them.
bool is_within_domain_limits(const ClusterMap& map, FailureDomain domain, const SlotTable& table);

// A compare-and-swap by the primary. It repeats the update, and encodes nothing, until it reads a
// table with a version above `base_version`.
struct SlotUpdate {
  ActivationId activation;
  uint64_t base_version = 0;
  // The current holders of these have every shard, so the former holders are released.
  std::set<SlotIndex> verified_slots;
  // Locators are about to commit without a shard in these.
  std::set<SlotIndex> incomplete_slots;
};

// Fails with ConditionFailed unless `update` is for this version of `table` and for the latest
// activation of `record`, and with Unsafe if new gaps would leave fewer than k+R-1 complete slots.
Result<SlotTable> apply_slot_update(SlotTable table, const PgRecord& record,
                                    const SlotUpdate& update);

// Returns k+R-1.
size_t get_min_shard_count(const SlotTable& table, size_t replica_count);

// Returns whether a locator may commit once the current holders of `acknowledged_slots` have its
// shards on disk: those of every complete slot, and at least k+R-1.
bool can_commit_locator(const SlotTable& table, SlotSet acknowledged_slots, size_t replica_count);

// Returns whether the store may delete its shard set of `slot`. It must have read `table` from the
// leader in this run of its process. `request_version` is the highest table version in any request
// for that set in this run.
bool can_drop_shard_set(const SlotTable& table, SlotIndex slot, StoreId store_id,
                        uint64_t request_version);

}  // namespace reckon
