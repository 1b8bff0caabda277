#include "pg/shards/shard_service.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "erasure/codec.h"
#include "map/placement.h"
#include "runtime/task_window.h"

namespace reckon {
namespace {

// A read request does not state the size of its shard. This is that of a full 8+3 record.
constexpr uint64_t kTypicalShardSize = kMaxInlineSize / 8;

}  // namespace

ShardService::ShardService(PgContext& context)
    : context_(context), shards_(context.store.get_shards()) {
  register_handler<WriteShardRequest>();
  register_handler<WritePlaceholderRequest>();
  register_handler<ReadShardRequest>();
  register_handler<ListShardsRequest>();
  register_handler<DigestShardsRequest>();
  register_handler<EraseShardsRequest>();
}

template <typename Request>
void ShardService::register_handler() {
  context_.messenger.register_handler<Request>(
      {Role::Node}, [this](Request request, auto responder) {
        tasks_.spawn(forward_result(serve_request(std::move(request)),
                                    [responder = std::move(responder)](const auto& reply) {
                                      responder.send_result(reply);
                                    }));
      });
}

Result<void> ShardService::accept_target(const ShardTarget& target) {
  const Member& self = context_.self;
  if (target.store_id != self.store_id) {
    return make_error(ErrorCode::NotFound, "storage node {} has store {}, and not store {}",
                      self.node_id, self.store_id, target.store_id);
  }
  if (context_.map->get_settings().is_pool_deleted(target.pg.pool)) {
    return make_error(ErrorCode::PoolNotFound, "the pool of pg {} is deleted", target.pg);
  }
  if (context_.map->get_feature_level() < kRelease05FeatureLevel) {
    return make_error(ErrorCode::Unavailable,
                      "storage node {} has no shards at feature level {} of epoch {}", self.node_id,
                      context_.map->get_feature_level(), context_.map->get_epoch());
  }
  uint64_t& fence = drop_fences_[target.get_set()];
  fence = std::max(fence, target.table_version);
  return {};
}

ShardService::AdmissionClass ShardService::classify_request(const WriteShardRequest& request) {
  return {&background_requests_, request.shard.data.size() + request.shard.header.metadata.size()};
}

ShardService::AdmissionClass ShardService::classify_request(const ReadShardRequest& request) {
  return {request.is_background ? &background_requests_ : &client_reads_, kTypicalShardSize};
}

tl::unexpected<Error> ShardService::make_overload_error(const AdmissionCounter& counter) const {
  RECKON_COUNT_EVENT("pg_shard_request_shed");
  return make_error(ErrorCode::Overloaded,
                    "storage node {} has {} shard requests of {} bytes in flight; retry later",
                    context_.self.node_id, counter.get_request_count(), counter.get_total_bytes());
}

Task<Result<ShardAcknowledgement>> ShardService::execute_request(WriteShardRequest request) {
  const Shard& shard = request.shard;
  const size_t size_bytes = shard.data.size();
  RECKON_CO_RETURN_IF_ERROR(
      verify_shard(shard.header.locator, shard.header.slot, shard.data.view()));
  const Result<uint64_t> content_hash =
      co_await shards_.write_shard(request.target.get_set(), std::move(request.shard));
  RECKON_CO_RETURN_IF_ERROR(content_hash);
  ++statistics_.write_count;
  statistics_.written_bytes += size_bytes;
  co_return ShardAcknowledgement{*content_hash};
}

Task<Result<ShardAcknowledgement>> ShardService::execute_request(WritePlaceholderRequest request) {
  const uint64_t content_hash =
      co_await shards_.write_placeholder(request.target.get_set(), request.id, request.key_hash);
  co_return ShardAcknowledgement{content_hash};
}

Task<Result<ReadShardRequest::Reply>> ShardService::execute_request(ReadShardRequest request) {
  const MonotonicTime start_time = context_.scheduler.get_time();
  Result<Shard> shard = co_await shards_.read_shard(request.target.get_set(), request.id);
  RECKON_CO_RETURN_IF_ERROR(shard);
  if (!request.is_background) {
    const MonotonicTime now = context_.scheduler.get_time();
    context_.recovery_throttle.record_latency(BackgroundPacer::SampleKind::Read, now - start_time,
                                              now);
  }
  if (request.is_header_only) co_return ReadShardRequest::Reply{.header = std::move(shard->header)};
  ++statistics_.read_count;
  statistics_.read_bytes += shard->data.size();
  co_return ReadShardRequest::Reply{std::move(shard->data)};
}

// The sibling's set may have the same id for another key, and then has the same data.
Task<Result<ReadShardRequest::Reply>> ShardService::read_related_sets(ReadShardRequest request) {
  const PgId requested_set = request.target.get_set();
  for (const PgId set : shards_.list_sets()) {
    if (request.is_header_only || !set.overlaps(requested_set)) continue;
    request.target.pg = set.get_replica_pg();
    Result<ReadShardRequest::Reply> reply = co_await execute_request(request);
    if (!reply) continue;
    RECKON_COUNT_EVENT("pg_shard_read_across_split");
    co_return reply;
  }
  co_return make_error(ErrorCode::Unavailable,
                       "storage node {} is at the other side of a split of shard set {}",
                       context_.self.node_id, requested_set);
}

Task<Result<ShardScan>> ShardService::execute_request(ListShardsRequest request) {
  co_return co_await shards_.scan_shards(request.target.get_set(), request.first_version,
                                         request.max_count);
}

Task<Result<ShardSetContents>> ShardService::execute_request(DigestShardsRequest request) {
  co_return co_await shards_.fetch_contents(request.target.get_set(),
                                            std::move(request.excluded_ids));
}

Task<Result<EraseShardsRequest::Reply>> ShardService::execute_request(EraseShardsRequest request) {
  // The erasures share one sync.
  TaskWindow erasures(request.ids.size());
  for (const ShardId id : request.ids) {
    co_await erasures.start_task(shards_.erase_shard(request.target.get_set(), id));
  }
  co_await erasures.wait_until_idle();
  statistics_.erasure_count += request.ids.size();
  co_return {};
}

void ShardService::split_sets() {
  for (const PgId set : shards_.list_sets()) {
    if (const PoolInfo* const pool = context_.map->find_pool(set.pool)) split_set(set, *pool);
  }
  inherit_split_values(*context_.map, drop_fences_, std::less());
}

void ShardService::split_set(PgId set, const PoolInfo& pool) {
  if (!has_split(pool, set)) return;
  RECKON_COUNT_EVENT("pg_shard_set_split");
  shards_.split_set(set, pool.pg_count);
  for (const PgId child : {set.get_lower_child(), set.get_upper_child()}) split_set(child, pool);
}

bool ShardService::drop_released_set(PgId set, const SlotTable& table) {
  if (!check_set(set)) return false;
  const auto slot = static_cast<SlotIndex>(set.get_shard_slot());
  if (!can_drop_shard_set(table, slot, context_.self.store_id, drop_fences_[set])) return false;
  RECKON_COUNT_EVENT("pg_shard_set_released");
  spdlog::debug("dropping shard set {} at table_version={}", set, table.version);
  // The drop starts now, so it precedes the work of every request that could raise the fence.
  tasks_.spawn(shards_.drop_set(set));
  return true;
}

bool ShardService::has_served_set(PgId set) const {
  const auto fence = drop_fences_.find(set);
  return fence != drop_fences_.end() && fence->second > 0;
}

void ShardService::run_maintenance() {
  // A write that was in progress during a split may have created the parent's set since.
  split_sets();
  reported_pgs_.clear();
  const std::map<PgId, uint64_t> previous_counts = std::exchange(corrupt_counts_, {});
  for (const auto& [set, contents] : shards_.list_contents()) {
    if (context_.map->get_settings().is_pool_deleted(set.pool)) {
      RECKON_COUNT_EVENT("pg_shard_set_of_deleted_pool_dropped");
      drop_fences_.erase(set);
      tasks_.spawn(shards_.drop_set(set));
    } else if (contents.corrupt_count > 0) {
      corrupt_counts_[set] = contents.corrupt_count;
      const auto previous = previous_counts.find(set);
      if (previous == previous_counts.end() || previous->second < contents.corrupt_count) {
        report_damage(set.get_replica_pg());
      }
    }
  }
}

void ShardService::report_damage(PgId pg) {
  if (!reported_pgs_.insert(pg).second) return;
  const ReplicaSet members = compute_replica_set(*context_.map, pg);
  if (members.empty()) return;
  RECKON_COUNT_EVENT("pg_shard_damage_reported");
  context_.messenger.send_notice(context_.get_destination(members.front()), ShardDamageNotice{pg});
}

}  // namespace reckon
