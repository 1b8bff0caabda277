#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/map_format.h"
#include "cli/placement_change.h"
#include "cli/pool_usage.h"
#include "config/quantity.h"
#include "erasure/profile.h"
#include "map/pg_layout.h"
#include "map/replica_count_change.h"
#include "map/split_rules.h"
#include "map/zone_rules.h"

namespace reckon {
namespace {

struct CodingArguments {
  std::optional<std::string> erasure_code;
  std::optional<std::string> encode_after;
  std::optional<std::string> min_coded_size;

  bool is_empty() const { return !erasure_code && !encode_after && !min_coded_size; }
};

struct CreateArguments : AdminArguments {
  std::string name;
  std::optional<uint32_t> pg_count;
  std::optional<std::string> autoscaling;
  uint32_t replica_count = 3;
  std::optional<std::string> failure_domain;
  CodingArguments coding;
};

struct SetArguments : AdminArguments {
  std::string name;
  std::optional<std::string> protection;
  std::optional<std::string> quota;
  std::optional<std::string> failure_domain;
  std::optional<uint32_t> pg_count;
  std::optional<std::string> autoscaling;
  std::optional<uint32_t> replica_count;
  bool ignores_capacity = false;
  CodingArguments coding;
};

struct DeleteArguments : AdminArguments {
  std::string name;
  bool deletes_objects = false;
};

FailureDomain parse_failure_domain(std::string_view name) {
  if (name == "zone") return FailureDomain::Zone;
  return name == "rack" ? FailureDomain::Rack : FailureDomain::Host;
}

std::optional<bool> parse_switch(const std::optional<std::string>& text) {
  return text ? std::optional(text == "on") : std::nullopt;
}

void add_autoscale_option(Command command, std::optional<std::string>& text) {
  command
      .add_option("--autoscale", text,
                  "Split the pgs as the pool's data, its load or the cluster grows")
      .set_choices({"on", "off"});
}

Option add_failure_domain_option(Command command, std::optional<std::string>& name,
                                 const std::string& description) {
  return command.add_option("--failure-domain", name, description)
      .set_choices({"zone", "rack", "host"});
}

void add_coding_options(Command command, CodingArguments& arguments) {
  command
      .add_option("--erasure-code", arguments.erasure_code,
                  "Store old, large data as K data and M parity shards; this cannot be undone")
      .set_value_name("K+M");
  command
      .add_option("--encode-after", arguments.encode_after,
                  "Age at which data is erasure-coded (default: 1d)")
      .set_value_name("DURATION");
  command
      .add_option("--min-coded-size", arguments.min_coded_size,
                  "Smaller objects and chunks stay replicated (default: 256KiB)")
      .set_value_name("SIZE");
}

template <typename T>
Result<void> parse_setting(const std::optional<std::string>& text,
                           Result<T> (*parse_text)(std::string_view), std::optional<T>& value) {
  if (!text) return {};
  return parse_text(*text).map([&](T parsed) { value = parsed; });
}

Result<std::optional<CodingChange>> build_coding_change(AdminConnection& admin,
                                                        const CodingArguments& arguments) {
  if (arguments.is_empty()) return std::nullopt;
  CodingChange change;
  RECKON_RETURN_IF_ERROR(
      parse_setting(arguments.erasure_code, parse_erasure_profile, change.profile));
  RECKON_RETURN_IF_ERROR(
      parse_setting(arguments.encode_after, parse_duration, change.encode_after));
  RECKON_RETURN_IF_ERROR(
      parse_setting(arguments.min_coded_size, parse_size, change.min_coded_size_bytes));
  // A leader of the preceding release would ignore the change.
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  RECKON_RETURN_IF_ERROR(check_supports_coding((*map)->get_settings()));
  return change;
}

// A leader of release 0.4 would ignore the request.
Result<void> check_leader_can_split(AdminConnection& admin) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  if ((*map)->get_feature_level() >= kRelease05FeatureLevel) return {};
  return check_can_split_pgs(MapEditor(*map));
}

Result<void> run_pool_create(AdminConnection& admin, const CreateArguments& arguments) {
  const FailureDomain domain = parse_failure_domain(arguments.failure_domain.value_or("rack"));
  if (domain == FailureDomain::Zone) {
    // A leader of the preceding release could not name the remedy.
    const Result<MapPointer> map = admin.read_map();
    RECKON_RETURN_IF_ERROR(map);
    RECKON_RETURN_IF_ERROR(check_accepts_zone_pool(MapEditor(*map)));
  }
  const auto coding = build_coding_change(admin, arguments.coding);
  RECKON_RETURN_IF_ERROR(coding);
  const std::optional<bool> is_autoscaled = parse_switch(arguments.autoscaling);
  if (is_autoscaled == true) RECKON_RETURN_IF_ERROR(check_leader_can_split(admin));
  const Result<PoolInfo> pool =
      admin.call_leader(CreatePoolRequest{.name = arguments.name,
                                          .pg_count = arguments.pg_count.value_or(0),
                                          .replica_count = arguments.replica_count,
                                          .failure_domain = domain,
                                          .uses_default_failure_domain = !arguments.failure_domain,
                                          .coding = *coding,
                                          .is_autoscaled = is_autoscaled});
  RECKON_RETURN_IF_ERROR(pool);
  if (arguments.prints_json) {
    print_json(make_pool_json(*pool));
  } else {
    fmt::print("pool \"{}\" has id {}, {} pgs and {} replicas, one per {}{}\n", pool->name,
               pool->id, get_pg_count(*pool), pool->replica_count,
               format_failure_domain(pool->failure_domain),
               pool->coding ? ", and erasure code " + format_coding(*pool->coding) : "");
  }
  return {};
}

Result<void> run_pool_list(AdminConnection& admin, const AdminArguments& arguments) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  const std::map<PoolId, PoolUsage> usage_by_pool = fetch_pool_usage(admin, **map);
  Json pools = make_pool_array(**map);
  std::vector<TableRow> rows = make_pool_table((*map)->get_pools());
  const bool has_coded_pool = std::ranges::any_of(
      (*map)->get_pools(), [](const PoolInfo& pool) { return pool.coding.has_value(); });
  rows[0].insert(rows[0].end(), {"OBJECTS", "SIZE", "UPLOADS"});
  if (has_coded_pool) rows[0].insert(rows[0].end(), {"CODED", "TO ENCODE", "STORED"});
  for (size_t index = 0; index < pools.size(); ++index) {
    const PoolInfo& pool = (*map)->get_pools()[index];
    const bool is_known = usage_by_pool.contains(pool.id);
    const PoolUsage usage = is_known ? usage_by_pool.at(pool.id) : PoolUsage();
    TableRow& row = rows[index + 1];
    pools[index]["object_count"] = is_known ? Json(usage.objects.object_count) : Json();
    row.push_back(is_known ? fmt::to_string(usage.objects.object_count) : "-");
    const auto add_size = [&](const char* name, uint64_t size_bytes, bool has_column) {
      pools[index][name] = is_known ? Json(size_bytes) : Json();
      if (has_column) row.push_back(is_known ? format_approximate_size(size_bytes) : "-");
    };
    add_size("size_bytes", usage.objects.size_bytes, true);
    add_size("upload_bytes", usage.upload_bytes, true);
    add_size("coded_bytes", usage.coded_bytes, has_coded_pool);
    add_size("pending_encode_bytes", usage.pending_encode_bytes, has_coded_pool);
    add_size("stored_bytes", usage.compute_stored_bytes(pool), has_coded_pool);
  }
  if (arguments.prints_json) {
    print_json(pools);
  } else {
    print_table(rows);
  }
  return {};
}

// The request that follows names the id, so no retry of it can reach a re-created pool.
Result<PoolInfo> resolve_pool(AdminConnection& admin, const std::string& name) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  if (const PoolInfo* const pool = (*map)->find_pool(name)) return *pool;
  return make_error(ErrorCode::PoolNotFound, "pool {:?} does not exist", name);
}

// A leader of release 0.4 would ignore a new domain or count, so this checks the feature level too.
Result<void> check_conversion(AdminConnection& admin, const SetArguments& arguments, PoolInfo pool,
                              const UpdatePoolRequest& request) {
  const FailureDomain domain = request.failure_domain.value_or(pool.failure_domain);
  const uint32_t replica_count = request.replica_count.value_or(get_target_replica_count(pool));
  const bool adds_copies = domain != pool.failure_domain || replica_count > pool.replica_count;
  if (!adds_copies && replica_count == get_target_replica_count(pool)) return {};
  const Result<NodeListing> listing = fetch_all_nodes(admin);
  RECKON_RETURN_IF_ERROR(listing);
  MapEditor editor(listing->map);
  RECKON_RETURN_IF_ERROR(change_failure_domain(editor, pool, domain));
  RECKON_RETURN_IF_ERROR(set_target_replica_count(editor, pool, replica_count));
  if (arguments.ignores_capacity || !adds_copies) return {};
  pool.conversion.reset();
  pool.replica_change.reset();
  pool.replica_count = replica_count;
  RECKON_RETURN_IF_ERROR(editor.update_pool(pool));
  return check_capacity_after_move(*listing, *editor.build_map());
}

Result<void> run_pool_set(AdminConnection& admin, const SetArguments& arguments) {
  if (!arguments.protection && !arguments.quota && !arguments.failure_domain &&
      !arguments.replica_count && !arguments.pg_count && !arguments.autoscaling &&
      arguments.coding.is_empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "no setting to change; see `reckon pool set --help`");
  }
  UpdatePoolRequest request;
  request.is_protected = parse_switch(arguments.protection);
  RECKON_RETURN_IF_ERROR(parse_setting(arguments.quota, parse_size, request.quota_bytes));
  const auto coding = build_coding_change(admin, arguments.coding);
  RECKON_RETURN_IF_ERROR(coding);
  request.coding = *coding;
  const Result<PoolInfo> current = resolve_pool(admin, arguments.name);
  RECKON_RETURN_IF_ERROR(current);
  request.pool = current->id;
  if (arguments.failure_domain) {
    request.failure_domain = parse_failure_domain(*arguments.failure_domain);
  }
  request.replica_count = arguments.replica_count;
  RECKON_RETURN_IF_ERROR(check_conversion(admin, arguments, *current, request));
  request.pg_count = arguments.pg_count;
  request.is_autoscaled = parse_switch(arguments.autoscaling);
  if (request.is_autoscaled == true ||
      request.pg_count.value_or(get_target_pg_count(*current)) != get_target_pg_count(*current)) {
    RECKON_RETURN_IF_ERROR(check_leader_can_split(admin));
  }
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
  const Result<PoolInfo> pool = resolve_pool(admin, arguments.name);
  RECKON_RETURN_IF_ERROR(pool);
  const Result<Epoch> epoch =
      admin.call_leader(DeletePoolRequest{pool->id, arguments.deletes_objects});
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
      "reckon pool set videos --protected on\nreckon pool set videos --quota 10TiB\n"
      "reckon pool set videos --erasure-code 8+3 --encode-after 1d");
  SetArguments& arguments = set_admin_action(set, run_pool_set);
  set.add_option("NAME", arguments.name, "Name of the pool").set_required();
  set.add_option("--protected", arguments.protection, "Refuse to delete the pool or its bucket")
      .set_choices({"on", "off"});
  set.add_option("--quota", arguments.quota,
                 "Refuse puts once the objects total this size; 0 removes the quota")
      .set_value_name("SIZE");
  set.add_option("--pgs", arguments.pg_count,
                 "Split the pgs, in the background, until there are this many; a power of two. It "
                 "turns autoscaling off, and cannot be undone")
      .set_range(1, kMaxPgCount);
  add_autoscale_option(set, arguments.autoscaling);
  set.add_option("--replicas", arguments.replica_count,
                 "Add or delete copies, in the background, until each object has this many")
      .set_range(1, kMaxReplicaCount);
  add_failure_domain_option(
      set, arguments.failure_domain,
      "Move the replicas, in the background, until they are in distinct ones");
  set.add_flag("--ignore-capacity", arguments.ignores_capacity,
               "Move or add replicas even if a node would become nearly full");
  add_coding_options(set, arguments.coding);
}

void add_create_command(Command pool) {
  const Command create = pool.add_subcommand(
      "create", "Create a pool, unless it exists with the same settings",
      "reckon pool create videos\nreckon pool create scratch --pgs 64 --replicas 2");
  CreateArguments& arguments = set_admin_action(create, run_pool_create);
  create.add_option("NAME", arguments.name, "Letters, digits, '-', '_' and '.'").set_required();
  create
      .add_option("--pgs", arguments.pg_count,
                  "Placement group count, a power of two. Without it, the pool is autoscaled")
      .set_range(1, kMaxPgCount);
  add_autoscale_option(create, arguments.autoscaling);
  create.add_option("--replicas", arguments.replica_count, "Copies of each object")
      .set_range(1, kMaxReplicaCount);
  add_failure_domain_option(
      create, arguments.failure_domain,
      "What no two copies share (default: zone with as many zones as replicas, otherwise rack)");
  add_coding_options(create, arguments.coding);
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
