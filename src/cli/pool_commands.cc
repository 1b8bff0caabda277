#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/map_format.h"
#include "cli/pool_usage.h"
#include "config/quantity.h"

namespace reckon {
namespace {

struct CreateArguments : AdminArguments {
  std::string name;
  std::optional<uint32_t> pg_count;
  uint32_t replica_count = 3;
  std::string failure_domain = "rack";
};

struct SetArguments : AdminArguments {
  std::string name;
  std::optional<std::string> protection;
  std::optional<std::string> quota;
};

struct DeleteArguments : AdminArguments {
  std::string name;
  bool deletes_objects = false;
};

Result<void> run_pool_create(AdminConnection& admin, const CreateArguments& arguments) {
  const Result<PoolInfo> pool = admin.call_leader(CreatePoolRequest{
      .name = arguments.name,
      .pg_count = arguments.pg_count.value_or(0),
      .replica_count = arguments.replica_count,
      .failure_domain =
          arguments.failure_domain == "rack" ? FailureDomain::Rack : FailureDomain::Host});
  RECKON_RETURN_IF_ERROR(pool);
  if (arguments.prints_json) {
    print_json(make_pool_json(*pool));
  } else {
    fmt::print("pool \"{}\" has id {}, {} pgs and {} replicas, one per {}\n", pool->name, pool->id,
               pool->pg_count, pool->replica_count, arguments.failure_domain);
  }
  return {};
}

Result<void> run_pool_list(AdminConnection& admin, const AdminArguments& arguments) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  const std::map<PoolId, PoolUsage> usage_by_pool = fetch_pool_usage(admin, **map);
  Json pools = make_pool_array(**map);
  std::vector<TableRow> rows = make_pool_table((*map)->get_pools());
  rows[0].insert(rows[0].end(), {"OBJECTS", "SIZE", "UPLOADS"});
  for (size_t index = 0; index < pools.size(); ++index) {
    const auto usage = usage_by_pool.find((*map)->get_pools()[index].id);
    const bool is_known = usage != usage_by_pool.end();
    pools[index]["object_count"] = is_known ? Json(usage->second.objects.object_count) : Json();
    pools[index]["size_bytes"] = is_known ? Json(usage->second.objects.size_bytes) : Json();
    pools[index]["upload_bytes"] = is_known ? Json(usage->second.upload_bytes) : Json();
    rows[index + 1].push_back(is_known ? fmt::to_string(usage->second.objects.object_count) : "-");
    rows[index + 1].push_back(is_known ? format_approximate_size(usage->second.objects.size_bytes)
                                       : "-");
    rows[index + 1].push_back(is_known ? format_approximate_size(usage->second.upload_bytes) : "-");
  }
  if (arguments.prints_json) {
    print_json(pools);
  } else {
    print_table(rows);
  }
  return {};
}

// The request that follows names the id, so no retry of it can reach a re-created pool.
Result<PoolId> resolve_pool(AdminConnection& admin, const std::string& name) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  if (const PoolInfo* const pool = (*map)->find_pool(name)) return pool->id;
  return make_error(ErrorCode::PoolNotFound, "pool {:?} does not exist", name);
}

Result<void> run_pool_set(AdminConnection& admin, const SetArguments& arguments) {
  if (!arguments.protection && !arguments.quota) {
    return make_error(ErrorCode::InvalidArgument,
                      "no setting to change; see `reckon pool set --help`");
  }
  UpdatePoolRequest request;
  if (arguments.protection) request.is_protected = arguments.protection == "on";
  if (arguments.quota) {
    const Result<uint64_t> quota_bytes = parse_size(*arguments.quota);
    RECKON_RETURN_IF_ERROR(quota_bytes);
    request.quota_bytes = *quota_bytes;
  }
  const Result<PoolId> id = resolve_pool(admin, arguments.name);
  RECKON_RETURN_IF_ERROR(id);
  request.pool = *id;
  const Result<PoolInfo> pool = admin.call_leader(request);
  RECKON_RETURN_IF_ERROR(pool);
  if (arguments.prints_json) {
    print_json(make_pool_json(*pool));
  } else {
    print_pool_table({&*pool, 1});
  }
  return {};
}

Result<void> run_pool_delete(AdminConnection& admin, const DeleteArguments& arguments) {
  const Result<PoolId> id = resolve_pool(admin, arguments.name);
  RECKON_RETURN_IF_ERROR(id);
  const Result<Epoch> epoch = admin.call_leader(DeletePoolRequest{*id, arguments.deletes_objects});
  if (has_error_code(epoch, ErrorCode::OutcomeUnknown)) {
    return make_error(ErrorCode::OutcomeUnknown,
                      "the deletion of pool {:?} has not finished. If it has begun, the monitors "
                      "continue it, and `reckon status` shows what it waits for ({})",
                      arguments.name, epoch.error().message);
  }
  return print_change(arguments, epoch, fmt::format("deleted pool \"{}\"", arguments.name));
}

void add_set_command(Command pool) {
  const Command set = pool.add_subcommand(
      "set", "Change the settings of a pool",
      "reckon pool set videos --protected on\nreckon pool set videos --quota 10TiB");
  SetArguments& arguments = set_admin_action(set, run_pool_set);
  set.add_option("NAME", arguments.name, "Name of the pool").set_required();
  set.add_option("--protected", arguments.protection, "Refuse to delete the pool or its bucket")
      .set_choices({"on", "off"});
  set.add_option("--quota", arguments.quota,
                 "Refuse puts once the objects total this size; 0 removes the quota")
      .set_value_name("SIZE");
}

void add_create_command(Command pool) {
  const Command create = pool.add_subcommand(
      "create", "Create a pool, unless it exists with the same settings",
      "reckon pool create videos\nreckon pool create scratch --pgs 64 --replicas 2");
  CreateArguments& arguments = set_admin_action(create, run_pool_create);
  create.add_option("NAME", arguments.name, "Letters, digits, '-', '_' and '.'").set_required();
  create
      .add_option("--pgs", arguments.pg_count,
                  "Placement group count, a power of two; by default 32 to 64 for each node")
      .set_range(1, kMaxPgCount);
  create.add_option("--replicas", arguments.replica_count, "Copies of each object")
      .set_range(1, kMaxReplicaCount);
  create.add_option("--failure-domain", arguments.failure_domain, "What no two copies share")
      .set_choices({"rack", "host"});
}

}  // namespace

void add_pool_commands(Command root) {
  const Command pool = root.add_group("pool", "Create, list, change and delete pools");
  add_create_command(pool);
  add_set_command(pool);
  set_admin_action(pool.add_subcommand("list", "List the pools", "reckon pool list --json"),
                   run_pool_list);

  const Command remove =
      pool.add_subcommand("delete", "Delete an empty pool",
                          "reckon pool delete videos\nreckon pool delete scratch --delete-objects");
  DeleteArguments& arguments = set_admin_action(remove, run_pool_delete);
  remove.add_option("NAME", arguments.name, "Name of the pool").set_required();
  remove.add_flag("--delete-objects", arguments.deletes_objects,
                  "Delete the pool even if it has objects; this cannot be undone");
}

}  // namespace reckon
