#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/output.h"
#include "map/map_editor.h"
#include "protocol/feature_level_messages.h"

namespace reckon {
namespace {

struct ClientLevelArguments : AdminArguments {
  FeatureLevel level = 0;
};

Result<void> run_require_client_level(AdminConnection& admin,
                                      const ClientLevelArguments& arguments) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  // A leader of the preceding release does not know the request.
  RECKON_RETURN_IF_ERROR(MapEditor(*map).raise_min_client_level(arguments.level));
  return print_change(arguments, admin.call_leader(RequireClientLevelRequest{arguments.level}),
                      fmt::format("clients and gateways need level {}", arguments.level));
}

Result<void> run_finalize(AdminConnection& admin, const AdminArguments& arguments) {
  const Result<FeatureLevel> level = admin.call_leader(FinalizeUpgradeRequest{});
  RECKON_RETURN_IF_ERROR(level);
  if (arguments.prints_json) {
    print_json({{"feature_level", *level}});
  } else {
    fmt::print("the cluster has feature level {}\n", *level);
  }
  return {};
}

}  // namespace

void add_upgrade_commands(Command root) {
  set_admin_action(root.get_group("cluster").add_subcommand(
                       "finalize", "Raise the feature level, which rules out a downgrade",
                       "reckon cluster finalize"),
                   run_finalize);

  const Command require = root.get_group("cluster").add_subcommand(
      "require-client-level",
      "Refuse the clients and gateways of earlier releases, as zone pools need; this cannot be "
      "undone",
      "reckon cluster require-client-level 5");
  require
      .add_option("LEVEL", set_admin_action(require, run_require_client_level).level,
                  "5 admits release 0.5 and later")
      .set_required()
      .set_range(kRelease05FeatureLevel, kMaxFeatureLevel);
}

}  // namespace reckon
