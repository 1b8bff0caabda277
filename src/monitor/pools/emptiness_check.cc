#include "monitor/pools/emptiness_check.h"

#include "monitor/node_caller.h"
#include "protocol/list_messages.h"
#include "runtime/backoff.h"

namespace reckon {
namespace {

// For the index of each pg that may have objects, the key below which it has none.
using Cursors = std::map<uint32_t, std::string>;
using ListFuture = Future<Result<ListResult>>;

std::vector<ListFuture> send_requests(const MonitorContext& context, TaskScope& scope, PoolId pool,
                                      const Cursors& cursors) {
  const ClusterMap& map = *context.state.get_map();
  std::map<std::pair<NodeId, std::string>, std::vector<uint32_t>> groups;
  for (const auto& [pg_index, start_key] : cursors) {
    const PgRecord& record = *context.state.get_pg_records().find_record({pool, pg_index});
    const std::vector<Member>& members = record.get_latest_activation().members;
    if (members.empty() || !map.get_liveness(members.front().node_id).is_up) continue;
    groups[{members.front().node_id, start_key}].push_back(pg_index);
  }
  std::vector<ListFuture> replies;
  for (auto& [group, pg_indexes] : groups) {
    const NodeInfo& node = *map.find_node(group.first);
    const FindObjectRequest request{{.header = {map.get_stamp()},
                                     .pool = pool,
                                     .pg_indexes = std::move(pg_indexes),
                                     .range = {make_object_key(""), group.second},
                                     .max_entry_count = 1}};
    replies.push_back(start_task(scope, call_node(context, {node.id, node.address}, request,
                                                  {context.options.pool_check_timeout / 2})));
  }
  return replies;
}

}  // namespace

Task<Result<void>> check_pool_empty(const MonitorContext& context, PoolInfo pool) {
  Cursors cursors;
  for (uint32_t index = 0; index < pool.pg_count; ++index) cursors[index] = make_object_key("");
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
    TaskScope scope;
    for (const ListFuture& future : send_requests(context, scope, pool.id, cursors)) {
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

}  // namespace reckon
