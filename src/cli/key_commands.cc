#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/access_propagation.h"
#include "cli/command_groups.h"
#include "cli/key_format.h"
#include "cli/object_argument.h"
#include "config/secret.h"
#include "map/feature_level.h"
#include "protocol/gateway_messages.h"

namespace reckon {
namespace {

struct RightsArguments : AdminArguments {
  std::string name;
  std::vector<std::string> readable_scopes;
  std::vector<std::string> writable_scopes;
  bool forbids_deletion = false;
};

struct KeyCreateArguments : RightsArguments {
  std::string role = "client";
  std::optional<std::string> output_path;
};

struct RevokeArguments : AdminArguments {
  std::string name;
};

// Returns a key that has only its name and its rights.
Result<AccessKey> parse_rights(const RightsArguments& arguments) {
  if (arguments.forbids_deletion && arguments.writable_scopes.empty()) {
    return make_error(ErrorCode::InvalidArgument, "--no-delete needs --write");
  }
  std::map<std::string, PoolRights> pool_rights;
  std::map<std::pair<std::string, std::string>, NarrowRights> narrow_rights;
  for (const bool is_write : {false, true}) {
    for (const std::string& scope :
         is_write ? arguments.writable_scopes : arguments.readable_scopes) {
      const auto [pool, prefix] = parse_prefix_argument(scope);
      // An unset shell variable must not grant the whole pool.
      if (prefix.empty() && scope != pool) {
        return make_error(ErrorCode::InvalidArgument,
                          "{:?} has an empty prefix; write {:?} for the whole pool", scope, pool);
      }
      if (prefix.ends_with('*')) {
        return make_error(ErrorCode::InvalidArgument,
                          "{:?} ends with '*', but a prefix has no wildcards; omit it", scope);
      }
      if (prefix.empty() && !(is_write && arguments.forbids_deletion)) {
        PoolRights& rights = pool_rights.try_emplace(pool, PoolRights{pool}).first->second;
        (is_write ? rights.can_write : rights.can_read) = true;
        continue;
      }
      NarrowRights& rights =
          narrow_rights.try_emplace({pool, prefix}, NarrowRights{pool, prefix}).first->second;
      (is_write ? rights.can_write : rights.can_read) = true;
      rights.can_delete = is_write && !arguments.forbids_deletion;
    }
  }
  AccessKey key{.name = arguments.name};
  for (const auto& [pool, rights] : pool_rights) key.pool_rights.push_back(rights);
  for (const auto& [scope, rights] : narrow_rights) key.narrow_rights.push_back(rights);
  return key;
}

// A leader of an earlier release would accept the request, and ignore those rights.
Result<void> check_narrow_rights_support(AdminConnection& admin, const AccessKey& key) {
  if (key.narrow_rights.empty()) return {};
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  if ((*map)->get_feature_level() >= kRelease05FeatureLevel) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "a prefix or --no-delete needs `reckon cluster finalize`");
}

Result<AccessKey> generate_key(const KeyCreateArguments& arguments) {
  Result<AccessKey> key = parse_rights(arguments);
  RECKON_RETURN_IF_ERROR(key);
  key->secret = generate_secret();
  key->role = static_cast<Role>(std::ranges::find(get_role_names(), arguments.role) -
                                get_role_names().begin());
  if ((key->role == Role::Client) == key->list_rights().empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "a client key needs --read or --write, and other roles take neither");
  }
  return key;
}

// Writes the file first, so that no key exists whose secret was not saved.
Result<void> create_key_with_config(AdminConnection& admin, const AccessKey& key,
                                    const std::string& path) {
  std::error_code ignored_error;
  if (std::filesystem::exists(path, ignored_error)) {
    return make_error(ErrorCode::AlreadyExists, "{} exists, and may hold another key", path);
  }
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  const ClientConfig config{.monitor_addresses = list_monitor_addresses(**map), .key = key};
  RECKON_RETURN_IF_ERROR(save_client_config(path, config));

  const Result<Epoch> epoch = admin.call_leader(CreateKeyRequest{key});
  if (epoch) return {};
  // Without an answer, the key may have been created.
  if (epoch.error().code != ErrorCode::OutcomeUnknown) std::filesystem::remove(path, ignored_error);
  return forward_error(epoch);
}

Result<void> run_key_create(AdminConnection& admin, const KeyCreateArguments& arguments) {
  const Result<AccessKey> key = generate_key(arguments);
  RECKON_RETURN_IF_ERROR(key);
  RECKON_RETURN_IF_ERROR(check_narrow_rights_support(admin, *key));
  std::vector<TableRow> rows{{"name", key->name}, {"role", arguments.role}};
  if (arguments.output_path) {
    RECKON_RETURN_IF_ERROR(create_key_with_config(admin, *key, *arguments.output_path));
    rows.push_back({"config", *arguments.output_path});
  } else {
    RECKON_RETURN_IF_ERROR(admin.call_leader(CreateKeyRequest{*key}));
    rows.push_back({"secret", format_secret(key->secret)});
  }
  if (const std::optional<std::string> s3_secret = derive_s3_secret(*key)) {
    rows.push_back({"access_key_id", key->name});
    rows.push_back({"secret_access_key", *s3_secret});
  }

  if (arguments.prints_json) {
    Json json = make_key_json(*key);
    for (const TableRow& row : rows) json[row.front()] = row.back();
    print_json(json);
  } else {
    print_table(rows);
  }
  return {};
}

Result<void> run_key_list(AdminConnection& admin, const AdminArguments& arguments) {
  const Result<std::vector<AccessKey>> keys = admin.call_leader(ListKeysRequest{});
  RECKON_RETURN_IF_ERROR(keys);
  if (arguments.prints_json) {
    print_json(make_key_array(*keys));
  } else {
    print_key_table(*keys);
  }
  return {};
}

// A suspended key exists too.
Result<void> check_key_exists(AdminConnection& admin, const std::string& name) {
  const Result<std::vector<AccessKey>> keys = admin.call_leader(ListKeysRequest{});
  RECKON_RETURN_IF_ERROR(keys);
  if (std::ranges::count(*keys, name, &AccessKey::name) > 0) return {};
  const Result<SuspendedAccess> suspended = admin.call_leader(ListSuspendedAccessRequest{});
  RECKON_RETURN_IF_ERROR(suspended);
  if (std::ranges::count(suspended->keys, name, &AccessKey::name) > 0) return {};
  return make_error(ErrorCode::NotFound, "key {:?} does not exist", name);
}

Result<void> run_key_revoke(AdminConnection& admin, const RevokeArguments& arguments) {
  RECKON_RETURN_IF_ERROR(check_key_exists(admin, arguments.name));
  if (arguments.name == admin.get_key_name()) {
    return make_error(ErrorCode::Unsafe, "key \"{}\" cannot revoke itself; use another admin key",
                      arguments.name);
  }
  return print_access_change(admin, arguments, admin.call_leader(RevokeKeyRequest{arguments.name}),
                             fmt::format("revoked key \"{}\"", arguments.name));
}

Result<void> run_key_update(AdminConnection& admin, const RightsArguments& arguments) {
  const Result<AccessKey> key = parse_rights(arguments);
  RECKON_RETURN_IF_ERROR(key);
  if (key->list_rights().empty()) {
    return make_error(
        ErrorCode::InvalidArgument,
        "a client key needs --read or --write; `reckon key revoke` removes all rights");
  }
  RECKON_RETURN_IF_ERROR(check_narrow_rights_support(admin, *key));
  const UpdateKeyRequest request{
      .name = key->name, .pool_rights = key->pool_rights, .narrow_rights = key->narrow_rights};
  return print_access_change(admin, arguments, admin.call_leader(request),
                             fmt::format("updated key \"{}\"", arguments.name));
}

void add_rights_options(Command command, RightsArguments& arguments) {
  command
      .add_option("--read", arguments.readable_scopes,
                  "Objects that a client may read and list; * is every pool")
      .set_value_name("POOL[/PREFIX]");
  command
      .add_option("--write", arguments.writable_scopes,
                  "Objects that a client may write and delete; * is every pool")
      .set_value_name("POOL[/PREFIX]");
  command.add_flag("--no-delete", arguments.forbids_deletion,
                   "Let --write only create objects, and not delete, overwrite or expire them");
}

void add_update_command(Command key) {
  const Command update =
      key.add_subcommand("update", "Replace all rights of a client key, and keep its secret",
                         "reckon key update transcoder --read '*' --write videos --write previews");
  RightsArguments& arguments = set_admin_action(update, run_key_update);
  update.add_option("NAME", arguments.name, "Name of the key").set_required();
  add_rights_options(update, arguments);
}

void add_key_create_command(Command key) {
  const Command create = key.add_subcommand(
      "create", "Create a key, and print its secret and its S3 credentials once",
      "reckon key create transcoder --read '*' --write videos --output transcoder.toml\n"
      "reckon key create ingest --write videos/incoming/ --no-delete\n"
      "reckon key create admin-2 --role admin --output admin-2.toml");
  KeyCreateArguments& arguments = set_admin_action(create, run_key_create);
  create.add_option("NAME", arguments.name, "Letters, digits, '-', '_' and '.'").set_required();
  create.add_option("--role", arguments.role, "What the key acts as").set_choices(get_role_names());
  add_rights_options(create, arguments);
  create
      .add_option("--output", arguments.output_path,
                  "Write the secret to a new file for --config instead")
      .set_value_name("FILE");
}

}  // namespace

void add_key_commands(Command root) {
  const Command key = root.add_group("key", "Create, list, update and revoke access keys");
  add_key_create_command(key);
  add_update_command(key);
  set_admin_action(key.add_subcommand("list", "List the keys and their rights", "reckon key list"),
                   run_key_list);
  const Command revoke = key.add_subcommand("revoke", "Delete a key and close its connections",
                                            "reckon key revoke transcoder");
  revoke.add_option("NAME", set_admin_action(revoke, run_key_revoke).name, "Name of the key")
      .set_required();
}

}  // namespace reckon
