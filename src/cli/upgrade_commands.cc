#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/output.h"
#include "protocol/feature_level_messages.h"

namespace reckon {
namespace {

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
}

}  // namespace reckon
