#include "pg/usage_sampler.h"

#include "pg/copy_count.h"
#include "protocol/large_object.h"

namespace reckon {
namespace {

bool is_usage_reporter(const ActivationContext* active) {
  const std::vector<Member>& members = active->activation.members;
  const auto has_history =
      std::bind_front(has_recorded_history, std::cref(active->replica.get_record()));
  if (active->has_whole_history()) return active->is_primary() || !has_history(members.front());
  return active->is_primary() && std::ranges::none_of(members, has_history);
}

}  // namespace

UsageSampler::UsageSampler(PgContext& context, PgTable& pgs) : context_(context), pgs_(pgs) {
  context.messenger.register_handler<SampleUsageRequest>(
      {Role::Monitor},
      [this](SampleUsageRequest, const auto& responder) { responder.send_reply(sample_pools()); });
  context.messenger.register_handler<SamplePgUsageRequest>(
      {Role::Monitor},
      [this](SamplePgUsageRequest, const auto& responder) { responder.send_reply(sample_pgs()); });
  context.messenger.register_handler<ReadHolderUsageRequest>(
      {Role::Node}, [this](const ReadHolderUsageRequest& request, const auto& responder) {
        const PgId id = request.view.pg;
        // That commits the last entries of this store's activation.
        if (Pg* const pg = pgs_.find_pg(id)) pg->get_membership().apply_record(request.view.record);
        holder_tasks_.spawn(forward_result(read_holder_usage(id),
                                           [responder](const ReadHolderUsageRequest::Reply& reply) {
                                             responder.send_reply(reply);
                                           }));
      });
}

Task<ReadHolderUsageRequest::Reply> UsageSampler::read_holder_usage(PgId pg) {
  std::set<PgId> pgs{pg};
  std::map<PgId, uint64_t> open_bytes = co_await measure_open_uploads(std::move(pgs));
  co_return ReadHolderUsageRequest::Reply{context_.store.get_replica(pg).claims,
                                          get_stored_sizes(context_.store, pg), open_bytes[pg]};
}

std::vector<const ActivationContext*> UsageSampler::list_activations() const {
  std::vector<const ActivationContext*> activations;
  for (const PoolInfo& pool : context_.map->get_pools()) {
    if (pool.quota_bytes == 0) continue;
    for (const PgId id : pgs_.list_pool_pgs(pool.id)) {
      const ActiveMember* const member = pgs_.find_pg(id)->get_membership().get_active_member();
      if (member != nullptr) activations.push_back(&member->get_context());
    }
  }
  return activations;
}

SampleUsageRequest::Reply UsageSampler::sample_pools() {
  std::vector<const ActivationContext*> activations = list_activations();
  std::erase_if(activations, std::not_fn(&ActivationContext::has_whole_history));
  SampleUsageRequest::Reply samples;
  for (const auto& [pg, usage] : sample_activations(activations, /*accepts_estimate=*/true)) {
    samples[pg.pool] += {1, usage.size_bytes - usage.uncollected_bytes, usage.uncollected_bytes};
  }
  return samples;
}

SamplePgUsageRequest::Reply UsageSampler::sample_pgs() {
  std::vector<const ActivationContext*> activations = list_activations();
  std::erase_if(activations, std::not_fn(is_usage_reporter));
  // The leader keeps the last sample of an omitted pg.
  return sample_activations(activations, /*accepts_estimate=*/false);
}

std::optional<PgSizes> UsageSampler::find_sizes(PgId pg) const {
  const auto sampled = sampled_pgs_.find(pg);
  if (sampled != sampled_pgs_.end() && sampled->second.meter) {
    return sampled->second.meter->get_sizes();
  }
  return get_stored_sizes(context_.store, pg);
}

SamplePgUsageRequest::Reply UsageSampler::sample_activations(
    const std::vector<const ActivationContext*>& activations, bool accepts_estimate) {
  const MonotonicTime now = context_.scheduler.get_time();
  std::erase_if(collection_deadlines_, [&](const auto& entry) { return entry.second < now; });
  SamplePgUsageRequest::Reply samples;
  std::map<PgId, uint64_t> delayed_upload_bytes;
  std::map<PgId, SampledPg> previous_pgs = std::exchange(sampled_pgs_, {});
  for (const ActivationContext* const active : activations) {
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
    if (!sizes) continue;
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
      } else if (!accepts_estimate) {
        continue;
      }
    }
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

Task<std::map<PgId, uint64_t>> UsageSampler::measure_open_uploads(std::set<PgId> pgs) {
  std::set<PoolId> pools;
  for (const PgId pg : pgs) pools.insert(pg.pool);
  std::vector<std::pair<PgId, UploadKeys>> open_uploads;
  const auto add_upload = [&](const IndexedObject& marker) {
    const std::optional<UploadKeys> keys = UploadKeys::parse_key(marker.key);
    if (keys && pgs.contains(marker.pg)) open_uploads.emplace_back(marker.pg, *keys);
  };
  for (const PoolId pool : pools) {
    co_await visit_keys(pool, std::string(1, static_cast<char>(KeySpace::Upload)), add_upload);
  }
  std::map<PgId, uint64_t> open_bytes;
  const auto add_chunk = [&](const IndexedObject& chunk) {
    if (chunk.info.kind == ObjectKind::Inline) open_bytes[chunk.pg] += chunk.info.size_bytes;
  };
  for (const auto& [pg, keys] : open_uploads) {
    co_await visit_keys(pg.pool, keys.make_chunk_prefix(), add_chunk);
  }
  co_return open_bytes;
}

Task<void> UsageSampler::measure_uncollected_bytes(std::map<PgId, uint64_t> upload_bytes) {
  std::set<PgId> pgs;
  for (const auto& [pg, byte_count] : upload_bytes) pgs.insert(pg);
  std::map<PgId, uint64_t> open_bytes = co_await measure_open_uploads(std::move(pgs));
  for (auto& [pg, byte_count] : upload_bytes) {
    // Uploads may have grown or completed during the scan.
    byte_count = std::min(byte_count, find_sizes(pg).value_or(PgSizes()).upload_bytes);
    byte_count -= std::min(byte_count, open_bytes[pg]);
  }
  uncollected_bytes_ = std::move(upload_bytes);
}

Task<void> UsageSampler::visit_keys(PoolId pool, std::string prefix,
                                    Callback<IndexedObject> visit_key) {
  for (std::optional<std::string> start_key = prefix; start_key;) {
    co_await sleep_for(context_.scheduler, 0s);
    const KeyScanRequest request{pool, {prefix, *start_key}};
    KeyScan scan = co_await context_.store.scan_keys(request);
    for (IndexedObject& object : scan.objects) visit_key(std::move(object));
    start_key = std::move(scan.next_key);
  }
}

}  // namespace reckon
