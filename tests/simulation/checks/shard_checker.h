#pragma once

#include "simulation/checks/log_checker.h"

namespace reckon::simulation {

// Checks the invariants of specs/shards.pml at each step that could break one: the proposal of a
// locator, the removal of a shard, the first sight of a slot table, and the start of a store.
//   - Each locator has k durable shards on undamaged disks that its slot table lists.
//   - A complete slot has the shard of each locator, unless a disk of that slot is damaged.
//   - When a locator is proposed, the table that each member knows also lists k of its shards.
//   - Before former holders are released, each member knows their successors.
//   - No shard of a current or an uncommitted version is erased.
//   - A shard that a store has acknowledged survives its restart.
//   - No host gets a second slot, and no rack or zone more than m, counting former holders.
//   - A table version has one content, even across cold starts of the monitors.
class ShardChecker final : private ShardObserver {
 public:
  ShardChecker(SimulatedCluster& cluster, const MapChecker& maps, LogChecker& log);

  // For a test that destroys more shards than a record has parity.
  void allow_data_loss() { allows_data_loss_ = true; }

 private:
  // A shard and its key hash. Sibling pgs use the same versions.
  using KeyedShard = std::pair<ShardId, uint64_t>;

  // What one node's disk has, by the shard set of split depth 0, so that a split changes nothing.
  struct DiskShards {
    StoreId store_id;
    std::map<PgId, std::set<KeyedShard>> sets;
  };

  void record_start(SimulatedNode& node) override;
  void record_write(SimulatedNode& node, PgId set, ShardId id, uint64_t key_hash) override;
  void record_removal(SimulatedNode& node, PgId set, std::optional<ShardId> id) override;
  void record_table(PgId pg, const SlotTable& table);
  // Returns the latest table of `pg` or an ancestor, or one of version 0.
  const SlotTable& get_table(PgId pg);
  void add_shard(const SimulatedNode& node, DiskShards& disk, PgId set, KeyedShard shard) const;
  void observe_frame(const SentFrame& sent);

  // Returns the members that still run in `activation`, if it is the pg's latest.
  std::vector<const SimulatedNode*> list_serving_members(PgId pg, ActivationId activation) const;
  void check_proposal(PgId pg, ActivationId activation, ShardId id);
  void check_placement(PgId pg, const SlotTable& table);
  void check_release(const UpdateSlotTableRequest& request);
  void check_erasure(const SimulatedNode& node, PgId pg, ShardId id);
  void check_locators(PgId pg);
  void check_locator(PgId pg, ShardId id);
  // Returns the slots in which an undamaged holder of `table` has `id`.
  SlotSet list_intact_slots(PgId pg, const SlotTable& table, ShardId id) const;
  bool is_damaged(const SlotHolder& holder) const;

  SimulatedCluster& cluster_;
  const MapChecker& maps_;
  LogChecker& log_;
  std::map<NodeId, DiskShards> disks_;
  // The latest that the leader has sent.
  std::map<PgId, SlotTable> tables_;
  // Some node has dropped a set of each of these, because its map showed the deletion.
  std::set<PoolId> deleted_pools_;
  bool allows_data_loss_ = false;
  bool has_rebuilt_tables_ = false;
};

}  // namespace reckon::simulation
