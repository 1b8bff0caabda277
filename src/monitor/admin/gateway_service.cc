#include "monitor/admin/gateway_service.h"

#include "map/feature_level.h"
#include "monitor/state/lifecycle_edits.h"
#include "monitor/state/names.h"
#include "monitor/state/suspended_access.h"

namespace reckon {
namespace {

GatewayDirectory build_directory(const ReplicatedState& state) {
  const ClusterRecord& record = state.get_cluster_record();
  GatewayDirectory directory{.version = get_directory_version(state)};
  for (const AccessKey& key : record.access_keys.keys) {
    if (const std::optional<std::string> secret = derive_s3_secret(key)) {
      directory.keys[key.name] = {key.name, *secret, key.role, key.pool_rights, key.narrow_rights};
    }
  }
  for (const PoolInfo& pool : state.get_map()->get_settings().pools) {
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
constexpr size_t kMaxTotalCorsSize = kMiB;
constexpr size_t kMaxTotalPolicySize = kMiB;
// These rules are also in the map, which every client receives.
constexpr size_t kMaxTotalLifecycleSize = 32 * kKiB;

template <typename Rules>
Result<void> check_rules_size(const BucketTable& buckets, PoolId pool, const Rules& rules,
                              Rules BucketSettings::* field, size_t max_total_size) {
  constexpr size_t kMaxBucketSize = 8 * kKiB;
  const size_t bucket_size = get_encoded_size(rules);
  size_t total_size = bucket_size;
  size_t current_size = 0;
  for (const auto& [other_pool, settings] : buckets.settings) {
    (other_pool == pool ? current_size : total_size) += get_encoded_size(settings.*field);
  }
  // New buckets can take the total past its limit, which must not prevent removing rules.
  if (bucket_size <= std::max(current_size, get_encoded_size(Rules()))) return {};
  if (bucket_size <= kMaxBucketSize && total_size <= max_total_size) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "the rules have {} bytes, and {} with those of the other buckets; the "
                    "limits are {} and {}",
                    bucket_size, total_size, kMaxBucketSize, max_total_size);
}

Result<void> set_bucket_policy(StateDraft& draft, PoolId pool, const BucketPolicy& requested) {
  std::optional<BucketPolicy> policy;
  if (!requested.document.empty()) policy = requested;
  if (policy && draft.get_map().get_settings().feature_level < kRelease05FeatureLevel) {
    return make_error(ErrorCode::InvalidArgument,
                      "a bucket policy needs `reckon cluster finalize`");
  }
  RECKON_RETURN_IF_ERROR(check_rules_size(draft.get_cluster_record().buckets, pool, policy,
                                          &BucketSettings::policy, kMaxTotalPolicySize));
  draft.edit_bucket(pool).policy = std::move(policy);
  return {};
}

std::string_view describe_policy_change(const UpdateBucketRequest& request) {
  if (!request.policy) return "";
  return request.policy->document.empty() ? " policy=deleted" : " policy=replaced";
}

// A rule can delete every object, which the protection of a pool is to prevent.
Result<void> check_right_to_add_rules(const StateDraft& draft, const UpdateBucketRequest& request) {
  const PoolInfo pool = draft.get_map().get_pool(request.pool).value();
  if (!pool.is_protected || request.lifecycle_rules->empty()) return {};
  const ChangeOrigin& origin = request.origin;
  const std::string& name = origin.user_key_name.empty() ? origin.key_name : origin.user_key_name;
  const std::vector<AccessKey>& keys = draft.get_cluster_record().access_keys.keys;
  const auto key = std::ranges::find(keys, name, &AccessKey::name);
  if (key != keys.end() && key->role == Role::Admin) return {};
  return make_error(ErrorCode::Unsafe,
                    "pool {:?} is protected, so lifecycle rules need an admin key, not {:?}",
                    pool.name, name);
}

Result<void> update_bucket(StateDraft& draft, const UpdateBucketRequest& request) {
  RECKON_RETURN_IF_ERROR(draft.get_map().get_pool(request.pool));
  const auto& buckets = draft.get_cluster_record().buckets.settings;
  const uint64_t version = buckets.contains(request.pool) ? buckets.at(request.pool).version : 0;
  if (request.expected_version.value_or(version) != version) {
    return make_error(ErrorCode::ConditionFailed, "another request has changed the bucket");
  }
  if (request.cors_rules) {
    RECKON_RETURN_IF_ERROR(check_rules_size(draft.get_cluster_record().buckets, request.pool,
                                            *request.cors_rules, &BucketSettings::cors_rules,
                                            kMaxTotalCorsSize));
  }
  if (request.lifecycle_rules) {
    RECKON_RETURN_IF_ERROR(check_right_to_add_rules(draft, request));
    RECKON_RETURN_IF_ERROR(
        check_rules_size(draft.get_cluster_record().buckets, request.pool, *request.lifecycle_rules,
                         &BucketSettings::lifecycle_rules, kMaxTotalLifecycleSize));
    RECKON_RETURN_IF_ERROR(set_lifecycle_rules(draft, request));
  }
  if (request.policy)
    RECKON_RETURN_IF_ERROR(set_bucket_policy(draft, request.pool, *request.policy));
  supersede_suspended_settings(draft.edit_cluster_record(), request);
  BucketSettings& settings = draft.edit_bucket(request.pool);
  settings.cors_rules = request.cors_rules.value_or(settings.cors_rules);
  settings.is_public = request.is_public.value_or(settings.is_public);
  ++settings.version;
  return {};
}

}  // namespace

Task<Result<GetDirectoryRequest::Reply>> GatewayService::handle_request(
    GetDirectoryRequest request) {
  if (leadership_id_ == 0) leadership_id_ = context_.scheduler.generate_random() | 1;
  const uint64_t known_version = request.known_version;
  if (known_version > get_directory_version(context_.state) ||
      (request.leadership_id != 0 && request.leadership_id != leadership_id_)) {
    request.known_version = 0;
  }
  RECKON_CO_RETURN_IF_ERROR(co_await propagation_.record_poll(request));
  // A gateway concludes from the reply that a bucket does not exist.
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  const uint64_t version = get_directory_version(context_.state);
  if (request.has_stopped || version == request.known_version) co_return std::nullopt;
  if (version < known_version) {
    co_return make_error(ErrorCode::MapConflict,
                         "the gateway has version {} of the keys and buckets, and the monitors "
                         "only {}; they run or have run on outdated directories",
                         known_version, version);
  }
  GatewayDirectory directory = build_directory(context_.state);
  directory.leadership_id = leadership_id_;
  co_return directory;
}

Task<Result<Epoch>> GatewayService::handle_request(UpdateBucketRequest request) {
  const Result<Epoch> epoch = co_await changes_.commit_edit(
      request.origin,
      fmt::format(
          "set bucket {}{}{}{}{}", describe_pool(*context_.state.get_map(), request.pool),
          describe_setting("public", request.is_public),
          request.cors_rules ? fmt::format(" cors_rules={}", request.cors_rules->size()) : "",
          request.lifecycle_rules
              ? fmt::format(" lifecycle_rules={}", request.lifecycle_rules->size())
              : "",
          describe_policy_change(request)),
      [&](StateDraft& draft) { return update_bucket(draft, request); });
  // A node applies the previous rules until its lease expires.
  if (epoch && request.lifecycle_rules) co_await wait_for_leases_before(*epoch);
  // As with keys, every connected gateway polls before the caller continues.
  if (epoch) co_await sleep_for(context_.scheduler, context_.options.propagation_delay);
  co_return epoch;
}

Task<Result<Epoch>> GatewayService::handle_request(ForgetGatewayRequest request) {
  co_return co_await changes_.commit_edit(
      request.origin, fmt::format("forget gateway {:?}", request.name),
      [&](StateDraft& draft) { return propagation_.forget_gateway(draft, request.name); });
}

// A retry continues the wait, which may be longer than the timeout of one attempt.
Task<void> GatewayService::wait_for_leases_before(Epoch epoch) {
  const MonotonicTime now = context_.scheduler.get_time();
  if (epoch > awaited_epoch_) {
    awaited_epoch_ = epoch;
    lease_expiry_time_ = now + add_drift_margin(context_.options.lease_duration);
  }
  if (lease_expiry_time_ > now) co_await sleep_for(context_.scheduler, lease_expiry_time_ - now);
}

}  // namespace reckon
