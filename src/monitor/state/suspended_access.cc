#include "monitor/state/suspended_access.h"

namespace reckon {
namespace {

// Moves the keys that satisfy `is_selected`, and keeps both vectors sorted.
void move_keys(std::vector<AccessKey>& source, std::vector<AccessKey>& target,
               const auto& is_selected) {
  std::ranges::copy_if(source, std::back_inserter(target), is_selected);
  std::erase_if(source, is_selected);
  std::ranges::sort(target, {}, &AccessKey::name);
}

Result<void> validate_resolution(const ClusterRecord& record,
                                 const ResolveSuspendedAccessRequest& request) {
  for (const std::string& name : request.key_names) {
    if (find_suspended_key(record, name) != nullptr) continue;
    return make_error(ErrorCode::NotFound, "key {:?} is not suspended",
                      name.substr(0, kMaxLabelSize));
  }
  for (const PoolId pool : request.pools) {
    if (record.suspended_access.buckets.contains(pool)) continue;
    return make_error(ErrorCode::NotFound, "pool {} has no suspended settings", pool);
  }
  const auto is_remaining_admin = [&](const AccessKey& key) {
    return key.role == Role::Admin && !request.key_names.contains(key.name);
  };
  if (request.is_confirmed || std::ranges::any_of(record.access_keys.keys, is_remaining_admin) ||
      std::ranges::any_of(record.suspended_access.keys, is_remaining_admin)) {
    return {};
  }
  return make_error(ErrorCode::Unsafe,
                    "no admin key would remain; confirm one and create its replacement, or repeat "
                    "`reckon monitor recover` with --admin-config");
}

}  // namespace

void suspend_access(ClusterRecord& record, const std::set<std::string>& trusted_key_names) {
  SuspendedAccess& suspended = record.suspended_access;
  const auto is_trusted = [&](const AccessKey& key) {
    return trusted_key_names.contains(key.name);
  };
  move_keys(record.access_keys.keys, suspended.keys, std::not_fn(is_trusted));
  move_keys(suspended.keys, record.access_keys.keys, is_trusted);
  for (auto& [pool, settings] : record.buckets.settings) {
    if (std::exchange(settings.is_public, false)) suspended.buckets[pool].is_public = true;
    if (settings.policy)
      suspended.buckets[pool].policy = std::exchange(settings.policy, std::nullopt);
    if (!settings.cors_rules.empty()) {
      suspended.buckets[pool].cors_rules = std::exchange(settings.cors_rules, {});
    }
  }
}

Result<void> resolve_suspended_access(ClusterRecord& record,
                                      const ResolveSuspendedAccessRequest& request) {
  RECKON_RETURN_IF_ERROR(validate_resolution(record, request));
  SuspendedAccess& suspended = record.suspended_access;
  std::vector<AccessKey> discarded_keys;
  move_keys(suspended.keys, request.is_confirmed ? record.access_keys.keys : discarded_keys,
            [&](const AccessKey& key) { return request.key_names.contains(key.name); });
  for (const PoolId pool : request.pools) {
    BucketAccess access = std::move(suspended.buckets.extract(pool).mapped());
    if (!request.is_confirmed) continue;
    BucketSettings& settings = record.buckets.settings[pool];
    settings.is_public |= access.is_public;
    if (access.policy) settings.policy = std::move(access.policy);
    if (!access.cors_rules.empty()) settings.cors_rules = std::move(access.cors_rules);
  }
  ++record.access_keys.version;
  ++record.buckets.version;
  return {};
}

void supersede_suspended_settings(ClusterRecord& record, const UpdateBucketRequest& request) {
  auto& buckets = record.suspended_access.buckets;
  const auto entry = buckets.find(request.pool);
  if (entry == buckets.end()) return;
  if (request.is_public) entry->second.is_public = false;
  if (request.policy) entry->second.policy.reset();
  if (request.cors_rules) entry->second.cors_rules.clear();
  if (entry->second.is_empty()) buckets.erase(entry);
}

const AccessKey* find_suspended_key(const ClusterRecord& record, std::string_view name) {
  const std::vector<AccessKey>& keys = record.suspended_access.keys;
  const auto key = std::ranges::lower_bound(keys, name, {}, &AccessKey::name);
  return key != keys.end() && key->name == name ? &*key : nullptr;
}

Result<void> check_key_not_suspended(const ClusterRecord& record, std::string_view key_name) {
  if (find_suspended_key(record, key_name) == nullptr) return {};
  return make_error(ErrorCode::AccessDenied,
                    "key {0:?} is suspended since `reckon monitor recover`; if it was not revoked, "
                    "run `reckon access confirm --key {0} --as-monitor --config monitor.toml`",
                    key_name);
}

std::optional<std::string> describe_suspended_access(const ReplicatedState& state) {
  const SuspendedAccess& suspended = state.get_cluster_record().suspended_access;
  const auto bucket_count = std::ranges::count_if(suspended.buckets, [&](const auto& entry) {
    return state.get_map()->find_pool(entry.first) != nullptr;
  });
  if (suspended.keys.empty() && bucket_count == 0) return std::nullopt;
  return fmt::format(
      "access is suspended since `reckon monitor recover` (keys: {}, buckets: {}); review `reckon "
      "access list`, then run `reckon access confirm`",
      suspended.keys.size(), bucket_count);
}

}  // namespace reckon
