// `reckon pg reset`.

#include <absl/strings/numbers.h>

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/node_listing.h"
#include "map/pg_layout.h"
#include "protocol/pg_reset_messages.h"

namespace reckon {
namespace {

struct PgResetArguments : AdminArguments {
  std::vector<std::string> pg_names;
  bool accepts_data_loss = false;
};

// The pool is an id, as in the names that Reckon prints, or else a name.
Result<PgId> resolve_pg(const ClusterMap& map, std::string_view name) {
  const size_t dot_index = name.rfind('.');
  const std::string suffix(name.substr(dot_index + 1));
  const size_t depth_index = suffix.find('d');
  uint32_t prefix = 0;
  uint32_t depth = 0;
  if (dot_index == std::string_view::npos ||
      !absl::SimpleAtoi(suffix.substr(0, depth_index), &prefix) ||
      (depth_index != std::string::npos &&
       !absl::SimpleAtoi(suffix.substr(depth_index + 1), &depth))) {
    return make_error(ErrorCode::InvalidArgument,
                      "{:?} is not of the form POOL.PG, such as 1.17 or 1.34d1", name);
  }
  const std::string pool_name(name.substr(0, dot_index));
  PoolId id;
  const PoolInfo* const pool =
      absl::SimpleAtoi(pool_name, &id.value) ? map.find_pool(id) : map.find_pool(pool_name);
  if (pool == nullptr) {
    return make_error(ErrorCode::PoolNotFound, "pool {:?} does not exist", pool_name);
  }
  if (prefix < kMaxPgCount && depth <= pool->target_split_depth) {
    if (const PgId pg = PgId::make(pool->id, prefix, depth); has_pg(*pool, pg)) return pg;
  }
  return make_error(ErrorCode::NotFound, "pool {:?} has no pg {}", pool->name, suffix);
}

Result<void> run_pg_reset(AdminConnection& admin, const PgResetArguments& arguments) {
  if (!arguments.accepts_data_loss) {
    return make_error(ErrorCode::InvalidArgument,
                      "a reset gives up every object of the pg, and erases the shards of those "
                      "that are erasure-coded; pass --accept-data-loss");
  }
  const Result<NodeListing> listing = fetch_all_nodes(admin);
  RECKON_RETURN_IF_ERROR(listing);
  ResetPgsRequest request;
  for (const std::string& name : arguments.pg_names) {
    const Result<PgId> pg = resolve_pg(*listing->map, name);
    RECKON_RETURN_IF_ERROR(pg);
    request.pgs.insert(*pg);
  }
  return print_change(arguments, admin.call_leader(request),
                      fmt::format("reset pg {}", fmt::join(request.pgs, ", ")));
}

}  // namespace

void add_pg_commands(Command root) {
  root.add_group("pg", "Administer placement groups");
  const Command reset = root.get_group("pg").add_subcommand(
      "reset", "Reopen, without their objects, pgs whose every disk is lost",
      "reckon pg reset 1.17 videos.204 --accept-data-loss");
  PgResetArguments& arguments = set_admin_action(reset, run_pg_reset);
  reset.add_option("POOL.PG", arguments.pg_names, "A pool's id or name, and the pg's number")
      .set_required();
  reset.add_flag("--accept-data-loss", arguments.accepts_data_loss,
                 "Confirm that the objects are given up, and their shards erased; the lost disks "
                 "can then never rejoin");
}

}  // namespace reckon
