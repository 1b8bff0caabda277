#include "pg/chunk_collector.h"

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "pg/version_confirmation.h"
#include "protocol/key_range.h"
#include "runtime/backoff.h"

namespace reckon {
namespace {

constexpr size_t kMaxQueueLength = 32'768;
constexpr size_t kDeletionWindow = 32;

}  // namespace

ChunkCollector::ChunkCollector(PgHost& host) : host_(host), context_(host.get_context()) {
  context_.store.set_manifest_listener(
      std::bind_front(&ChunkCollector::handle_replaced_manifest, this));
  scan_task_.spawn(scan_periodically());
}

ChunkCollector::~ChunkCollector() { context_.store.set_manifest_listener(nullptr); }

void ChunkCollector::handle_replaced_manifest(PgId pg, std::string_view key) {
  if (get_key_space(key) == KeySpace::Chunk || !host_.is_primary(pg) ||
      changed_objects_.size() == kMaxQueueLength) {
    return;
  }
  changed_objects_.emplace(pg.pool, get_key_hash(key));
  if (change_task_.get_task_count() == 0) change_task_.spawn(examine_changed_objects());
}

Task<void> ChunkCollector::examine_changed_objects() {
  while (!changed_objects_.empty()) {
    for (const auto& [pool, key_hash] : std::exchange(changed_objects_, {})) {
      // The first pass starts inside a change to the store, which must finish first.
      co_await sleep_for(context_.scheduler, 0s);
      co_await examine_uploads(pool, make_internal_prefix(KeySpace::Chunk, key_hash), 0s);
    }
  }
}

Task<void> ChunkCollector::scan_periodically() {
  while (true) {
    co_await sleep_for(context_.scheduler,
                       apply_jitter(context_.scheduler, context_.options.upload_scan_interval));
    const MapPointer map = context_.map;
    for (const PoolInfo& pool : map->get_pools()) {
      for (const KeySpace space : {KeySpace::Upload, KeySpace::Chunk, KeySpace::Receipt}) {
        co_await examine_uploads(pool.id, std::string(1, static_cast<char>(space)),
                                 context_.options.upload_scan_step_delay);
      }
    }
  }
}

Task<void> ChunkCollector::examine_uploads(PoolId pool, std::string prefix, Duration step_delay) {
  std::string start_key = prefix;
  while (const auto row = co_await find_existing_key(pool, prefix, start_key)) {
    start_key = get_key_successor(row->key);
    const std::optional<UploadKeys> keys = UploadKeys::parse_key(row->key);
    const bool is_chunk = get_key_space(row->key) == KeySpace::Chunk;
    if (keys && is_chunk) start_key = get_prefix_end(keys->make_chunk_prefix());
    if ((keys || !is_chunk) && host_.is_primary(row->pg)) {
      co_await (is_chunk ? examine_chunks(row->pg, *keys, row->key)
                         : expire_marker(row->pg, row->key));
    }
    co_await sleep_for(context_.scheduler, step_delay);
  }
}

Task<void> ChunkCollector::expire_marker(PgId pg, std::string marker_key) {
  const Result<StoredObject> stored = co_await read_key(pg, marker_key);
  if (!stored) co_return;
  const Result<UploadMarker> marker = decode_stored<UploadMarker>(stored->data);
  if (!marker || marker->expiry_time >= context_.services.get_cluster_time()) co_return;
  const Sequence version = stored->info.get_version();
  const std::vector<PendingCheck> checks{{pg, {{marker_key, version}}}};
  if ((co_await confirm_checks(checks)).empty()) co_return;
  RECKON_COUNT_EVENT("pg_upload_expired");
  // The condition lets a concurrent renewal win. A deletion calls handle_replaced_manifest().
  const Condition is_unchanged{.kind = ConditionKind::HasVersion, .version = version};
  std::ignore = co_await delete_key(pg, std::move(marker_key), {is_unchanged});
}

Task<void> ChunkCollector::examine_chunks(PgId pg, UploadKeys keys, std::string chunk_key) {
  if (queued_prefixes_.contains(keys.make_chunk_prefix())) co_return;
  // The order of these reads is the proof. The chunk shows that the marker was created. Its absence
  // afterwards shows that the upload can no longer commit. Only then is the manifest conclusive.
  const Result<StoredObject> chunk = co_await read_key(pg, std::move(chunk_key));
  if (!chunk) co_return;
  const std::string object_key = make_object_key(chunk->metadata.view());
  if (!is_valid_key(object_key) || get_key_hash(object_key) != keys.key_hash) co_return;
  const Result<StoredObject> marker = co_await read_key(pg, keys.make_marker_key());
  if (!marker || marker->info.exists()) co_return;
  const Result<StoredObject> object = co_await read_key(pg, object_key);
  if (!object) co_return;

  ClosedUpload upload{pg, keys, {object_key, 0, keys.upload_id}};
  if (object->info.kind == ObjectKind::Manifest) {
    const Result<Manifest> manifest = decode_stored<Manifest>(object->data);
    // A manifest in a newer format may reference anything.
    if (!manifest) co_return;
    if (manifest->upload_id == keys.upload_id) {
      upload.manifest.version = object->info.get_version();
      for (const Extent& extent : manifest->extents) upload.referenced_extents.insert(extent.id);
    }
  }
  if (!co_await find_unreferenced_key(upload, {}) || deletion_queue_.size() == kMaxQueueLength) {
    co_return;
  }
  if (upload.referenced_extents.empty()) queued_prefixes_.insert(keys.make_chunk_prefix());
  upload.deletion_time = context_.scheduler.get_time() + context_.options.chunk_grace_period;
  deletion_queue_.push_back(std::move(upload));
  if (deletion_task_.get_task_count() == 0) deletion_task_.spawn(delete_queued_uploads());
}

Task<void> ChunkCollector::delete_queued_uploads() {
  while (!deletion_queue_.empty()) {
    const Duration delay = deletion_queue_.front().deletion_time - context_.scheduler.get_time();
    co_await sleep_for(context_.scheduler, std::max<Duration>(delay, 0s));
    std::vector<PendingCheck> checks;
    for (const ClosedUpload& upload : deletion_queue_) {
      if (checks.size() == kMaxVersionCheckCount ||
          upload.deletion_time > context_.scheduler.get_time()) {
        break;
      }
      checks.push_back({upload.pg, {{upload.keys.make_marker_key(), 0}, upload.manifest}});
    }
    const std::set<size_t> confirmed_indexes = co_await confirm_checks(checks);
    for (size_t index = 0; index < checks.size(); ++index, deletion_queue_.pop_front()) {
      const ClosedUpload& upload = deletion_queue_.front();
      if (confirmed_indexes.contains(index)) co_await delete_unreferenced_keys(upload);
      queued_prefixes_.erase(upload.keys.make_chunk_prefix());
    }
  }
}

Task<std::set<size_t>> ChunkCollector::confirm_checks(const std::vector<PendingCheck>& pending) {
  std::vector<Future<Result<PgView>>> barriers(pending.size());
  for (size_t index = 0; index < pending.size(); ++index) {
    host_.pass_read_barrier(pending[index].pg, pending[index].versions.front().key,
                            make_deferred_callback(context_.scheduler, barriers[index]));
  }
  std::vector<VersionCheck> checks;
  checks.reserve(pending.size());
  for (size_t index = 0; index < pending.size(); ++index) {
    // The default view has no member to confirm it.
    checks.push_back({(co_await barriers[index]).value_or(PgView()), pending[index].versions});
  }
  const std::vector<size_t> counts = co_await count_confirmations(context_, checks);
  std::set<size_t> confirmed_indexes;
  for (size_t index = 0; index < checks.size(); ++index) {
    if (counts[index] > 0 && counts[index] == checks[index].view.record.writable.members.size()) {
      confirmed_indexes.insert(index);
    } else {
      RECKON_COUNT_EVENT("pg_collection_postponed");
    }
  }
  co_return confirmed_indexes;
}

Task<void> ChunkCollector::delete_unreferenced_keys(ClosedUpload upload) {
  std::deque<Future<Result<MutationResult>>> deletions;
  std::string start_key;
  while (auto key = co_await find_unreferenced_key(upload, start_key)) {
    RECKON_COUNT_EVENT("pg_chunk_collected");
    start_key = get_key_successor(*key);
    deletions.push_back(delete_key(upload.pg, std::move(*key), {}));
    if (deletions.size() < kDeletionWindow) continue;
    if (!co_await deletions.front()) co_return;
    deletions.pop_front();
  }
  if (!deletions.empty()) std::ignore = co_await deletions.back();
}

Task<std::optional<std::string>> ChunkCollector::find_unreferenced_key(const ClosedUpload& upload,
                                                                       std::string start_key) {
  const std::string prefix = upload.keys.make_chunk_prefix();
  while (auto row =
             co_await find_existing_key(upload.pg.pool, prefix, std::max(start_key, prefix))) {
    const ExtentId extent_id = get_extent_id(row->key);
    if (extent_id == kPartListExtentId || !upload.referenced_extents.contains(extent_id)) {
      co_return std::move(row->key);
    }
    start_key = get_prefix_end(upload.keys.make_extent_prefix(extent_id));
    co_await sleep_for(context_.scheduler, 0s);
  }
  co_return std::nullopt;
}

Task<std::optional<IndexedObject>> ChunkCollector::find_existing_key(PoolId pool,
                                                                     std::string prefix,
                                                                     std::string start_key) {
  while (true) {
    KeyScan scan = co_await context_.store.scan_keys({pool, {prefix, start_key}, 1});
    if (!scan.objects.empty()) co_return std::move(scan.objects.front());
    if (!scan.next_key) co_return std::nullopt;
    start_key = std::move(*scan.next_key);
    co_await sleep_for(context_.scheduler, 0s);
  }
}

Future<Result<StoredObject>> ChunkCollector::read_key(PgId pg, std::string key) {
  Future<Result<StoredObject>> object;
  host_.read_object(pg, std::move(key), {.length = 0},
                    make_deferred_callback(context_.scheduler, object));
  return object;
}

Future<Result<MutationResult>> ChunkCollector::delete_key(PgId pg, std::string key,
                                                          std::vector<Condition> conditions) {
  Future<Result<MutationResult>> result;
  host_.mutate_object(pg, {context_.make_request_id(), {std::move(key)}, std::move(conditions)},
                      make_deferred_callback(context_.scheduler, result));
  return result;
}

}  // namespace reckon
