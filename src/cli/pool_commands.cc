#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/map_format.h"
#include "reckon/client.h"

namespace reckon {
namespace {

struct CreateArguments : AdminArguments {
  std::string name;
  std::optional<uint32_t> pg_count;
  uint32_t replica_count = 3;
  std::string failure_domain = "rack";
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
  if (arguments.prints_json) {
    print_json(make_pool_array(**map));
  } else {
    print_pool_table(**map);
  }
  return {};
}

Result<void> check_pool_is_empty(const DeleteArguments& arguments) {
  const auto client = Client::open(arguments.connection.config_path);
  RECKON_RETURN_IF_ERROR(client);
  const Result<ListPage> page =
      (*client)->list(arguments.name, {.limit = 1, .timeout = arguments.connection.timeout});
  RECKON_RETURN_IF_ERROR(page);
  if (page->objects.empty() && !page->next_start_after) return {};
  return make_error(ErrorCode::Unsafe,
                    "pool \"{}\" has objects; --delete-objects deletes them permanently",
                    arguments.name);
}

Result<void> run_pool_delete(AdminConnection& admin, const DeleteArguments& arguments) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  const PoolInfo* const pool = (*map)->find_pool(arguments.name);
  if (pool == nullptr) {
    return make_error(ErrorCode::PoolNotFound, "pool {:?} does not exist", arguments.name);
  }
  if (!arguments.deletes_objects) RECKON_RETURN_IF_ERROR(check_pool_is_empty(arguments));
  return print_change(arguments, admin.call_leader(DeletePoolRequest{pool->id}),
                      fmt::format("deleted pool \"{}\"", pool->name));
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
  const Command pool = root.add_group("pool", "Create, list and delete pools");
  add_create_command(pool);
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
