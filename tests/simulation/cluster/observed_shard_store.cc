#include "simulation/cluster/observed_shard_store.h"

#include "map/pg_layout.h"
#include "protocol/stored_key.h"
#include "simulation/cluster/simulated_server.h"

namespace reckon::simulation {

// The write becomes durable even if its caller is cancelled.
Task<Result<uint64_t>> ObservedShardStore::write_shard(PgId set, Shard shard) {
  const Future<Result<uint64_t>> write = start_task(writes_, observe_write(set, std::move(shard)));
  co_return co_await write;
}

Task<Result<uint64_t>> ObservedShardStore::observe_write(PgId set, Shard shard) {
  const ShardId id = shard.header.get_id();
  const uint64_t key_hash = get_key_hash(shard.header.key);
  const auto write = pending_writes_.insert(pending_writes_.end(), {set, id, key_hash});
  const Result<uint64_t> content_hash = co_await shards_.write_shard(set, std::move(shard));
  if (observer_ && content_hash && *content_hash == id.content_hash && !write->is_removed) {
    observer_->record_write(node_, set, id, key_hash);
  }
  pending_writes_.erase(write);
  co_return content_hash;
}

Task<void> ObservedShardStore::erase_shard(PgId set, ShardId id) {
  record_removal(set, id);
  co_await shards_.erase_shard(set, id);
}

Task<void> ObservedShardStore::drop_set(PgId set) {
  record_removal(set, std::nullopt);
  co_await shards_.drop_set(set);
}

void ObservedShardStore::record_removal(PgId set, std::optional<ShardId> id) {
  for (PendingWrite& write : pending_writes_) {
    // The set may have split since the write began.
    const MapPointer map = node_.get_map();
    const PoolInfo* const pool = map ? map->find_pool(set.pool) : nullptr;
    const bool is_in_set =
        write.set.overlaps(set) && (!pool || get_hash_range(*pool, set).contains(write.key_hash));
    write.is_removed |= is_in_set && write.id == id.value_or(write.id);
  }
  if (observer_) observer_->record_removal(node_, set, id);
}

}  // namespace reckon::simulation
