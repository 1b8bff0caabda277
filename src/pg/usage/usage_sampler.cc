#include "pg/usage/usage_sampler.h"

#include "common/event_counter.h"
#include "pg/holders/copy_count.h"
#include "pg/holders/store_scan.h"
#include "pg/peering/member_selection.h"
#include "protocol/large_object.h"

namespace reckon {
namespace {

// Each takes a step in every iteration of the event loop.
constexpr size_t kMaxHolderScanCount = 4;
constexpr Duration kMigrationPollInterval = 20ms;

}  // namespace

UsageSampler::UsageSampler(PgContext& context, PgTable& pgs)
    : context_(context), pgs_(pgs), holder_scans_(kMaxHolderScanCount) {
  context.messenger.register_handler<SamplePgUsageRequest>(
      {Role::Monitor}, [this](const SamplePgUsageRequest& request, const auto& responder) {
        responder.send_reply(sample_pgs(request));
      });
  context.messenger.register_handler<ReadHolderUsageRequest>(
      {Role::Node}, [this](const ReadHolderUsageRequest& request, const auto& responder) {
        const PgId id = request.view.pg;
        // That commits the last entries of this store's activation.
        if (Pg* const pg = pgs_.find_pg(id)) pg->get_membership().apply_record(request.view.record);
        auto& responders = holder_requests_[id];
        responders.push_back(responder);
        if (responders.size() == 1) {
          holder_tasks_.spawn(holder_scans_.start_task(answer_holder_requests(id)));
        }
      });
}

Task<void> UsageSampler::answer_holder_requests(PgId pg) {
  // The end of this task starts the next one, which must not recurse.
  co_await sleep_for(context_.scheduler, 0s);
  // An error in the requester's baseline would last until it has copied the pg.
  while (context_.store.is_migrating(pg)) {
    co_await sleep_for(context_.scheduler, kMigrationPollInterval);
  }
  const uint64_t open_bytes = co_await measure_open_uploads(pg);
  const ReadHolderUsageRequest::Reply reply{context_.store.get_replica(pg).claims,
                                            get_stored_sizes(context_.store, pg), open_bytes};
  const auto responders = holder_requests_.extract(pg);
  for (const auto& responder : responders.mapped()) responder.send_reply(reply);
}

std::vector<const ActivationContext*> UsageSampler::list_activations(
    const std::set<PoolId>& pending_pools) const {
  std::vector<const ActivationContext*> activations;
  for (const PoolInfo& pool : context_.map->get_pools()) {
    if (pool.quota_bytes == 0 && !pending_pools.contains(pool.id)) continue;
    for (const PgId id : pgs_.list_pool_pgs(pool.id)) {
      Pg* const pg = pgs_.find_pg(id);
      if (is_selected_member(pg, context_.self, MemberSelection::PrimaryOrAllComplete)) {
        activations.push_back(&pg->get_membership().get_active_member()->get_context());
      }
    }
  }
  return activations;
}

std::optional<PgSizes> UsageSampler::find_sizes(PgId pg) const {
  const auto sampled = sampled_pgs_.find(pg);
  if (sampled != sampled_pgs_.end() && sampled->second.meter) {
    return sampled->second.meter->get_sizes();
  }
  return get_stored_sizes(context_.store, pg);
}

SamplePgUsageRequest::Reply UsageSampler::sample_pgs(const SamplePgUsageRequest& request) {
  const MonotonicTime now = context_.scheduler.get_time();
  std::erase_if(collection_deadlines_, [&](const auto& entry) { return entry.second < now; });
  // A pool gets its first quota only once every pg has a sample, which takes an activation.
  for (const PoolId pool : request.pending_pools) {
    for (const PgId id : pgs_.list_pool_pgs(pool)) {
      if (Pg& pg = *pgs_.find_pg(id); pg.is_primary() && !pg.is_active()) pg.expedite_peering();
    }
  }
  SamplePgUsageRequest::Reply samples;
  std::map<PgId, uint64_t> delayed_upload_bytes;
  std::map<PgId, SampledPg> previous_pgs = std::exchange(sampled_pgs_, {});
  for (const ActivationContext* const active : list_activations(request.pending_pools)) {
    const PgId pg = active->get_pg();
    SampledPg& sampled = sampled_pgs_[pg] = std::move(previous_pgs[pg]);
    if (sampled.activation != active->activation.id) sampled = {active->activation.id};
    if (active->has_whole_history()) {
      sampled.meter.reset();
    } else {
      if (!sampled.meter) sampled.meter = std::make_unique<MovingUsageMeter>(context_);
      sampled.meter->start_update(active->get_view());
    }
    const std::optional<PgSizes> sizes = find_sizes(pg);
    if (!sizes) {
      const PgSizes stored = get_stored_sizes(context_.store, pg);
      samples.emplace_back(pg, PgUsage{.size_bytes = stored.object_bytes + stored.upload_bytes,
                                       .overhead_bytes = stored.overhead_bytes,
                                       .is_lower_bound = true,
                                       .lacks_holder = sampled.meter->lacks_holder()});
      continue;
    }
    PgUsage usage{sizes->object_bytes + sizes->upload_bytes, sizes->overhead_bytes};
    if (!sampled.initial_bytes) sampled.initial_bytes = usage.size_bytes;
    if (track_collection_delay(*active) && sizes->upload_bytes > 0) {
      delayed_upload_bytes[pg] = sizes->upload_bytes;
      if (uncollected_bytes_.contains(pg)) {
        uint64_t byte_count = std::min(sizes->upload_bytes, uncollected_bytes_.at(pg));
        if (sampled.meter) {
          byte_count -= std::min(byte_count, sampled.meter->get_inherited_upload_bytes());
        }
        usage.uncollected_bytes = std::min(byte_count, *sampled.initial_bytes);
      } else {
        continue;
      }
    }
    usage.uncollected_bytes =
        std::max(usage.uncollected_bytes,
                 std::min(sizes->upload_bytes, context_.reader_leases.get_retained_bytes(pg)));
    samples.emplace_back(pg, usage);
  }
  if (measurement_task_.get_task_count() == 0) {
    measurement_task_.spawn(measure_uncollected_bytes(std::move(delayed_upload_bytes)));
  }
  return samples;
}

bool UsageSampler::track_collection_delay(const ActivationContext& active) {
  const PgRecord& record = active.replica.get_record();
  const MonotonicTime now = context_.scheduler.get_time();
  const Duration catch_up_duration = context_.options.upload_scan_interval;
  if (record.read_only ||
      !std::ranges::all_of(active.activation.members,
                           std::bind_front(has_recorded_history, std::cref(record)))) {
    collection_deadlines_[active.get_pg()] = now + catch_up_duration;
  }
  // This node may have been absent while the collection waited.
  return collection_deadlines_.contains(active.get_pg()) ||
         (active.activation.start_after > 0 && now < active.start_time + catch_up_duration);
}

Task<uint64_t> UsageSampler::measure_open_uploads(PgId pg) {
  const PoolInfo* const pool = context_.map ? context_.map->find_pool(pg.pool) : nullptr;
  if (pool == nullptr) co_return 0;
  std::vector<UploadKeys> open_uploads;
  const auto add_upload = [&](const IndexedObject& marker) {
    RECKON_COUNT_EVENT("pg_open_upload_measured");
    if (const auto keys = UploadKeys::parse_key(marker.key)) open_uploads.push_back(*keys);
  };
  co_await visit_keys(make_marker_scan_request(*pool, pg.index), add_upload);
  uint64_t open_bytes = 0;
  const auto add_chunk = [&](const IndexedObject& chunk) {
    if (chunk.info.kind == ObjectKind::Inline) open_bytes += chunk.info.size_bytes;
  };
  for (const UploadKeys& keys : open_uploads) {
    const KeyScanRequest request{pg.pool, {keys.make_chunk_prefix(), keys.make_chunk_prefix()}};
    co_await visit_keys(request, add_chunk);
  }
  co_return open_bytes;
}

Task<void> UsageSampler::measure_uncollected_bytes(std::map<PgId, uint64_t> upload_bytes) {
  for (auto& [pg, byte_count] : upload_bytes) {
    const uint64_t open_bytes = co_await measure_open_uploads(pg);
    // Uploads may have grown or completed during the scan.
    byte_count = std::min(byte_count, find_sizes(pg).value_or(PgSizes()).upload_bytes);
    byte_count -= std::min(byte_count, open_bytes);
  }
  uncollected_bytes_ = std::move(upload_bytes);
}

Task<void> UsageSampler::visit_keys(KeyScanRequest request, Callback<IndexedObject> visit_key) {
  while (true) {
    co_await sleep_for(context_.scheduler, 0s);
    KeyScan scan = co_await context_.store.scan_keys(request);
    for (IndexedObject& object : scan.objects) visit_key(std::move(object));
    if (!scan.next_key) co_return;
    request.range.start_key = std::move(*scan.next_key);
  }
}

}  // namespace reckon
