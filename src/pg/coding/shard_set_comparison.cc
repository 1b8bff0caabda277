#include "pg/coding/shard_set_comparison.h"

#include "common/event_counter.h"
#include "pg/context/layout_check.h"
#include "pg/holders/version_scan.h"

namespace reckon {
namespace {

struct ComparedLocator {
  // A later write may have committed elsewhere, after which the shards are collected.
  bool may_be_replaced = false;
  SlotSet intact_slots;
};

using ComparedLocators = std::map<ShardId, ComparedLocator>;

Task<ComparedLocators> list_locators(PgContext& context, PgId pg, bool has_whole_history) {
  Store& store = context.store;
  ComparedLocators locators;
  std::set<std::string> pending_keys;
  for (const LogEntry& entry : std::views::reverse(store.get_replica(pg).pending)) {
    if (entry.outcome != MutationOutcome::Applied) continue;
    // Both children of a split inherit all pending entries.
    if (!is_key_in_pg(*context.map, pg, entry.object.key)) continue;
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
      if (locator != locators.end() && !shard.is_corrupt)
        locator->second.intact_slots.set(target.slot);
    }
    version = scan->next_version;
  }
  co_return true;
}

// Fails unless the table has the current holders of `request`, since a slot whose former holders
// were not listed would make its locators seem collected.
Task<Result<SlotTable>> read_compared_table(PgContext& context,
                                            const CompareShardSetsRequest& request) {
  ReadSlotTablesRequest read;
  read.known_versions[request.pg] = 0;
  const auto tables = co_await context.services.read_slot_tables(std::move(read));
  RECKON_CO_RETURN_IF_ERROR(tables);
  const auto table = tables->find(request.pg);
  const auto is_current = [&](const auto& entry) {
    const std::vector<Slot>& slots = table->second.slots;
    return entry.first < slots.size() && slots[entry.first].holders.front() == entry.second;
  };
  if (table != tables->end() && std::ranges::all_of(request.holders, is_current)) {
    co_return table->second;
  }
  co_return make_error(ErrorCode::Unavailable, "the slot table of pg {} has changed", request.pg);
}

}  // namespace

Task<Result<CompareShardSetsRequest::Reply>> compare_shard_sets(PgContext& context,
                                                                ShardClient& holders,
                                                                CompareShardSetsRequest request) {
  RECKON_COUNT_EVENT("pg_shard_sets_compared");
  const Result<SlotTable> table = co_await read_compared_table(context, request);
  RECKON_CO_RETURN_IF_ERROR(table);
  Store& store = context.store;
  const RangeSet claims = store.get_replica(request.pg).claims;
  ComparedLocators locators =
      co_await list_locators(context, request.pg, request.has_whole_history);
  const ReplicaState& replica = store.get_replica(request.pg);
  if (store.get_store_id() != request.store_id || replica.get_end() == 0 ||
      !replica.claims.contains(claims)) {
    co_return make_error(ErrorCode::NotFound, "node {} has no replica of pg {} in store {}",
                         context.self.node_id, request.pg, request.store_id);
  }

  TaskScope tasks;
  std::multimap<SlotIndex, Future<bool>> listings;
  CompareShardSetsRequest::Reply slots;
  for (const SlotIndex slot : std::views::keys(request.holders)) {
    slots.insert(slot);
    for (const SlotHolder& holder : table->slots[slot].holders) {
      if (holder != request.holders.at(slot) &&
          !is_store_up(*context.map, holder.node_id, holder.store_id)) {
        slots.erase(slot);
        continue;
      }
      // A drop fence would let the holder drop its set without a survey.
      const ShardTarget target{request.pg, slot, holder.store_id, /*table_version=*/0};
      listings.emplace(
          slot, start_task(tasks, mark_intact_shards(holders, holder.node_id, target, locators)));
    }
  }
  for (const auto& [slot, listing] : listings) {
    const bool is_listed = co_await listing;
    if (!is_listed) slots.erase(slot);
  }
  for (const ComparedLocator& locator : std::views::values(locators)) {
    if (locator.may_be_replaced && locator.intact_slots.none()) continue;
    std::erase_if(slots, [&](SlotIndex slot) { return !locator.intact_slots[slot]; });
  }
  co_return slots;
}

}  // namespace reckon
