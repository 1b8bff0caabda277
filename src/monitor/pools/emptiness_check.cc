#include "monitor/pools/emptiness_check.h"

#include "map/placement.h"
#include "monitor/node_caller.h"
#include "protocol/list_messages.h"
#include "runtime/backoff.h"

namespace reckon {
namespace {

// For the index of each pg that may have objects, the key below which it has none.
using Cursors = std::map<uint32_t, std::string>;
using ListFuture = Future<Result<ListResult>>;

std::vector<ListFuture> send_requests(const MonitorContext& context, TaskScope& scope, PoolId pool,
                                      size_t member_index, const Cursors& cursors) {
  const ClusterMap& map = *context.state.get_map();
  std::map<std::pair<NodeId, std::string>, std::vector<uint32_t>> groups;
  for (const auto& [pg_index, start_key] : cursors) {
    const PgRecord& record = *context.state.get_pg_records().find_record({pool, pg_index});
    // If the pg becomes read-only during the check, no member may answer for an absent one.
    const std::vector<Member>& members = record.writable.members.empty()
                                             ? record.get_latest_activation().members
                                             : record.writable.members;
    if (members.empty()) continue;
    // A pg that was never writable has fewer members than the pool has replicas.
    NodeId node_id = members[std::min(member_index, members.size() - 1)].node_id;
    // The request ends the delay of a pg that has yet to peer.
    const ReplicaSet replica_set = compute_replica_set(map, {pool, pg_index});
    if (member_index == 0 && !record.read_only && !replica_set.empty()) node_id = replica_set[0];
    if (map.get_liveness(node_id).is_up) groups[{node_id, start_key}].push_back(pg_index);
  }
  std::vector<ListFuture> replies;
  for (auto& [group, pg_indexes] : groups) {
    const NodeInfo& node = *map.find_node(group.first);
    const FindObjectRequest request{{.header = {map.get_stamp()},
                                     .pool = pool,
                                     .pg_indexes = std::move(pg_indexes),
                                     .range = {make_object_key(""), group.second},
                                     .max_entry_count = 1}};
    const Destination destination{node.id, node.address};
    const CallOptions options{context.options.pool_check_timeout / 2};
    replies.push_back(start_task(
        scope, member_index > 0
                   ? call_node(context, destination, ConfirmEmptyRequest{request.listing}, options)
                   : call_node(context, destination, request, options)));
  }
  return replies;
}

// Gives the cursor of each pg that has split to its descendants.
void split_cursors(Cursors& cursors, const ClusterMap& map, PoolId pool) {
  for (const auto& [pg_index, start_key] : std::exchange(cursors, {})) {
    for (const PgId pg : list_current_pgs(map, {pool, pg_index})) cursors[pg.index] = start_key;
  }
}

// Asks the member with `member_index` of each pg.
Task<Result<void>> check_members(const MonitorContext& context, PoolInfo pool,
                                 size_t member_index) {
  Cursors cursors;
  for (const PgId pg : list_pg_ids(pool)) cursors[pg.index] = make_object_key("");
  MonotonicTime progress_time = context.scheduler.get_time();
  for (Backoff backoff(2ms, 100ms);;) {
    const PoolInfo* const current_pool = context.state.get_map()->find_pool(pool.id);
    if (current_pool == nullptr || current_pool->phase != pool.phase ||
        context.scheduler.get_time() - progress_time >= context.options.pool_check_timeout) {
      co_return make_error(
          ErrorCode::Unavailable,
          "pool {:?} was not deleted: {} of its pgs, such as pg {}, did not report "
          "whether they have objects; see `reckon status`",
          pool.name, cursors.size(), PgId{pool.id, cursors.begin()->first});
    }
    split_cursors(cursors, *context.state.get_map(), pool.id);
    TaskScope scope;
    for (const ListFuture& future : send_requests(context, scope, pool.id, member_index, cursors)) {
      const Result<ListResult> reply = co_await future;
      if (!reply) continue;
      if (!reply->batch.entries.empty()) {
        co_return make_error(ErrorCode::Unsafe,
                             "pool {:?} has objects; --delete-objects deletes them permanently",
                             pool.name);
      }
      for (const uint32_t pg_index : reply->pg_indexes) {
        if (cursors.erase(pg_index) > 0 && reply->batch.next_key) {
          cursors[pg_index] = *reply->batch.next_key;
        }
        progress_time = context.scheduler.get_time();
        backoff.reset();
      }
    }
    if (cursors.empty()) co_return {};
    co_await sleep_for(context.scheduler, backoff.get_next_delay(context.scheduler));
  }
}

}  // namespace

Task<Result<void>> check_pool_empty(const MonitorContext& context, PoolInfo pool) {
  // The primaries answer first, because only they know that no write can still commit.
  const size_t member_count = pool.phase == PoolPhase::Frozen ? get_max_replica_count(pool) : 1;
  for (size_t member_index = 0; member_index < member_count; ++member_index) {
    RECKON_CO_RETURN_IF_ERROR(co_await check_members(context, pool, member_index));
  }
  co_return {};
}

}  // namespace reckon
