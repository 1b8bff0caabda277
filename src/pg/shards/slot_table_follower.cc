#include "pg/shards/slot_table_follower.h"

#include <ranges>

#include "common/event_counter.h"
#include "map/placement.h"
#include "protocol/shard_repair_messages.h"

namespace reckon {
namespace {

// The leader announces changes, so a poll finds only a set that a late write has created again, or
// a change from while this node was no member.
constexpr int kMaintenanceCountPerPoll = 60;
constexpr Duration kTableReadPause = 20ms;
constexpr size_t kMaxSurveyedSetCount = 512;

}  // namespace

SlotTableFollower::SlotTableFollower(PgContext& context, const PgTable& pgs, ShardService& service)
    : context_(context),
      pgs_(pgs),
      service_(service),
      survey_backoff_(context.options.maintenance_interval,
                      kMaintenanceCountPerPoll * context.options.maintenance_interval) {
  context_.messenger.register_handler<NotifySlotChangesRequest>(
      {Role::Monitor}, [this](const NotifySlotChangesRequest& request, const auto& responder) {
        handle_notification(request);
        responder.send_reply({});
      });
  context_.messenger.register_handler<FetchSlotTableRequest>(
      {Role::Node}, [this](FetchSlotTableRequest request, const auto& responder) {
        const SlotTablePointer table = context_.slot_tables.find_table(request.pg);
        responder.send_reply({table ? std::optional(*table) : std::nullopt});
      });
}

Task<bool> SlotTableFollower::seek_later_table(PgId pg, uint64_t version) {
  const Future<bool> has_leader_answered;
  const auto finish = has_leader_answered.get_callback();
  // After a failure at the leader, another member may still answer.
  stale_pgs_[pg].emplace_back([finish](bool has_answered) {
    if (has_answered) finish(true);
  });
  reader_.request_run();
  Timer timer(context_.scheduler);
  timer.start(context_.options.peering_timeout, std::bind_front(finish, false));
  TaskScope calls;
  if (Pg* const replica = pgs_.find_pg(pg)) {
    for (const Member& member : replica->get_membership().get_members()) {
      if (member == context_.self) continue;
      calls.spawn(ask_member(member.node_id, pg, version, finish));
    }
  }
  const bool has_answered = co_await has_leader_answered;
  const SlotTablePointer table = context_.slot_tables.find_table(pg);
  co_return has_answered&& table && table->version == version;
}

Task<void> SlotTableFollower::ask_member(NodeId node_id, PgId pg, uint64_t version,
                                         Callback<bool> on_found) {
  const Result<FetchSlotTableRequest::Reply> reply = co_await context_.call_peer(
      node_id, FetchSlotTableRequest{pg}, {context_.options.peer_timeout});
  if (!reply || !reply->table || reply->table->version <= version) co_return;
  RECKON_COUNT_EVENT("pg_slot_table_from_member");
  context_.slot_tables.record_table(pg, *reply->table);
  on_found(false);
}

void SlotTableFollower::run_maintenance() {
  if (const MonotonicTime time = context_.scheduler.get_time(); time >= next_poll_time_) {
    next_poll_time_ =
        time + apply_jitter(context_.scheduler,
                            kMaintenanceCountPerPoll * context_.options.maintenance_interval);
    context_.slot_tables.erase_tables([&](PgId pg) { return !is_member(pg); });
    mark_all_stale();
  }
  if (!stale_pgs_.empty()) reader_.request_run();
}

bool SlotTableFollower::is_member(PgId pg) const {
  const Pg* const replica = pgs_.find_pg(pg);
  return replica != nullptr && replica->is_member();
}

void SlotTableFollower::handle_notification(const NotifySlotChangesRequest& request) {
  if (request.may_omit_changes) mark_all_stale();
  for (const auto& [pg, version] : request.versions) mark_stale(pg);
  reader_.request_run();
}

void SlotTableFollower::mark_all_stale() {
  for (const PoolInfo& pool : context_.map->get_pools()) {
    if (!pool.coding) continue;
    for (const PgId pg : pgs_.list_pool_pgs(pool.id)) {
      if (is_member(pg)) mark_stale(pg);
    }
  }
  const std::vector<PgId> sets = context_.store.get_shards().list_sets();
  for (const PgId set : sets) mark_stale(set.get_replica_pg());
  std::erase_if(examined_versions_,
                [&](const auto& entry) { return !std::ranges::binary_search(sets, entry.first); });
}

Task<void> SlotTableFollower::read_stale_tables() {
  while (!stale_pgs_.empty()) {
    Waiters batch;
    while (!stale_pgs_.empty() && batch.size() < ReadSlotTablesRequest::kMaxPgCount) {
      batch.insert(stale_pgs_.extract(stale_pgs_.begin()));
    }
    const bool has_answered = co_await read_tables(batch);
    for (auto& [pg, waiters] : batch) {
      if (!has_answered) mark_stale(pg);
      for (Callback<bool>& on_done : waiters) on_done(has_answered);
    }
    co_await sleep_for(context_.scheduler,
                       has_answered ? kTableReadPause : context_.options.maintenance_interval);
  }
}

Task<bool> SlotTableFollower::read_tables(const Waiters& batch) {
  ReadSlotTablesRequest request;
  for (const auto& [pg, waiters] : batch) {
    const SlotTablePointer table = context_.slot_tables.find_table(pg);
    request.known_versions[pg] = table ? table->version : is_member(pg) ? 0 : UINT64_MAX;
  }
  std::vector<PgId> sets = context_.store.get_shards().list_sets();
  std::erase_if(sets, [&](PgId set) { return !batch.contains(set.get_replica_pg()); });
  for (const PgId set : sets) {
    uint64_t& version = request.known_versions.at(set.get_replica_pg());
    version = std::min(version, examined_versions_[set]);
  }
  // This node has no use for these tables.
  std::erase_if(request.known_versions,
                [](const auto& entry) { return entry.second == UINT64_MAX; });
  if (request.known_versions.empty()) co_return true;

  const auto tables = co_await context_.services.read_slot_tables(std::move(request));
  if (!tables) co_return false;
  for (const auto& [pg, table] : *tables) {
    if (is_member(pg) || context_.slot_tables.find_table(pg)) {
      context_.slot_tables.record_table(pg, table);
    }
  }
  for (const PgId set : sets) {
    const auto table = tables->find(set.get_replica_pg());
    if (table != tables->end()) examine_set(set, table->second);
  }
  co_return true;
}

// A process that has served a set has seen the table that preceded its release. Any other may be
// reading an outdated table, or the successor may have failed since, so it asks the primary too.
void SlotTableFollower::examine_set(PgId set, const SlotTable& table) {
  const auto slot = static_cast<SlotIndex>(set.get_shard_slot());
  if (service_.has_served_set(set) ||
      !can_drop_shard_set(table, slot, context_.self.store_id, /*request_version=*/0)) {
    examined_versions_[set] = service_.drop_released_set(set, table) ? 0 : table.version;
    return;
  }
  examined_versions_[set] = 0;
  unserved_sets_[set] = table;
  surveyor_.request_run();
}

Task<void> SlotTableFollower::drop_unserved_sets() {
  bool has_dropped_all = true;
  while (!unserved_sets_.empty()) {
    std::map<NodeId, std::map<PgId, SlotTable>> sets_by_primary;
    for (size_t count = 0; count < kMaxSurveyedSetCount && !unserved_sets_.empty(); ++count) {
      auto set = unserved_sets_.extract(unserved_sets_.begin());
      const PgId pg = set.key().get_replica_pg();
      if (context_.map->find_pool(pg.pool) == nullptr) continue;
      const ReplicaSet members = compute_replica_set(*context_.map, pg);
      if (!members.empty()) sets_by_primary[members.front()].insert(std::move(set));
    }
    TaskScope tasks;
    std::vector<Future<bool>> results;
    results.reserve(sets_by_primary.size());
    for (auto& [primary, sets] : sets_by_primary) {
      results.push_back(start_task(tasks, drop_surveyed_sets(primary, std::move(sets))));
    }
    for (const Future<bool>& result : results) {
      const bool has_dropped = co_await result;
      has_dropped_all &= has_dropped;
    }
  }
  if (has_dropped_all) co_return survey_backoff_.reset();
  next_poll_time_ =
      std::min(next_poll_time_,
               context_.scheduler.get_time() + survey_backoff_.get_next_delay(context_.scheduler));
}

Task<bool> SlotTableFollower::drop_surveyed_sets(NodeId primary, std::map<PgId, SlotTable> sets) {
  SurveySlotsRequest request;
  for (const PgId set : std::views::keys(sets)) request.pgs.push_back(set.get_replica_pg());
  const Result<SurveySlotsRequest::Reply> surveys = co_await context_.messenger.call(
      context_.get_destination(primary), request, {context_.options.peering_timeout});
  if (!surveys) co_return false;
  bool has_dropped_all = true;
  for (const auto& [set, table] : sets) {
    const auto survey = surveys->find(set.get_replica_pg());
    const bool is_intact = survey != surveys->end() &&
                           survey->second.table_version == table.version &&
                           survey->second.intact_slots.contains(set.get_shard_slot());
    if (!is_intact) {
      const StrayShardSetNotice notice{set.get_replica_pg(),
                                       static_cast<SlotIndex>(set.get_shard_slot()),
                                       {context_.self.node_id, context_.self.store_id}};
      context_.messenger.send_notice(context_.get_destination(primary), notice);
    }
    has_dropped_all &= is_intact && service_.drop_released_set(set, table);
  }
  co_return has_dropped_all;
}

}  // namespace reckon
