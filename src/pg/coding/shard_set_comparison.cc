#include "pg/coding/shard_set_comparison.h"

#include "common/event_counter.h"
#include "pg/holders/version_scan.h"

namespace reckon {
namespace {

struct ComparedLocator {
  // A later write may have committed elsewhere, after which the shards are collected.
  bool may_be_replaced = false;
  SlotSet intact_slots;
};

using ComparedLocators = std::map<ShardId, ComparedLocator>;

Task<ComparedLocators> list_locators(Store& store, PgId pg, bool has_whole_history) {
  ComparedLocators locators;
  std::set<std::string> pending_keys;
  for (const LogEntry& entry : std::views::reverse(store.get_replica(pg).pending)) {
    if (entry.outcome != MutationOutcome::Applied) continue;
    const bool is_latest = pending_keys.insert(entry.object.key).second;
    if (!entry.object.info.is_coded()) continue;
    locators[ShardId::from_locator(entry.object.info)] = {!has_whole_history || !is_latest};
  }
  for (VersionScan scan(store, pg); !scan.is_finished();) {
    const std::vector<IndexedObject> rows = co_await scan.read_page();
    for (const IndexedObject& row : rows) {
      if (!row.info.is_coded()) continue;
      locators[ShardId::from_locator(row.info)] = {!has_whole_history ||
                                                   pending_keys.contains(row.key)};
    }
  }
  co_return locators;
}

// Returns whether the holder has listed its whole set.
Task<bool> mark_intact_shards(ShardClient& holders, NodeId node_id, ShardTarget target,
                              ComparedLocators& locators) {
  for (std::optional<Sequence> version = 0; version;) {
    const ListShardsRequest request{target, *version};
    const Result<ShardScan> scan = co_await holders.call_holder(node_id, request);
    if (!scan) co_return false;
    for (const IndexedShard& shard : scan->shards) {
      const auto locator = locators.find(shard.id);
      if (locator != locators.end()) locator->second.intact_slots[target.slot] = !shard.is_corrupt;
    }
    version = scan->next_version;
  }
  co_return true;
}

}  // namespace

Task<Result<CompareShardSetsRequest::Reply>> compare_shard_sets(PgContext& context,
                                                                ShardClient& holders,
                                                                CompareShardSetsRequest request) {
  RECKON_COUNT_EVENT("pg_shard_sets_compared");
  Store& store = context.store;
  const RangeSet claims = store.get_replica(request.pg).claims;
  ComparedLocators locators = co_await list_locators(store, request.pg, request.has_whole_history);
  const ReplicaState& replica = store.get_replica(request.pg);
  if (store.get_store_id() != request.store_id || replica.get_end() == 0 ||
      !replica.claims.contains(claims)) {
    co_return make_error(ErrorCode::NotFound, "node {} has no replica of pg {} in store {}",
                         context.self.node_id, request.pg, request.store_id);
  }

  TaskScope tasks;
  std::map<SlotIndex, Future<bool>> listings;
  for (const auto& [slot, holder] : request.holders) {
    // The leader's table may be unconfirmed, so its version must raise no drop fence.
    const ShardTarget target{request.pg, slot, holder.store_id, /*table_version=*/0};
    listings[slot] =
        start_task(tasks, mark_intact_shards(holders, holder.node_id, target, locators));
  }
  CompareShardSetsRequest::Reply slots;
  for (const auto& [slot, listing] : listings) {
    const bool is_listed = co_await listing;
    if (is_listed) slots.insert(slot);
  }
  for (const ComparedLocator& locator : std::views::values(locators)) {
    if (locator.may_be_replaced && locator.intact_slots.none()) continue;
    std::erase_if(slots, [&](SlotIndex slot) { return !locator.intact_slots[slot]; });
  }
  co_return slots;
}

}  // namespace reckon
