#pragma once

#include <list>

#include "store/shard_store.h"

namespace reckon::simulation {

class SimulatedNode;

// Learns of each change of the shards on a node's disk, at the earliest moment that it can harm
// and the latest that it can help.
class ShardObserver {
 public:
  virtual ~ShardObserver() = default;

  // The node has opened its store.
  virtual void record_start(SimulatedNode& node) = 0;
  // The store has reported the shard as durable.
  virtual void record_write(SimulatedNode& node, PgId set, ShardId id, uint64_t key_hash) = 0;
  // The store is about to erase the shard, or without `id` the whole set.
  virtual void record_removal(SimulatedNode& node, PgId set, std::optional<ShardId> id) = 0;
};

// Forwards to the shards of a node's store.
class ObservedShardStore final : public ShardStore {
 public:
  ObservedShardStore(ShardStore& shards, SimulatedNode& node, ShardObserver* observer)
      : shards_(shards), node_(node), observer_(observer) {}

  Task<Result<uint64_t>> write_shard(PgId set, Shard shard) override;
  Task<void> erase_shard(PgId set, ShardId id) override;
  Task<void> drop_set(PgId set) override;

  Task<uint64_t> write_placeholder(PgId set, ShardId id, uint64_t key_hash) override {
    return shards_.write_placeholder(set, id, key_hash);
  }
  void split_set(PgId set, uint32_t pool_pg_count) override {
    shards_.split_set(set, pool_pg_count);
  }
  bool has_relative(PgId set) const override { return shards_.has_relative(set); }
  Task<Result<Shard>> read_shard(PgId set, ShardId id) override {
    return shards_.read_shard(set, id);
  }
  Task<ShardScan> scan_shards(PgId set, Sequence first_version, size_t max_count) override {
    return shards_.scan_shards(set, first_version, max_count);
  }
  Task<ShardSetContents> fetch_contents(PgId set, std::set<ShardId> excluded_ids) override {
    return shards_.fetch_contents(set, std::move(excluded_ids));
  }
  std::map<PgId, ShardSetContents> list_contents() const override {
    return shards_.list_contents();
  }
  std::vector<PgId> list_sets() const override { return shards_.list_sets(); }

 private:
  struct PendingWrite {
    PgId set;
    ShardId id;
    uint64_t key_hash = 0;
    bool is_removed = false;
  };

  Task<Result<uint64_t>> observe_write(PgId set, Shard shard);
  void record_removal(PgId set, std::optional<ShardId> id);

  ShardStore& shards_;
  SimulatedNode& node_;
  ShardObserver* observer_;
  std::list<PendingWrite> pending_writes_;
  TaskScope writes_;
};

}  // namespace reckon::simulation
