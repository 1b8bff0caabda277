#include "monitor/admin/gateway_service.h"

#include "monitor/admin/names.h"

namespace reckon {
namespace {

// A sum of change counters. The epoch would also change with every node failure.
uint64_t get_directory_version(const ClusterRecord& record, const MapSettings& settings) {
  const uint64_t created_pool_count = settings.next_pool_id.value - 1;
  const uint64_t deleted_pool_count = created_pool_count - settings.pools.size();
  const uint64_t fencing_pool_count =
      std::ranges::count(settings.pools, PoolPhase::Fencing, &PoolInfo::phase);
  return record.access_keys.version + record.buckets.version + created_pool_count +
         fencing_pool_count + 2 * deleted_pool_count;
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
    BucketInfo& bucket = directory.buckets[pool.name];
    bucket.pool = pool.id;
    if (entry != record.buckets.settings.end()) bucket.settings = entry->second;
    bucket.is_being_deleted = pool.phase == PoolPhase::Fencing || bucket.settings.is_deleted;
  }
  return directory;
}

// Every change of a key or a bucket replicates the rules of all buckets, and sends them to each
// gateway.
Result<void> check_cors_size(const BucketTable& buckets, PoolId pool,
                             const std::vector<CorsRule>& rules) {
  constexpr size_t kMaxBucketSize = 8 * kKiB;
  constexpr size_t kMaxTotalSize = kMiB;
  const size_t bucket_size = get_encoded_size(rules);
  size_t total_size = bucket_size;
  for (const auto& [other_pool, settings] : buckets.settings) {
    if (other_pool != pool) total_size += get_encoded_size(settings.cors_rules);
  }
  if (bucket_size <= kMaxBucketSize && total_size <= kMaxTotalSize) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "the CORS rules have {} bytes, and {} with those of the other buckets; the "
                    "limits are {} and {}",
                    bucket_size, total_size, kMaxBucketSize, kMaxTotalSize);
}

Result<void> update_bucket(StateDraft& draft, const UpdateBucketRequest& request) {
  RECKON_RETURN_IF_ERROR(draft.get_map().get_pool(request.pool));
  if (request.cors_rules) {
    RECKON_RETURN_IF_ERROR(
        check_cors_size(draft.get_cluster_record().buckets, request.pool, *request.cors_rules));
  }
  BucketSettings& settings = draft.edit_bucket(request.pool);
  settings.cors_rules = request.cors_rules.value_or(settings.cors_rules);
  settings.is_public = request.is_public.value_or(settings.is_public);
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
  const Result<Epoch> epoch = co_await changes_.commit_edit(
      request.origin,
      fmt::format(
          "set bucket {}{}{}", describe_pool(*context_.state.get_map(), request.pool),
          describe_setting("public", request.is_public),
          request.cors_rules ? fmt::format(" cors_rules={}", request.cors_rules->size()) : ""),
      [&](StateDraft& draft) { return update_bucket(draft, request); });
  // As with keys, every connected gateway polls before the caller continues.
  if (epoch) co_await sleep_for(context_.scheduler, context_.options.propagation_delay);
  co_return epoch;
}

}  // namespace reckon
