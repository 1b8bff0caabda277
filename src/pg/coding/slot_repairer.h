#pragma once

#include <deque>

#include "pg/coding/slot_verifier.h"
#include "protocol/shard_repair_messages.h"

namespace reckon {

// One pass over the listings of some slots and the locators of their pg. It collects the extra
// shards, and then copies or reconstructs the missing and corrupt ones. That covers moves, lost and
// old disks, gaps, and garbage that no primary remembers.
class SlotRepairer {
 public:
  // `priority` is that of RecoveryThrottle::Permit.
  SlotRepairer(CodingContext& context, ShardCollector& collector, SlotSet slots, size_t priority)
      : context_(context), collector_(collector), slots_(slots), priority_(priority) {}

  // Call it once. It stops early if the table changes or many records fail.
  Task<IrreparableShards> repair_slots();

 private:
  struct ListedShard {
    SlotSet present_slots;
    SlotSet intact_slots;
    bool has_locator = false;
  };

  struct DamagedRecord {
    std::string key;
    ShardId id;
    // These lack an intact shard.
    SlotSet slots;
  };

  Task<bool> list_shards(SlotIndex slot);
  Task<void> compare_locators();
  void compare_row(IndexedObject row);
  Task<void> record_gaps();
  Task<void> repair_records();
  // Lets the node repair one of `damaged_records_` at a time. Another node's worker ends at its
  // first failure.
  Task<void> run_worker(NodeId node_id);
  Task<Result<RebuildShardsRequest::Reply>> request_rebuild(NodeId node_id, ShardHeader header,
                                                            SlotSet slots);
  // Follows a failed rebuild. Restores each slot alone, or writes a placeholder for it.
  Task<Result<void>> restore_shards(const StoredObject& record, const Locator& locator,
                                    SlotSet slots);
  Task<Result<void>> write_shard(const StoredObject& record, const Locator& locator, SlotIndex slot,
                                 Result<Bytes> data);
  Task<void> report_undecodable_record(const StoredObject& record);
  void record_lost_holders();
  bool should_stop() const;

  CodingContext& context_;
  ShardCollector& collector_;
  // The slots whose holders have not failed in this pass.
  SlotSet slots_;
  size_t priority_;
  std::map<ShardId, ListedShard> listed_shards_;
  // Those that no worker has taken.
  std::deque<DamagedRecord> damaged_records_;
  // These have no row for some locator.
  SlotSet lacking_slots_;
  IrreparableShards irreparable_shards_;
  // These have had a holder that the map showed as lost, so that it was not asked for shards.
  SlotSet lost_holder_slots_;
  size_t failure_count_ = 0;
};

}  // namespace reckon
