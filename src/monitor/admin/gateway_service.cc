#include "monitor/admin/gateway_service.h"

namespace reckon {
namespace {

// A sum of change counters. The epoch would also change with every node failure.
uint64_t get_directory_version(const ClusterRecord& record, const MapSettings& settings) {
  const uint64_t created_pool_count = settings.next_pool_id.value - 1;
  const uint64_t deleted_pool_count = created_pool_count - settings.pools.size();
  return record.access_keys.version + record.buckets.version + created_pool_count +
         deleted_pool_count;
}

GatewayDirectory build_directory(const ClusterRecord& record, const MapSettings& settings) {
  GatewayDirectory directory{.version = get_directory_version(record, settings)};
  for (const AccessKey& key : record.access_keys.keys) {
    if (const std::optional<std::string> secret = derive_s3_secret(key)) {
      directory.keys[key.name] = {key.name, *secret, key.role, key.pool_rights};
    }
  }
  for (const PoolInfo& pool : settings.pools) {
    const auto entry = record.buckets.settings.find(pool.id);
    directory.buckets[pool.name] = {
        pool.id, entry == record.buckets.settings.end() ? BucketSettings{} : entry->second};
  }
  return directory;
}

Result<void> update_bucket(StateDraft& draft, const UpdateBucketRequest& request) {
  const auto has_pool = [&](PoolId pool) {
    return std::ranges::count(draft.get_map().get_settings().pools, pool, &PoolInfo::id) > 0;
  };
  if (!has_pool(request.pool)) {
    return make_error(ErrorCode::PoolNotFound, "pool id {} does not exist", request.pool);
  }
  BucketTable& buckets = draft.edit_cluster_record().buckets;
  std::erase_if(buckets.settings, [&](const auto& entry) { return !has_pool(entry.first); });
  BucketSettings& settings = buckets.settings[request.pool];
  settings = {request.creation_time.value_or(settings.creation_time),
              request.is_public.value_or(settings.is_public),
              request.is_deleted.value_or(settings.is_deleted)};
  ++buckets.version;
  return {};
}

}  // namespace

Task<Result<GetDirectoryRequest::Reply>> GatewayService::handle_request(
    GetDirectoryRequest request) {
  // A gateway concludes from the reply that a bucket does not exist.
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  const ClusterRecord& record = context_.state.get_cluster_record();
  const MapSettings& settings = context_.state.get_map()->get_settings();
  if (get_directory_version(record, settings) <= request.known_version) co_return std::nullopt;
  co_return build_directory(record, settings);
}

Task<Result<Epoch>> GatewayService::handle_request(UpdateBucketRequest request) {
  const Result<Epoch> epoch = co_await confirmer_.commit_edit(
      [&](StateDraft& draft) { return update_bucket(draft, request); });
  // As with keys, every connected gateway polls before the caller continues.
  if (epoch) co_await sleep_for(context_.scheduler, context_.options.propagation_delay);
  co_return epoch;
}

}  // namespace reckon
