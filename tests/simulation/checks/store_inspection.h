#pragma once

#include "simulation/cluster/simulated_server.h"

namespace reckon::simulation {

inline constexpr size_t kUnlimitedCount = 1'000'000;

// Returns the current versions of `pg`, tombstones included, by descending sequence number.
// Requires that its rows are not migrating.
std::vector<IndexedObject> list_all_objects(Store& store, PgId pg);

// A store opened on a copy of a disk. It shows what a restart would find, without disturbing the
// simulation that the disk belongs to.
class StoreCopy {
 public:
  StoreCopy(DiskSnapshot snapshot, const StoreOptions& options);

  // Null if the store cannot be opened.
  Store* get_store() const { return store_; }
  Result<StoredObject> read_object(PgId pg, std::string_view key);
  // As list_all_objects(), but waits for a migration.
  std::vector<IndexedObject> list_objects(PgId pg);
  // Returns each shard with its set.
  std::vector<std::pair<PgId, IndexedShard>> list_shards();
  Result<Shard> read_shard(PgId set, ShardId id);

 private:
  Simulation simulation_;
  Store* store_ = nullptr;
};

// Checks that a restart of the running `node` would recover all that it claims, without corruption.
Result<void> check_disk_integrity(SimulatedNode& node);

}  // namespace reckon::simulation
