#include "monitor/admin/cluster_admin_service.h"

#include "map/feature_level.h"
#include "monitor/admin/key_users.h"
#include "monitor/state/names.h"
#include "monitor/state/suspended_access.h"
#include "protocol/stored_key.h"

namespace reckon {
namespace {

// Every storage node receives all keys in one frame.
constexpr size_t kMaxKeySetBytes = kMiB;

// Returns the key with only the name and the rights that `request` gives it.
AccessKey make_updated_key(const UpdateKeyRequest& request) {
  return {.name = request.name,
          .pool_rights = request.pool_rights,
          .narrow_rights = request.narrow_rights};
}

std::string describe_rights(const AccessKey& key) {
  std::string text;
  for (const NarrowRights& rights : key.list_rights()) {
    const std::string scope = rights.format_scope();
    if (rights.can_read) text += fmt::format(" read={:?}", scope);
    if (rights.can_write) {
      text += fmt::format(" {}={:?}", rights.can_delete ? "write" : "write_no_delete", scope);
    }
  }
  return text;
}

// A right may precede its pool, but must be able to name one.
Result<void> validate_rights(const StateDraft& draft, const AccessKey& key) {
  if (!key.narrow_rights.empty() &&
      draft.get_map().get_settings().feature_level < kRelease05FeatureLevel) {
    return make_error(ErrorCode::InvalidArgument,
                      "a prefix or --no-delete needs `reckon cluster finalize`");
  }
  for (const NarrowRights& rights : key.list_rights()) {
    if (rights.prefix.size() > kMaxNameSize) {
      return make_error(ErrorCode::InvalidArgument, "a prefix has {} bytes; the limit is {}",
                        rights.prefix.size(), kMaxNameSize);
    }
    const Result<void> result = validate_name("pool", rights.pool_name);
    if (result || rights.pool_name == "*") continue;
    return make_error(ErrorCode::InvalidArgument,
                      "a right applies to a pool or to \"*\", not to {:?}: {}",
                      rights.pool_name.substr(0, kMaxLabelSize), result.error().message);
  }
  return {};
}

Result<void> validate_key(const StateDraft& draft, const AccessKey& key) {
  RECKON_RETURN_IF_ERROR(validate_name("key", key.name));
  if (key.secret.size() != AccessKey::kSecretSize) {
    return make_error(ErrorCode::InvalidArgument, "a secret must have {} bytes, not {}",
                      AccessKey::kSecretSize, key.secret.size());
  }
  return validate_rights(draft, key);
}

// Suspended keys count, so that their confirmation cannot exceed the limit.
Result<void> check_key_set_size(const ClusterRecord& record, size_t added_bytes,
                                size_t allowance = 0) {
  const size_t size_bytes =
      get_encoded_size(record.access_keys) + get_encoded_size(record.suspended_access.keys);
  if (size_bytes + added_bytes <= kMaxKeySetBytes + allowance) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "the keys would exceed their total limit of {} bytes; revoke unused keys",
                    kMaxKeySetBytes);
}

Result<void> add_key(StateDraft& draft, const AccessKey& key) {
  RECKON_RETURN_IF_ERROR(validate_key(draft, key));
  ClusterRecord& record = draft.edit_cluster_record();
  if (find_suspended_key(record, key.name) != nullptr) {
    return make_error(ErrorCode::AlreadyExists,
                      "key \"{}\" already exists, and is suspended; see `reckon access list`",
                      key.name);
  }
  AccessKeySet& key_set = record.access_keys;
  const auto position = std::ranges::lower_bound(key_set.keys, key.name, {}, &AccessKey::name);
  if (position != key_set.keys.end() && position->name == key.name) {
    if (*position == key) return {};
    return make_error(ErrorCode::AlreadyExists, "key \"{}\" already exists", key.name);
  }
  RECKON_RETURN_IF_ERROR(check_key_set_size(record, get_encoded_size(key)));
  key_set.keys.insert(position, key);
  ++key_set.version;
  return {};
}

bool reduces_rights(const AccessKey& key, const AccessKey& updated_key) {
  return std::ranges::all_of(updated_key.list_rights(), [&](const NarrowRights& rights) {
    const auto has_access = [&](PoolAccess access) {
      return key.has_access(rights.pool_name, rights.prefix, access);
    };
    return (!rights.can_read || has_access(PoolAccess::Read)) &&
           (!rights.can_write ||
            has_access(rights.can_delete ? PoolAccess::Delete : PoolAccess::Write));
  });
}

size_t get_rights_size(const AccessKey& key) {
  return get_encoded_size(key.pool_rights) + get_encoded_size(key.narrow_rights);
}

// A suspended key stays suspended.
Result<void> update_key(StateDraft& draft, const AccessKey& request) {
  ClusterRecord& record = draft.edit_cluster_record();
  std::vector<AccessKey>& keys = find_suspended_key(record, request.name) != nullptr
                                     ? record.suspended_access.keys
                                     : record.access_keys.keys;
  const auto key = std::ranges::find(keys, request.name, &AccessKey::name);
  if (key == keys.end()) {
    return make_error(ErrorCode::NotFound, "key {:?} does not exist",
                      request.name.substr(0, kMaxLabelSize));
  }
  if (key->role != Role::Client) {
    return make_error(ErrorCode::InvalidArgument,
                      "key {:?} is not a client key, so its role decides its rights", request.name);
  }
  RECKON_RETURN_IF_ERROR(validate_rights(draft, request));
  const size_t old_size = get_rights_size(*key);
  const size_t new_size = get_rights_size(request);
  // A list of pools that replaces "*" is longer, and may exceed the limit by this much in total.
  const size_t allowance = reduces_rights(*key, request) ? kMaxKeySetBytes : 0;
  if (new_size > old_size) {
    RECKON_RETURN_IF_ERROR(check_key_set_size(record, new_size - old_size, allowance));
  }
  key->pool_rights = request.pool_rights;
  key->narrow_rights = request.narrow_rights;
  ++record.access_keys.version;
  return {};
}

Result<void> remove_key(StateDraft& draft, const std::string& name) {
  ClusterRecord& record = draft.edit_cluster_record();
  if (find_suspended_key(record, name) != nullptr) {
    return resolve_suspended_access(record, {.is_confirmed = false, .key_names = {name}});
  }
  AccessKeySet& key_set = record.access_keys;
  const auto key = std::ranges::find(key_set.keys, name, &AccessKey::name);
  if (key == key_set.keys.end()) return {};
  if (key->role != Role::Client && key->role != Role::Gateway &&
      std::ranges::count(key_set.keys, key->role, &AccessKey::role) == 1) {
    return make_error(ErrorCode::Unsafe,
                      "key \"{}\" is the last one with its role; create its replacement first",
                      name);
  }
  if (key->role == Role::Node) RECKON_RETURN_IF_ERROR(check_no_node_uses_key(draft, name));
  key_set.keys.erase(key);
  ++key_set.version;
  return {};
}

}  // namespace

Task<Result<ClusterSettings>> ClusterAdminService::handle_request(UpdateSettingsRequest request) {
  if (!request.is_in_maintenance && !request.is_damping_enabled) {
    RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return context_.state.get_settings();
  }
  const std::string description = "set" +
                                  describe_setting("maintenance", request.is_in_maintenance) +
                                  describe_setting("damping", request.is_damping_enabled);
  const Result<Epoch> epoch = co_await changes_.commit_edit(
      request.origin, description, [&](StateDraft& draft) -> Result<void> {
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
  const AccessKey& key = request.key;
  co_return co_await change_keys(request.origin,
                                 fmt::format("create key {:?}{}", key.name, describe_rights(key)),
                                 [&](StateDraft& draft) { return add_key(draft, key); });
}

Task<Result<Epoch>> ClusterAdminService::handle_request(UpdateKeyRequest request) {
  const AccessKey key = make_updated_key(request);
  co_return co_await change_keys(
      request.origin, fmt::format("update key {:?}{}", request.name, describe_rights(key)),
      [&](StateDraft& draft) { return update_key(draft, key); });
}

Task<Result<std::vector<AccessKey>>> ClusterAdminService::handle_request(
    ListKeysRequest /*request*/) {
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  std::vector<AccessKey> keys = context_.state.get_cluster_record().access_keys.keys;
  for (AccessKey& key : keys) key.secret.clear();
  co_return keys;
}

Task<Result<Epoch>> ClusterAdminService::handle_request(RevokeKeyRequest request) {
  RECKON_CO_RETURN_IF_ERROR(co_await check_no_monitor_uses_key(context_, request.name));
  co_return co_await change_keys(
      request.origin, fmt::format("revoke key {:?}", request.name),
      [&](StateDraft& draft) { return remove_key(draft, request.name); });
}

Task<Result<SuspendedAccess>> ClusterAdminService::handle_request(
    ListSuspendedAccessRequest /*request*/) {
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  SuspendedAccess suspended = context_.state.get_cluster_record().suspended_access;
  for (AccessKey& key : suspended.keys) key.secret.clear();
  co_return suspended;
}

Task<Result<Epoch>> ClusterAdminService::handle_request(ResolveSuspendedAccessRequest request) {
  std::string description = request.is_confirmed ? "confirm access" : "discard access";
  for (const PoolId pool : request.pools) {
    description += " bucket=" + describe_pool(*context_.state.get_map(), pool);
  }
  for (const std::string& name : request.key_names) description += fmt::format(" key={:?}", name);
  co_return co_await change_keys(request.origin, std::move(description), [&](StateDraft& draft) {
    return resolve_suspended_access(draft.edit_cluster_record(), request);
  });
}

Task<Result<Epoch>> ClusterAdminService::change_keys(ChangeOrigin origin, std::string description,
                                                     KeyEdit edit) {
  const Result<Epoch> epoch =
      co_await changes_.commit_edit(std::move(origin), std::move(description), std::move(edit));
  // Heartbeat replies carry the keys, so every node with a lease has them when the caller
  // continues.
  if (epoch) co_await sleep_for(context_.scheduler, context_.options.propagation_delay);
  co_return epoch;
}

}  // namespace reckon
