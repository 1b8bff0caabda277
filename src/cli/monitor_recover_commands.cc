// `reckon monitor recover`.

#include "cli/command_groups.h"
#include "cli/daemon_options.h"
#include "cli/map_format.h"
#include "daemon/monitor_recovery.h"

namespace reckon {
namespace {

struct RecoverArguments : MonitorRecoveryArguments {
  bool prints_json = false;
};

std::string format_list(const auto& values) {
  return values.empty() ? "none" : fmt::format("{}", fmt::join(values, ", "));
}

std::vector<std::string> list_warnings(const RebuildSummary& summary) {
  std::vector<std::string> warnings{
      fmt::format("admin changes since epoch {} may be lost, including key revocations; check "
                  "`reckon node list` and `reckon pool list`",
                  summary.survivor_epoch)};
  if (summary.suspension_warning) warnings.push_back(*summary.suspension_warning);
  if (!summary.lifecycle_pools.empty()) {
    warnings.push_back(fmt::format(
        "any lifecycle rules of these buckets are disabled until they are put again: {}",
        format_list(summary.lifecycle_pools)));
  }
  for (const PoolInfo& pool : summary.inferred_pools) {
    warnings.push_back(fmt::format("no map has the settings of pool {:?}; it now has {} replicas",
                                   pool.name, pool.replica_count));
  }
  if (!summary.incomplete_pgs.empty()) {
    warnings.push_back(fmt::format("{} pgs have lost writes, and refuse the reads that need them",
                                   summary.incomplete_pgs.size()));
  }
  return warnings;
}

void print_summary_json(const RecoverArguments& arguments, const RebuildSummary& summary) {
  Json incomplete_pgs = Json::array();
  for (const PgId pg : summary.incomplete_pgs) incomplete_pgs.push_back(fmt::format("{}", pg));
  Json monitors = Json::array();
  for (const MonitorInfo& monitor : summary.monitors) {
    monitors.push_back({{"id", monitor.id.value}, {"address", monitor.address}});
  }
  print_json({{"dry_run", arguments.options.is_dry_run},
              {"survivor_epoch", summary.survivor_epoch.value},
              {"epoch", summary.epoch.value},
              {"monitors", monitors},
              {"reached_node_count", summary.reached_node_count},
              {"lost_nodes", arguments.lost_node_ids},
              {"added_nodes", make_id_array(summary.added_node_ids)},
              {"added_pools", summary.added_pools},
              {"deleted_pools", summary.deleted_pools},
              {"pg_count", summary.pg_count},
              {"incomplete_pgs", incomplete_pgs},
              {"warnings", list_warnings(summary)}});
}

void print_summary(const RecoverArguments& arguments, const RebuildSummary& summary) {
  std::vector<std::string> monitors;
  monitors.reserve(summary.monitors.size());
  for (const MonitorInfo& monitor : summary.monitors) {
    monitors.push_back(fmt::format("{} at {}", monitor.id, monitor.address));
  }
  print_table({{"survivor's epoch", fmt::format("{}", summary.survivor_epoch)},
               {"new epoch", fmt::format("{}", summary.epoch)},
               {"monitors", format_list(monitors)},
               {"storage nodes", fmt::format("{} reached; lost: {}", summary.reached_node_count,
                                             format_list(arguments.lost_node_ids))},
               {"nodes added since", format_list(summary.added_node_ids)},
               {"pools added since", format_list(summary.added_pools)},
               {"pools deleted since", format_list(summary.deleted_pools)},
               {"placement groups", fmt::format("{} rebuilt; incomplete: {}", summary.pg_count,
                                                format_list(summary.incomplete_pgs))}});
  fmt::print("\nwarning: {}\n", fmt::join(list_warnings(summary), "\nwarning: "));
  fmt::print("{}\n", arguments.options.is_dry_run
                         ? "dry run: nothing was changed"
                         : "the old monitors are fenced; now start every monitor");
}

Result<void> run_monitor_recover(const RecoverArguments& arguments) {
  const Result<RebuildSummary> summary = run_monitor_recovery(arguments);
  RECKON_RETURN_IF_ERROR(summary);
  (arguments.prints_json ? print_summary_json : print_summary)(arguments, *summary);
  return {};
}

}  // namespace

void add_monitor_recover_commands(Command root) {
  const Command command = root.get_group("monitor").add_subcommand(
      "recover", "Rebuild stopped monitors after their addresses changed or a majority was lost",
      "reckon monitor recover --config monitor.toml --id 0 --dir /var/lib/reckon/monitor-0");
  RecoverArguments& arguments = command.set_action(run_monitor_recover);
  add_process_options(command, arguments.daemon);
  command
      .add_option("--survivor", arguments.survivor_directories,
                  "Directory of another monitor, or a copy; the most recent state is used")
      .set_value_name("DIR");
  command
      .add_option("--lost", arguments.lost_node_ids,
                  "Storage nodes that are stopped and whose disks are gone for good")
      .set_value_name("ID");
  command
      .add_option("--lost-zone", arguments.options.lost_zone, "As --lost for every node of a zone")
      .set_value_name("ZONE")
      .set_size_range(1, kMaxLabelSize);
  command
      .add_option("--node-config", arguments.node_config_paths,
                  "Restore the node key of this file, if it is newer than the survivor")
      .set_value_name("FILE");
  command
      .add_option("--admin-config", arguments.admin_config_paths,
                  "Keep or restore the admin key of this file; other keys are suspended")
      .set_value_name("FILE");
  command.add_flag("--accept-data-loss", arguments.options.accepts_data_loss,
                   "Continue although some writes may be only on lost nodes or in quarantines");
  command.add_flag("--dry-run", arguments.options.is_dry_run, "Report without changing anything");
  command.add_duration_option("--timeout", arguments.options.timeout,
                              "How long to wait for the storage nodes");
  command.add_json_flag(arguments.prints_json);
}

}  // namespace reckon
