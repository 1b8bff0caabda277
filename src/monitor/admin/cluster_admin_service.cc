#include "monitor/admin/cluster_admin_service.h"

#include <absl/strings/ascii.h>

#include <bit>

namespace reckon {
namespace {

// Every storage node receives all keys in one frame.
constexpr size_t kMaxKeySetBytes = kMiB;
constexpr size_t kMaxPoolOrKeyNameSize = 64;
constexpr size_t kMinPgsPerNode = 32;

// Excludes '/', which ends the pool in POOL/KEY, and '*', which means every pool in a key's rights.
Result<void> validate_name(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (!name.empty() && name.size() <= kMaxPoolOrKeyNameSize &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::InvalidArgument,
                    "a {} name must have 1 to {} letters, digits, '-', '_' or '.'", kind,
                    kMaxPoolOrKeyNameSize);
}

Result<PoolInfo> create_pool(MapEditor& map, const CreatePoolRequest& request, size_t node_count) {
  RECKON_RETURN_IF_ERROR(validate_name("pool", request.name));
  for (const PoolInfo& pool : map.get_settings().pools) {
    if (pool.name == request.name && (request.pg_count == 0 || pool.pg_count == request.pg_count) &&
        pool.replica_count == request.replica_count &&
        pool.failure_domain == request.failure_domain) {
      return pool;
    }
  }
  const uint32_t default_pg_count = std::bit_ceil(kMinPgsPerNode * std::max<size_t>(node_count, 2));
  PoolInfo pool{.name = request.name,
                .pg_count = request.pg_count == 0 ? default_pg_count : request.pg_count,
                .replica_count = request.replica_count,
                .failure_domain = request.failure_domain};
  const Result<PoolId> id = map.create_pool(pool);
  RECKON_RETURN_IF_ERROR(id);
  pool.id = *id;
  return pool;
}

Result<void> validate_key(const AccessKey& key) {
  RECKON_RETURN_IF_ERROR(validate_name("key", key.name));
  if (key.secret.size() != AccessKey::kSecretSize) {
    return make_error(ErrorCode::InvalidArgument, "a secret must have {} bytes, not {}",
                      AccessKey::kSecretSize, key.secret.size());
  }
  return {};
}

Result<void> add_key(AccessKeySet& key_set, const AccessKey& key) {
  RECKON_RETURN_IF_ERROR(validate_key(key));
  const auto position = std::ranges::lower_bound(key_set.keys, key.name, {}, &AccessKey::name);
  if (position != key_set.keys.end() && position->name == key.name) {
    if (*position == key) return {};
    return make_error(ErrorCode::AlreadyExists, "key \"{}\" already exists", key.name);
  }
  if (get_encoded_size(key_set) + get_encoded_size(key) > kMaxKeySetBytes) {
    return make_error(ErrorCode::InvalidArgument,
                      "the keys would exceed their total limit of {} bytes; revoke unused keys",
                      kMaxKeySetBytes);
  }
  key_set.keys.insert(position, key);
  ++key_set.version;
  return {};
}

Result<void> remove_key(AccessKeySet& key_set, const std::string& name) {
  const auto key = std::ranges::find(key_set.keys, name, &AccessKey::name);
  if (key == key_set.keys.end()) return {};
  if (key->role != Role::Client && key->role != Role::Gateway &&
      std::ranges::count(key_set.keys, key->role, &AccessKey::role) == 1) {
    return make_error(ErrorCode::Unsafe,
                      "key \"{}\" is the last one with its role; create its replacement first",
                      name);
  }
  key_set.keys.erase(key);
  ++key_set.version;
  return {};
}

}  // namespace

std::vector<MonitorInfo> list_monitors(const paxos::Replica& replica) {
  std::vector<MonitorInfo> monitors;
  for (const auto& [id, address] : replica.get_members()) monitors.push_back({id, address});
  return monitors;
}

ClusterAdminService::ClusterAdminService(const MonitorContext& context, CommitConfirmer& confirmer)
    : context_(context), confirmer_(confirmer) {
  // The previous leader may have failed between the two steps of a replacement.
  if (list_monitors(context.replica) != context.state.get_map()->get_settings().monitors) {
    std::ignore = start_task(tasks_, publish_monitor_addresses(std::nullopt));
  }
}

Task<Result<PoolInfo>> ClusterAdminService::handle_request(CreatePoolRequest request) {
  PoolInfo pool;
  const Result<Epoch> epoch = co_await confirmer_.commit_edit([&](StateDraft& draft) {
    return create_pool(draft.edit_map(), request, context_.state.get_map()->get_nodes().size())
        .map([&](const PoolInfo& created) { pool = created; });
  });
  RECKON_CO_RETURN_IF_ERROR(epoch);
  co_return pool;
}

Task<Result<Epoch>> ClusterAdminService::handle_request(DeletePoolRequest request) {
  co_return co_await confirmer_.commit_edit([&](StateDraft& draft) -> Result<void> {
    const std::vector<PoolInfo>& pools = draft.get_map().get_settings().pools;
    if (std::ranges::count(pools, request.pool, &PoolInfo::id) == 0) return {};
    return draft.edit_map().delete_pool(request.pool);
  });
}

Task<Result<ClusterSettings>> ClusterAdminService::handle_request(UpdateSettingsRequest request) {
  if (!request.is_in_maintenance && !request.is_damping_enabled) {
    RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return context_.state.get_settings();
  }
  const Result<Epoch> epoch =
      co_await confirmer_.commit_edit([&](StateDraft& draft) -> Result<void> {
        if (request.is_in_maintenance) draft.edit_map().set_maintenance(*request.is_in_maintenance);
        if (request.is_damping_enabled) {
          draft.edit_cluster_record().is_damping_enabled = *request.is_damping_enabled;
        }
        return {};
      });
  RECKON_CO_RETURN_IF_ERROR(epoch);
  co_return context_.state.get_settings();
}

Task<Result<Epoch>> ClusterAdminService::handle_request(CreateKeyRequest request) {
  return change_keys(
      [key = std::move(request.key)](AccessKeySet& keys) { return add_key(keys, key); });
}

Task<Result<std::vector<AccessKey>>> ClusterAdminService::handle_request(
    ListKeysRequest /*request*/) {
  std::vector<AccessKey> keys = context_.state.get_cluster_record().access_keys.keys;
  for (AccessKey& key : keys) key.secret.clear();
  co_return keys;
}

Task<Result<Epoch>> ClusterAdminService::handle_request(RevokeKeyRequest request) {
  if (request.name == context_.options.monitor_key.name) {
    co_return make_error(ErrorCode::Unsafe,
                         "monitor {} uses key \"{}\"; restart every monitor with another key first",
                         context_.options.id, request.name);
  }
  co_return co_await change_keys(
      [&](AccessKeySet& keys) { return remove_key(keys, request.name); });
}

Task<Result<Epoch>> ClusterAdminService::change_keys(KeyEdit edit) {
  const Result<Epoch> epoch = co_await confirmer_.commit_edit(
      [&](StateDraft& draft) { return edit(draft.edit_cluster_record().access_keys); });
  // Heartbeat replies carry the keys, so every node with a lease has them when the caller
  // continues.
  if (epoch) co_await sleep_for(context_.scheduler, context_.options.propagation_delay);
  co_return epoch;
}

Task<Result<Epoch>> ClusterAdminService::handle_request(ReplaceMonitorRequest request) {
  std::vector<MonitorInfo> monitors = list_monitors(context_.replica);
  if (std::ranges::count(monitors, request.monitor) == 0) {
    if (std::ranges::count(monitors, request.monitor.address, &MonitorInfo::address) > 0) {
      co_return make_error(ErrorCode::InvalidArgument, "another monitor has the address {}",
                           request.monitor.address);
    }
    const Future<Result<void>> replacement;
    context_.replica.replace_member(request.monitor.id, request.monitor.address,
                                    replacement.get_callback());
    RECKON_CO_RETURN_IF_ERROR(co_await replacement);
  }
  co_return co_await publish_monitor_addresses(request.monitor.id);
}

Task<Result<Epoch>> ClusterAdminService::publish_monitor_addresses(
    std::optional<MonitorId> replaced_monitor) {
  const auto set_monitors = [this](StateDraft& draft) {
    return draft.edit_map().set_monitors(list_monitors(context_.replica));
  };
  return confirmer_.commit_edit(set_monitors, replaced_monitor);
}

}  // namespace reckon
