#include "node/hot_object_referrer.h"

#include <algorithm>

#include "common/event_counter.h"
#include "map/feature_level.h"

namespace reckon {
namespace {

// Each cache node costs the members one transfer of the object.
constexpr uint32_t kMaxCacheNodeCount = 64;

}  // namespace

HotObjectReferrer::HotObjectReferrer(const HotObjectOptions& options, Messenger& messenger,
                                     PgHost* const& pg_host)
    : max_object_size_bytes_(options.cache_bytes / 4), detector_(options), pg_host_(pg_host) {
  messenger.register_handler<CacheFillRequest>(
      {Role::Node}, std::bind_front(&HotObjectReferrer::handle_fill, this));
}

HotObjectReferrer::Read HotObjectReferrer::describe_read(const ReadRequest& request,
                                                         uint64_t key_hash) {
  Read read{key_hash, request.header.client_id, {.length = 0}, request.accepts_cache_nodes};
  if (request.cached_version || get_key_space(request.key) != KeySpace::Object) return read;
  // The range of a stream's first request is cut to the size of an inline object.
  const uint64_t length = request.range.length < kMaxInlineSize ? request.range.length : UINT64_MAX;
  read.range = request.content_range.value_or(ByteRange{request.range.offset, length});
  return read;
}

void HotObjectReferrer::mark_hot_object(PgId pg, const Read& read, ReadResult& result) {
  const uint64_t size_bytes = read.range.get_clamped_length(result.info.size_bytes);
  if (size_bytes == 0) return;
  const PgContext& context = pg_host_->get_context();
  const uint32_t busy_node_count =
      detector_.record_read(read.key_hash + result.info.sequence, read.client_id, size_bytes,
                            context.scheduler.get_time());
  result.is_hot = busy_node_count > 0;
  const PoolInfo* const pool = result.is_hot ? context.map->find_pool(pg.pool) : nullptr;
  if (pool == nullptr || !read.accepts_cache_nodes ||
      result.info.size_bytes > max_object_size_bytes_ ||
      context.map->get_feature_level() < kRelease05FeatureLevel) {
    return;
  }
  const auto node_count = static_cast<uint32_t>(context.map->get_nodes().size());
  if (node_count <= pool->replica_count) return;
  RECKON_COUNT_EVENT("node_reader_referred_to_cache_nodes");
  result.cache_node_count = std::min(
      {std::max(busy_node_count, 2 * pool->replica_count), node_count, kMaxCacheNodeCount});
  if (result.info.kind == ObjectKind::Inline) result.data = {};
}

void HotObjectReferrer::handle_fill(CacheFillRequest request, Responder<ReadResult> responder) {
  const PoolInfo* const pool =
      pg_host_ == nullptr ? nullptr : pg_host_->get_context().map->find_pool(request.pool);
  if (pool == nullptr) {
    return responder.send_result(
        make_error(ErrorCode::Unavailable, "this node has no pool with id {}", request.pool));
  }
  const PgId pg = get_pg(*pool, get_key_hash(request.key));
  pg_host_->read_object_for_reply(
      pg, std::move(request.key), {},
      [responder = std::move(responder)](Result<StoredObject> object) {
        if (!object) return responder.send_result(forward_error(object));
        responder.send_reply(
            {std::move(object->info), std::move(object->metadata), std::move(object->data)});
      });
}

}  // namespace reckon
