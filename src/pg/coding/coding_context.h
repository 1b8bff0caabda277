#pragma once

#include "pg/host/confirmed_mutation.h"
#include "pg/shards/shard_client.h"

namespace reckon {

// What the jobs of one pg's shard task share. A job may outlive `activation`, and then changes
// neither the pg nor its slot table.
struct CodingContext {
  PgHost& host;
  PgId pg;
  PgContext& node = host.get_context();
  ShardClient& holders = host.get_shard_client();
  // A writable one, with this node as its primary.
  ActivationId activation;
  // Null until it has been read in `activation`. During a job, only update_table() replaces it.
  SlotTablePointer table;
  // By slot, the stores that have sent a StrayShardSetNotice while a record was undecodable.
  std::map<SlotIndex, std::vector<SlotHolder>> stray_holders;

  // Returns null once `activation` has ended.
  ActiveMember* find_member() const { return find_writable_member(host, pg, activation); }
  size_t get_slot_count() const { return table->slots.size(); }
  // Returns the slots whose current holders are up.
  SlotSet list_up_slots() const;
  SlotSet list_verified_slots() const;

  // Returns a check for the members of `activation`, which gives them `table`.
  PendingCheck make_check(std::vector<ExpectedVersion> versions = {}) const {
    return {pg, std::move(versions), std::nullopt, CodingCheck{*table}, activation};
  }
  Task<bool> confirm_check(PendingCheck check) const;

  // Returns whether the leader would accept these new gaps.
  bool can_record_gaps(SlotSet slots) const;
  // Completes only once `table` is a later one, so that no copy of the request can still take
  // effect. The change may not have been made.
  Task<void> update_table(SlotSet verified_slots, SlotSet incomplete_slots);

  // Reads the record of `key` as it is stored, from another member if it is corrupt here.
  Task<Result<StoredObject>> read_record(std::string key) const;
  Task<ObjectInfo> find_record(std::string key) const;

  // Removes `id` from PgContext::undecodable_records.
  void erase_undecodable_record(ShardId id) const;

  // Sends `request` to the current holder of `slot`.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_holder(SlotIndex slot, Request request) const {
    request.target = make_shard_target(pg, *table, slot);
    return holders.call_holder(table->slots[slot].holders.front().node_id, std::move(request));
  }
};

// Returns the members of `slots`, ascending.
std::set<SlotIndex> list_slot_indexes(SlotSet slots);

}  // namespace reckon
