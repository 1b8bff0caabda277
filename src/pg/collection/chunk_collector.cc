#include "pg/collection/chunk_collector.h"

#include <absl/strings/numbers.h>

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "map/pg_layout.h"
#include "pg/collection/chunk_balance.h"
#include "pg/context/version_age.h"
#include "pg/holders/holder_client.h"
#include "pg/holders/version_confirmation.h"
#include "pg/scrub/superseded_markers.h"
#include "protocol/key_range.h"
#include "runtime/backoff.h"

namespace reckon {
namespace {

// Chunks that a reader retains are queued again, which must take time even without a grace period.
constexpr Duration kMinLeaseCheckInterval = 100ms;
// More uploads than one node can write and delete in a grace period.
constexpr size_t kMaxQueueLength = 131'072;
// A put needs at least three consecutive commits, and a pg commits 8 chunks at a time. A deletion
// needs one commit for each page of keys, so with these limits it outpaces the writers.
constexpr size_t kPageKeyCount = 32;
constexpr size_t kMaxDeletionCount = 256;
constexpr size_t kMaxExaminedObjectCount = 64;
constexpr size_t kMaxExaminedUploadsPerObject = 16;
// The batches that start during one `transfer_timeout`, so a silent member delays no later batch.
constexpr size_t kMaxBatchCount = 64;
constexpr int kBatchesPerGracePeriod = 128;

// `row` is that of a marker or receipt, and `stored` the result of reading it.
bool has_expired(PgContext& context, const IndexedObject& row, const Result<StoredObject>& stored) {
  const bool is_receipt = get_key_space(row.key) == KeySpace::Receipt;
  const bool is_stream = !is_receipt && row.info.tag != kMultipartTag;
  Duration lifetime = is_stream ? kStreamUploadLifetime : kMultipartUploadLifetime;
  if (stored) {
    const Result<UploadMarker> marker = decode_stored<UploadMarker>(stored->data);
    if (!marker) return false;
    if (marker->lifetime != 0s) {
      lifetime = marker->lifetime;
    } else if (marker->expiry_time >= context.services.get_cluster_time()) {
      return false;
    }
  } else if (stored.error().code != ErrorCode::Corrupt) {
    return false;
  } else if (!is_stream) {
    // Only a stream can commit without reading it, and it would fail every listing of uploads.
    return true;
  }
  // A marker needs no margin, because only half of its lifetime is promised.
  if (is_receipt) lifetime = add_drift_margin(lifetime);
  const VersionAge age = measure_version_age(context, row.pg, row.info);
  return age.is_proven && age.cluster_age > lifetime;
}

}  // namespace

std::string ChunkCollector::ClosedUpload::make_prefix() const {
  if (abandoned_extent) return keys.make_extent_prefix(*abandoned_extent);
  if (!replaced_extent) return keys.make_chunk_prefix();
  return keys.make_extent_prefix({get_chunk_index(replaced_extent->commit_record.key)});
}

ChunkCollector::ChunkCollector(PgHost& host)
    : host_(host),
      context_(host.get_context()),
      batch_interval_(context_.options.chunk_grace_period / kBatchesPerGracePeriod),
      deletions_(kMaxDeletionCount),
      batches_(kMaxBatchCount) {
  context_.store.set_manifest_listener(
      std::bind_front(&ChunkCollector::handle_replaced_manifest, this));
  context_.messenger.register_handler<CollectKeyRequest>(
      {Role::Node}, [this](CollectKeyRequest request, const auto& responder) {
        execute_deletion(std::move(request), [responder](const Result<MutationResult>& result) {
          responder.send_result(result);
        });
      });
  scan_tasks_.spawn(scan_chunks_periodically());
  scan_tasks_.spawn(scan_markers_periodically(KeySpace::Upload));
  scan_tasks_.spawn(scan_markers_periodically(KeySpace::Receipt));
}

ChunkCollector::~ChunkCollector() { context_.store.set_manifest_listener(nullptr); }

void ChunkCollector::handle_replaced_manifest(PgId pg, std::string_view key) {
  if (!is_chunk_collector(host_, pg)) return;
  // Every part replaces the marker, so examining the parts then would take quadratic time.
  add_candidate(pg.pool, get_key_hash(key), get_key_space(key) == KeySpace::Chunk);
}

void ChunkCollector::add_candidate(PoolId pool, uint64_t key_hash, bool examines_parts) {
  if (candidates_.size() == kMaxQueueLength) return;
  candidates_[{pool, key_hash}] |= examines_parts;
  if (examination_task_.get_task_count() == 0) examination_task_.spawn(examine_candidates());
}

Task<void> ChunkCollector::scan_chunks_periodically() {
  Scheduler& scheduler = context_.scheduler;
  uint64_t activation_count = 0;
  while (true) {
    const MonotonicTime scan_time =
        scheduler.get_time() + apply_jitter(scheduler, context_.options.upload_scan_interval);
    // The work that was queued before an activation may have failed, or been lost with its process.
    do {
      co_await sleep_for(scheduler, context_.options.maintenance_interval);
    } while (scheduler.get_time() < scan_time &&
             activation_count == host_.count_primary_activations());
    activation_count = host_.count_primary_activations();

    // Each scan opens a cursor, and a node of a large cluster has no pg of most pools.
    for (const PoolId pool : host_.list_pools()) {
      const std::vector<uint64_t> key_hashes = co_await find_unbalanced_objects(host_, pool);
      for (const uint64_t key_hash : key_hashes) {
        while (candidates_.size() >= kMaxQueueLength / 2) {
          co_await sleep_for(scheduler, context_.options.upload_scan_step_delay);
        }
        add_candidate(pool, key_hash, /*examines_parts=*/true);
      }
    }
  }
}

Task<void> ChunkCollector::scan_markers_periodically(KeySpace space) {
  while (true) {
    co_await sleep_for(context_.scheduler,
                       apply_jitter(context_.scheduler, context_.options.upload_scan_interval));
    for (const PoolId pool : host_.list_pools()) co_await scan_markers(pool, space);
  }
}

Task<void> ChunkCollector::scan_markers(PoolId pool, KeySpace space) {
  KeyRange range{.prefix = std::string(1, static_cast<char>(space))};
  while (true) {
    const std::vector<IndexedObject> rows = co_await list_next_rows(pool, range);
    if (rows.empty()) co_return;
    for (const IndexedObject& row : rows) {
      if (!is_chunk_collector(host_, row.pg)) continue;
      const Result<StoredObject> stored = co_await read_key(row.pg, row.key);
      bool is_superseded = false;
      if (stored) is_superseded = co_await find_superseding_sequence(context_, row.pg, *stored) > 0;
      // Only unexpired markers pace the scan, so the pause does not limit the rate of deletions.
      if (is_superseded || has_expired(context_, row, stored)) {
        co_await deletions_.start_task(expire_marker(row.pg, row.key, row.info.get_version()));
      } else {
        co_await sleep_for(context_.scheduler, context_.options.upload_scan_step_delay);
      }
    }
  }
}

Task<void> ChunkCollector::expire_marker(PgId pg, std::string marker_key, ObjectVersion version) {
  const std::vector<PendingCheck> checks{{pg, {{marker_key, version}}}};
  if ((co_await confirm_deletions(checks)).empty()) co_return;
  RECKON_COUNT_EVENT("pg_upload_expired");
  // The condition lets a concurrent renewal win.
  const Condition is_unchanged{.kind = ConditionKind::HasVersion, .version = version};
  std::ignore = co_await delete_key(pg, marker_key, {is_unchanged});
  // The marker may be that of a part's writer.
  if (get_key_space(marker_key) == KeySpace::Upload) {
    add_candidate(pg.pool, get_key_hash(marker_key), /*examines_parts=*/true);
  }
}

Task<void> ChunkCollector::examine_candidates() {
  TaskWindow examinations(kMaxExaminedObjectCount);
  while (!candidates_.empty()) {
    // An object that is replaced repeatedly during this pause is examined once.
    co_await sleep_for(context_.scheduler, batch_interval_);
    for (const auto& [id, examines_parts] : std::exchange(candidates_, {})) {
      co_await examinations.start_task(examine_object(id.first, id.second, examines_parts));
    }
    co_await examinations.wait_until_idle();
  }
}

Task<void> ChunkCollector::examine_object(PoolId pool, uint64_t key_hash, bool examines_parts) {
  TaskWindow examinations(kMaxExaminedUploadsPerObject);
  KeyRange range{.prefix = make_internal_prefix(KeySpace::Chunk, key_hash)};
  std::string next_upload_key;
  while (true) {
    const std::vector<IndexedObject> rows = co_await list_next_rows(pool, range);
    if (rows.empty()) break;
    for (const IndexedObject& row : rows) {
      const std::optional<UploadKeys> keys = UploadKeys::parse_key(row.key);
      if (!keys || row.key < next_upload_key) continue;
      next_upload_key = get_prefix_end(keys->make_chunk_prefix());
      if (queued_prefixes_.contains(keys->make_chunk_prefix())) continue;
      co_await examinations.start_task(examine_upload(row.pg, *keys, examines_parts));
    }
    range.start_key = std::max(range.start_key, next_upload_key);
  }
  co_await examinations.wait_until_idle();
}

Task<std::string> ChunkCollector::find_object_key(PgId pg, UploadKeys keys) {
  KeyRange range{.prefix = keys.make_chunk_prefix()};
  bool has_corrupt_chunk = false;
  while (true) {
    const std::vector<IndexedObject> rows = co_await list_next_rows(pg.pool, range);
    if (rows.empty()) break;
    for (const IndexedObject& row : rows) {
      const Result<StoredObject> chunk = co_await read_key(pg, row.key);
      if (chunk) co_return make_object_key(chunk->metadata.view());
      if (chunk.error().code != ErrorCode::Corrupt) co_return "";
      has_corrupt_chunk = true;
    }
  }
  // The index shows every manifest of this upload only once the marker is gone.
  const Result<StoredObject> marker = co_await read_key(pg, keys.make_marker_key());
  if (!has_corrupt_chunk || !marker || marker->info.exists()) co_return "";
  const ReplicaState& state = context_.store.get_replica(pg);
  if (state.claims.get_prefix_end() < state.committed) co_return "";
  const std::vector<std::string> object_keys =
      co_await list_manifest_keys(host_, pg.pool, keys.key_hash);
  if (object_keys.size() > 1) co_return "";
  co_return object_keys.empty() ? keys.make_marker_key() : object_keys.front();
}

Task<void> ChunkCollector::examine_upload(PgId pg, UploadKeys keys, bool examines_parts) {
  // The order of these reads is the proof. The chunk shows that the marker was created. Its absence
  // afterwards shows that the upload can no longer commit. Only then is the manifest conclusive.
  const std::string object_key = co_await find_object_key(pg, keys);
  if (!is_valid_key(object_key) || get_key_hash(object_key) != keys.key_hash) co_return;
  const Result<StoredObject> marker = co_await read_key(pg, keys.make_marker_key());
  if (!marker) co_return;
  ClosedUpload upload{pg, keys, {object_key, {}, keys.upload_id}};
  if (marker->info.exists()) {
    if (!examines_parts) co_return;
    co_await examine_parts(upload);
    co_return co_await queue_abandoned_extents(std::move(upload));
  }
  const Result<StoredObject> object = co_await read_key(pg, object_key);
  if (!object) co_return;

  if (object->info.kind == ObjectKind::Manifest) {
    const Result<Manifest> manifest = decode_stored<Manifest>(object->data);
    // A manifest in a newer format may reference anything.
    if (!manifest) co_return;
    if (manifest->upload_id == keys.upload_id) {
      upload.manifest.version = object->info.get_version();
      for (const Extent& extent : manifest->extents) upload.referenced_extents.insert(extent.id);
    }
  }
  KeyRange range{.prefix = keys.make_chunk_prefix()};
  if ((co_await list_unreferenced_keys(upload, range)).empty()) co_return;
  co_await queue_deletion(std::move(upload));
}

Task<void> ChunkCollector::examine_parts(ClosedUpload upload) {
  KeyRange range{.prefix = upload.keys.make_extent_prefix(kCommitListExtentId)};
  while (true) {
    const std::vector<IndexedObject> rows = co_await list_next_rows(upload.pg.pool, range);
    if (rows.empty()) co_return;
    for (const IndexedObject& row : rows) {
      uint32_t part_number = 0;
      if (!absl::SimpleAtoi(row.info.tag, &part_number)) continue;
      const std::string part_key = upload.keys.make_part_key(part_number);
      co_await context_.prefetch_object(upload.pg, part_key);
      const ObjectVersion part = context_.store.find_object(upload.pg, part_key).get_version();
      if (part < row.info.get_version()) continue;
      upload.replaced_extent = {{row.key, row.info.get_version()}, part_key};
      if (!queued_prefixes_.contains(upload.make_prefix())) co_await queue_deletion(upload);
    }
  }
}

Task<void> ChunkCollector::queue_abandoned_extents(ClosedUpload upload) {
  KeyRange range{.prefix = upload.keys.make_chunk_prefix()};
  std::string next_extent_key;
  while (true) {
    const std::vector<IndexedObject> rows = co_await list_next_rows(upload.pg.pool, range);
    if (rows.empty()) co_return;
    for (const IndexedObject& row : rows) {
      if (row.key < next_extent_key) continue;
      const ExtentId id = get_extent_id(row.key);
      next_extent_key = get_prefix_end(upload.keys.make_extent_prefix(id));
      if (!has_writer_marker(id)) continue;
      const std::string record_key = upload.keys.make_commit_record_key(id);
      co_await context_.prefetch_object(upload.pg, record_key);
      if (context_.store.find_object(upload.pg, record_key).exists()) continue;
      const std::string marker_key = upload.keys.make_writer_marker_key(id);
      co_await context_.prefetch_object(upload.pg, marker_key);
      if (context_.store.find_object(upload.pg, marker_key).exists()) continue;
      upload.abandoned_extent = id;
      if (!queued_prefixes_.contains(upload.make_prefix())) co_await queue_deletion(upload);
    }
    range.start_key = std::max(range.start_key, next_extent_key);
  }
}

Task<void> ChunkCollector::queue_deletion(ClosedUpload upload) {
  while (deletion_queue_.size() >= kMaxQueueLength) {
    co_await sleep_for(context_.scheduler, context_.options.upload_scan_step_delay);
  }
  add_to_queue(std::move(upload));
}

void ChunkCollector::add_to_queue(ClosedUpload upload) {
  if (upload.referenced_extents.empty()) queued_prefixes_.insert(upload.make_prefix());
  const Duration min_delay = upload.retained_bytes ? kMinLeaseCheckInterval : 0s;
  upload.deletion_time =
      context_.scheduler.get_time() + std::max(context_.options.chunk_grace_period, min_delay);
  deletion_queue_.push_back(std::move(upload));
  if (deletion_task_.get_task_count() == 0) deletion_task_.spawn(delete_queued_uploads());
}

Task<void> ChunkCollector::delete_queued_uploads() {
  while (!deletion_queue_.empty()) {
    const Duration delay = deletion_queue_.front().deletion_time - context_.scheduler.get_time();
    if (delay > 0s) co_await sleep_for(context_.scheduler, delay + batch_interval_);
    std::vector<ClosedUpload> uploads;
    while (!deletion_queue_.empty() && uploads.size() < kMaxVersionCheckCount &&
           deletion_queue_.front().deletion_time <= context_.scheduler.get_time()) {
      uploads.push_back(std::move(deletion_queue_.front()));
      deletion_queue_.pop_front();
    }
    co_await batches_.start_task(delete_batch(std::move(uploads)));
  }
}

Task<bool> ChunkCollector::retain_for_reader(ClosedUpload upload) {
  ReaderLeases& leases = context_.reader_leases;
  if (upload.replaced_extent || upload.abandoned_extent || !upload.referenced_extents.empty() ||
      !leases.has_lease(upload.pg, upload.keys.upload_id)) {
    co_return false;
  }
  if (!upload.retained_bytes) {
    upload.retained_bytes = 0;
    KeyRange range{.prefix = upload.make_prefix()};
    while (true) {
      const std::vector<IndexedObject> rows = co_await list_next_rows(upload.pg.pool, range);
      if (rows.empty()) break;
      for (const IndexedObject& row : rows) {
        if (row.info.kind == ObjectKind::Inline) *upload.retained_bytes += row.info.size_bytes;
      }
    }
  }
  if (!leases.try_retain_bytes(upload.pg, upload.keys.upload_id, *upload.retained_bytes))
    co_return false;
  RECKON_COUNT_EVENT("pg_chunks_retained_for_reader");
  add_to_queue(std::move(upload));
  co_return true;
}

Task<void> ChunkCollector::delete_batch(std::vector<ClosedUpload> due_uploads) {
  std::vector<ClosedUpload> uploads;
  std::vector<PendingCheck> checks;
  for (ClosedUpload& upload : due_uploads) {
    context_.reader_leases.release_bytes(upload.pg, upload.retained_bytes.value_or(0));
    // The pg may have split during the grace period.
    if (const PoolInfo* const pool = context_.map->find_pool(upload.pg.pool)) {
      upload.pg = get_pg(*pool, upload.keys.key_hash);
    }
    if (const bool is_retained = co_await retain_for_reader(upload); is_retained) continue;
    checks.push_back(co_await make_check(upload));
    uploads.push_back(std::move(upload));
  }
  const std::set<size_t> confirmed_indexes = co_await confirm_deletions(std::move(checks));
  for (size_t index = 0; index < uploads.size(); ++index) {
    if (confirmed_indexes.contains(index)) {
      co_await deletions_.start_task(delete_unreferenced_keys(std::move(uploads[index])));
    } else {
      queued_prefixes_.erase(uploads[index].make_prefix());
    }
  }
}

Task<PendingCheck> ChunkCollector::make_check(const ClosedUpload& upload) {
  if (const std::optional<ExtentId> id = upload.abandoned_extent) {
    // A completion may have referenced the extent, and had its commit record collected.
    co_return PendingCheck{upload.pg,
                           {{upload.keys.make_writer_marker_key(*id)},
                            {upload.keys.make_commit_record_key(*id)},
                            upload.manifest}};
  }
  if (!upload.replaced_extent) {
    co_return PendingCheck{upload.pg, {{upload.keys.make_marker_key()}, upload.manifest}};
  }
  // The part may have been replaced again during the grace period.
  const ReplacedExtent& extent = *upload.replaced_extent;
  co_await context_.prefetch_object(upload.pg, extent.part_key);
  const ObjectVersion part_version =
      std::max(context_.store.find_object(upload.pg, extent.part_key).get_version(),
               ObjectVersion{get_write_sequence(extent.commit_record.version) + 1});
  co_return PendingCheck{upload.pg,
                         {{extent.part_key, part_version}, extent.commit_record, upload.manifest}};
}

Task<std::set<size_t>> ChunkCollector::confirm_deletions(std::vector<PendingCheck> checks) {
  const size_t check_count = checks.size();
  std::set<size_t> confirmed_indexes = co_await confirm_checks(host_, std::move(checks));
  for (size_t count = confirmed_indexes.size(); count < check_count; ++count) {
    RECKON_COUNT_EVENT("pg_collection_postponed");
  }
  co_return confirmed_indexes;
}

Task<void> ChunkCollector::delete_unreferenced_keys(ClosedUpload upload) {
  KeyRange range{.prefix = upload.make_prefix()};
  std::vector<Condition> conditions;
  if (const std::optional<ExtentId> id = upload.abandoned_extent) {
    // The primary keeps the chunks of a committed part, even if a writer broke the protocol.
    conditions = {{upload.keys.make_marker_key(), ConditionKind::Present},
                  {upload.keys.make_commit_record_key(*id), ConditionKind::Absent}};
  }
  bool has_failed = false;
  while (!has_failed) {
    std::vector<std::string> keys = co_await list_unreferenced_keys(upload, range);
    if (keys.empty()) break;
    std::vector<Future<Result<MutationResult>>> results;
    for (std::string& key : keys) {
      RECKON_COUNT_EVENT("pg_chunk_collected");
      results.push_back(delete_key(upload.pg, std::move(key), conditions));
    }
    for (const auto& result : results) {
      if (!co_await result) has_failed = true;
    }
  }
  if (upload.replaced_extent && !has_failed) {
    std::ignore = co_await delete_key(upload.pg, upload.replaced_extent->commit_record.key, {});
  }
  queued_prefixes_.erase(range.prefix);
}

Task<std::vector<std::string>> ChunkCollector::list_unreferenced_keys(const ClosedUpload& upload,
                                                                      KeyRange& range) {
  std::vector<std::string> keys;
  while (keys.empty()) {
    std::vector<IndexedObject> rows = co_await list_next_rows(upload.pg.pool, range);
    if (rows.empty()) break;
    for (IndexedObject& row : rows) {
      const ExtentId extent_id = get_extent_id(row.key);
      if (extent_id == kPartListExtentId || !upload.referenced_extents.contains(extent_id)) {
        keys.push_back(std::move(row.key));
      } else {
        range.start_key =
            std::max(range.start_key, get_prefix_end(upload.keys.make_extent_prefix(extent_id)));
      }
    }
  }
  co_return keys;
}

Task<std::vector<IndexedObject>> ChunkCollector::list_next_rows(PoolId pool, KeyRange& range) {
  const std::string end_key = get_prefix_end(range.prefix);
  range.start_key = std::max(range.start_key, range.prefix);
  KeyScan scan;
  while (scan.objects.empty() && range.start_key < end_key) {
    co_await sleep_for(context_.scheduler, 0s);
    const KeyScanRequest request{pool, range, kPageKeyCount};
    scan = co_await context_.store.scan_keys(request);
    range.start_key = scan.next_key.value_or(end_key);
  }
  co_return std::move(scan.objects);
}

Task<Result<StoredObject>> ChunkCollector::read_key(PgId pg, std::string key) {
  const Future<Result<StoredObject>> read;
  host_.read_verified_object(pg, key, {.length = 0},
                             make_deferred_callback(context_.scheduler, read));
  Result<StoredObject> object = co_await read;
  if (!has_error_code(object, ErrorCode::Corrupt)) co_return object;
  // That error may concern only this store's copy.
  const Future<Result<PgView>> barrier;
  host_.pass_read_barrier(pg, key, make_deferred_callback(context_.scheduler, barrier));
  Result<PgView> view = co_await barrier;
  RECKON_CO_RETURN_IF_ERROR(view);
  co_return co_await read_through_holders(context_, std::move(*view), std::move(key),
                                          {.length = 0});
}

Future<Result<MutationResult>> ChunkCollector::delete_key(PgId pg, std::string key,
                                                          std::vector<Condition> conditions) {
  CollectKeyRequest request{pg, std::move(key), std::move(conditions)};
  if (Pg* const state = host_.find_pg(pg); state && state->is_member() && !state->is_primary()) {
    return context_.call_peer(state->get_membership().get_members().front().node_id, request,
                              {.timeout = context_.options.transfer_timeout});
  }
  Future<Result<MutationResult>> result;
  execute_deletion(std::move(request), make_deferred_callback(context_.scheduler, result));
  return result;
}

void ChunkCollector::execute_deletion(CollectKeyRequest request,
                                      Callback<Result<MutationResult>> on_done) {
  host_.mutate_object(
      request.pg,
      {context_.make_request_id(), {std::move(request.key)}, std::move(request.conditions)},
      std::move(on_done));
}

}  // namespace reckon
