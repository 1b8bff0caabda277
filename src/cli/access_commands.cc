// `reckon access`.

#include <nlohmann/json.hpp>

#include "cli/access_propagation.h"
#include "cli/command_groups.h"
#include "cli/key_format.h"
#include "daemon/daemon_config.h"

namespace reckon {
namespace {

struct AccessArguments : AdminArguments {
  bool uses_monitor_key = false;
  std::vector<std::string> key_names;
  std::vector<std::string> bucket_names;
  bool selects_all = false;
};

struct ForgetArguments : AdminArguments {
  std::string gateway_name;
};

struct SuspendedListing {
  std::vector<AccessKey> keys;
  // By name.
  std::map<std::string, std::pair<PoolId, BucketAccess>> buckets;
};

Result<SuspendedListing> fetch_listing(AdminConnection& admin) {
  Result<SuspendedAccess> suspended = admin.call_leader(ListSuspendedAccessRequest{});
  RECKON_RETURN_IF_ERROR(suspended);
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  SuspendedListing listing{std::move(suspended->keys)};
  for (const auto& [id, access] : suspended->buckets) {
    if (const PoolInfo* pool = (*map)->find_pool(id)) listing.buckets[pool->name] = {id, access};
  }
  return listing;
}

std::string describe_publicity(const BucketAccess& access) {
  if (access.is_public) return access.policy ? "yes, and by policy" : "yes";
  return access.policy ? "by policy" : "no";
}

Result<void> run_access_list(AdminConnection& admin, const AccessArguments& arguments) {
  const Result<SuspendedListing> listing = fetch_listing(admin);
  RECKON_RETURN_IF_ERROR(listing);
  Json buckets = Json::array();
  std::vector<TableRow> rows{{"BUCKET", "PUBLIC", "CORS ORIGINS"}};
  for (const auto& [name, bucket] : listing->buckets) {
    const BucketAccess& access = bucket.second;
    std::set<std::string> origins;
    for (const CorsRule& rule : access.cors_rules) {
      origins.insert(rule.origins.begin(), rule.origins.end());
    }
    buckets.push_back({{"name", name},
                       {"public", access.is_public},
                       {"cors_origins", origins},
                       {"policy", access.policy ? Json(access.policy->document) : Json()}});
    rows.push_back({name, describe_publicity(access),
                    origins.empty() ? "-" : fmt::to_string(fmt::join(origins, ","))});
  }
  if (arguments.prints_json) {
    print_json({{"keys", make_key_array(listing->keys)}, {"buckets", buckets}});
  } else if (listing->keys.empty() && buckets.empty()) {
    fmt::print("no access is suspended\n");
  } else {
    print_key_table(listing->keys);
    fmt::print("\n");
    print_table(rows);
  }
  return {};
}

template <bool kIsConfirmed>
Result<void> run_resolution(AdminConnection& admin, const AccessArguments& arguments) {
  if (arguments.selects_all != (arguments.key_names.empty() && arguments.bucket_names.empty())) {
    return make_error(ErrorCode::InvalidArgument, "pass either --all, or --key or --bucket");
  }
  const Result<SuspendedListing> listing = fetch_listing(admin);
  RECKON_RETURN_IF_ERROR(listing);
  ResolveSuspendedAccessRequest request{kIsConfirmed,
                                        {arguments.key_names.begin(), arguments.key_names.end()}};
  for (const std::string& name : arguments.bucket_names) {
    const auto bucket = listing->buckets.find(name);
    if (bucket == listing->buckets.end()) {
      return make_error(ErrorCode::NotFound, "bucket {:?} has no suspended settings", name);
    }
    request.pools.insert(bucket->second.first);
  }
  if (arguments.selects_all) {
    for (const AccessKey& key : listing->keys) request.key_names.insert(key.name);
    for (const auto& [name, bucket] : listing->buckets) request.pools.insert(bucket.first);
  }
  return print_change(arguments, admin.call_leader(request),
                      fmt::format("{} the suspended access (keys: {}, buckets: {})",
                                  kIsConfirmed ? "confirmed" : "discarded",
                                  request.key_names.size(), request.pools.size()));
}

Result<void> run_access_forget(AdminConnection& admin, const ForgetArguments& arguments) {
  return print_change(arguments, admin.call_leader(ForgetGatewayRequest{arguments.gateway_name}),
                      fmt::format("gateway {:?} now counts as stopped", arguments.gateway_name));
}

Result<ClientConfig> load_connection_config(const AccessArguments& arguments) {
  const std::string& path = arguments.connection.config_path;
  if (!arguments.uses_monitor_key) return load_client_config(path);
  return load_monitor_config(path, {}).map(
      [](const MonitorConfig& config) { return config.daemon.connection; });
}

// As set_admin_action(), but also for a monitor's key, since every admin key may be suspended.
template <Result<void> (*kRun)(AdminConnection&, const AccessArguments&)>
AccessArguments& set_access_action(Command command) {
  AccessArguments& arguments =
      command.set_action<AccessArguments>([](const AccessArguments& parsed) -> Result<void> {
        const Result<ClientConfig> config = load_connection_config(parsed);
        RECKON_RETURN_IF_ERROR(config);
        AdminConnection admin(*config, parsed.connection.timeout);
        return kRun(admin, parsed);
      });
  command.add_connection_options(arguments.connection);
  command.add_flag("--as-monitor", arguments.uses_monitor_key,
                   "--config is a monitor's file; for use while every admin key is suspended");
  command.add_json_flag(arguments.prints_json);
  return arguments;
}

template <bool kIsConfirmed>
void set_resolution_action(Command command) {
  AccessArguments& arguments = set_access_action<run_resolution<kIsConfirmed>>(command);
  command.add_option("--key", arguments.key_names, "Suspended keys").set_value_name("NAME");
  command.add_option("--bucket", arguments.bucket_names, "Buckets with suspended settings")
      .set_value_name("NAME");
  command.add_flag("--all", arguments.selects_all, "Everything in `reckon access list`");
}

}  // namespace

void add_access_commands(Command root) {
  const Command access =
      root.add_group("access", "Check revocations, and restore access after `monitor recover`");
  set_admin_action(
      access.add_subcommand("check", "Name the processes that lack the current keys and buckets",
                            "reckon access check"),
      print_access_propagation);
  const Command forget =
      access.add_subcommand("forget", "Declare that an unconfirmed gateway has stopped",
                            "reckon access forget 0.0.0.0:9000@edge-1/5f3a09c2");
  forget
      .add_option("GATEWAY", set_admin_action(forget, run_access_forget).gateway_name,
                  "The name that `reckon access check` prints")
      .set_required();
  set_access_action<run_access_list>(access.add_subcommand(
      "list", "List the keys and bucket settings that are suspended", "reckon access list"));
  set_resolution_action<true>(access.add_subcommand(
      "confirm", "Make suspended keys and bucket settings valid again",
      "reckon access confirm --key transcoder --bucket trailers\nreckon access confirm --all"));
  set_resolution_action<false>(
      access.add_subcommand("discard", "Delete suspended keys and bucket settings",
                            "reckon access discard --key contractor --bucket reports"));
}

}  // namespace reckon
