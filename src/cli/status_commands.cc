// `reckon status`, and the switches that it reports.

#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/map_format.h"
#include "cli/monitor_survey.h"
#include "cli/zone_format.h"
#include "config/quantity.h"

namespace reckon {
namespace {

struct StatusArguments : AdminArguments {
  bool is_watching = false;
};

struct SwitchArguments : AdminArguments {
  std::optional<std::string> state;

  std::optional<bool> get_new_value() const {
    return state ? std::optional(*state == "on") : std::nullopt;
  }
};

// Without a quorum, `status` has only its warnings.
struct StatusReport {
  ClusterStatus status;
  Epoch epoch;
  size_t monitor_count = 0;
  size_t pool_count = 0;
  NodeCounts nodes;
  std::map<std::string, NodeCounts> zones;

  bool has_quorum() const { return !status.quorum.empty(); }
};

void add_map_counts(StatusReport& report, const ClusterMap& map) {
  report.epoch = map.get_epoch();
  report.monitor_count = map.get_monitors().size();
  report.pool_count = map.get_pools().size();
  for (const NodeInfo& node : map.get_nodes()) report.nodes.add_node(map.get_liveness(node.id));
  report.zones = count_nodes_by_zone(map);
}

StatusReport make_report_without_quorum(const MonitorSurvey& survey) {
  StatusReport report{.monitor_count = survey.entries.size()};
  if (survey.map) add_map_counts(report, *survey.map);
  std::vector<std::string>& warnings = report.status.warnings;
  warnings.push_back(fmt::format(
      "no quorum: {} of the {} monitors must vote; the map cannot change, and only pgs whose "
      "members are all running serve",
      report.monitor_count / 2 + 1, report.monitor_count));
  for (const auto& [monitor, status, epoch] : survey.entries) {
    if (!status) {
      warnings.push_back(
          fmt::format("monitor {} does not answer: {}", monitor.id, status.error().message));
    } else if (!status->waiting_for.empty()) {
      warnings.push_back(fmt::format("monitor {}: {}", monitor.id, status->waiting_for));
    }
  }
  return report;
}

Result<StatusReport> fetch_report(AdminConnection& admin) {
  Result<ClusterStatus> status = admin.call_leader(GetStatusRequest{}, kOptionalLeaderTimeout);
  if (has_error_code(status, ErrorCode::Unavailable)) {
    return survey_monitors(admin).map(make_report_without_quorum);
  }
  RECKON_RETURN_IF_ERROR(status);
  const Result<MapPointer> map = decode_full_map(status->map);
  RECKON_RETURN_IF_ERROR(map);
  admin.follow_monitors(**map);
  StatusReport report{.status = std::move(*status)};
  add_map_counts(report, **map);
  return report;
}

Json make_settings_json(const ClusterSettings& settings) {
  return {{"damping", settings.is_damping_enabled}, {"maintenance", settings.is_in_maintenance}};
}

Json make_recovery_json(const ClusterStatus& status) {
  const std::optional<Duration>& time = status.remaining_recovery_time;
  return {{"remaining_bytes", status.remaining_recovery_bytes},
          {"eta_s", time ? Json(std::chrono::ceil<std::chrono::seconds>(*time).count()) : Json()}};
}

std::string describe_recovery(const ClusterStatus& status) {
  std::string text =
      "about " + format_approximate_size(status.remaining_recovery_bytes) + " to copy";
  if (const std::optional<Duration>& time = status.remaining_recovery_time) {
    text += " in " + format_duration(*time < 2min ? std::chrono::ceil<std::chrono::seconds>(*time)
                                                  : std::chrono::ceil<std::chrono::minutes>(*time));
  }
  return text;
}

Json make_report_json(const StatusReport& report) {
  const ClusterStatus& status = report.status;
  const auto make_null_without_quorum = [&](Json value) {
    return report.has_quorum() ? std::move(value) : Json();
  };
  Json zones = Json::array();
  for (const auto& [name, counts] : report.zones) {
    zones.push_back({{"name", name}, {"nodes", counts.make_json()}});
  }
  return {{"epoch", report.epoch.value},
          {"health", get_health_name(status.health)},
          {"monitors",
           {{"total", report.monitor_count},
            {"quorum", make_id_array(status.quorum)},
            {"leader", make_null_without_quorum(status.leader.value)}}},
          {"nodes", report.nodes.make_json()},
          {"zones", zones},
          {"slow_node_count", report.nodes.slow_count},
          {"pool_count", report.pool_count},
          {"pgs", make_null_without_quorum(make_pg_summary_json(status.pgs))},
          {"usage", make_null_without_quorum(make_usage_json(status.usage))},
          {"recovery", make_null_without_quorum(make_recovery_json(status))},
          {"settings", make_null_without_quorum(make_settings_json(status.settings))},
          {"warnings", status.warnings}};
}

std::string describe_health(const StatusReport& report) {
  const ClusterStatus& status = report.status;
  if (!report.has_quorum()) return "unavailable (no monitor quorum)";
  if (status.health == Health::Ok) return "ok";
  if (status.health == Health::Degraded) return "degraded (all placement groups available)";
  return fmt::format("unavailable ({} of {} placement groups)", status.pgs.get_unavailable_count(),
                     status.pgs.get_total_count());
}

void print_report(const StatusReport& report) {
  const ClusterStatus& status = report.status;
  std::vector<TableRow> rows{
      {"health", describe_health(report)},
      {"epoch", fmt::to_string(report.epoch.value)},
      {"monitors",
       fmt::format("{} of {} in quorum, leader: {}", status.quorum.size(), report.monitor_count,
                   report.has_quorum() ? fmt::format("monitor {}", status.leader) : "none")},
      {"storage nodes", report.nodes.format_text()}};
  for (const auto& [name, counts] : report.zones)
    rows.push_back({"  " + name, counts.format_text()});
  rows.push_back({"pools", fmt::to_string(report.pool_count)});
  if (report.has_quorum()) {
    rows.push_back({"placement groups", format_pg_counts(status.pgs)});
    rows.push_back({"disk space", fmt::format("{} of {} used, {} live",
                                              format_approximate_size(status.usage.used_bytes),
                                              format_approximate_size(status.usage.capacity_bytes),
                                              format_approximate_size(status.usage.live_bytes))});
  }
  if (status.remaining_recovery_bytes > 0) rows.push_back({"recovery", describe_recovery(status)});
  if (status.health != Health::Ok && status.pgs.min_copy_count) {
    rows.push_back({"fewest copies", fmt::to_string(*status.pgs.min_copy_count)});
  }
  if (status.health != Health::Ok && status.pgs.min_spare_slot_count) {
    rows.push_back({"fewest spare shards", fmt::to_string(*status.pgs.min_spare_slot_count)});
  }
  if (status.settings.is_in_maintenance) rows.push_back({"maintenance", "on"});
  if (!status.settings.is_damping_enabled) rows.push_back({"damping", "off"});
  print_table(rows);

  if (status.warnings.empty()) return;
  fmt::print("\n");
  for (const std::string& warning : status.warnings) {
    fmt::print("warning: {}\n", escape_control_characters(warning));
  }
  fmt::print("details: reckon {} list\n",
             status.quorum.size() < report.monitor_count ? "monitor" : "node");
}

Result<void> run_status(AdminConnection& admin, const StatusArguments& arguments) {
  while (true) {
    const Result<StatusReport> report = fetch_report(admin);
    if (arguments.is_watching && isatty(STDOUT_FILENO) != 0) fmt::print("\x1b[H\x1b[2J");
    if (report) {
      if (arguments.prints_json) {
        print_json(make_report_json(*report));
      } else {
        print_report(*report);
      }
    }
    if (!arguments.is_watching || has_error_code(report, ErrorCode::AccessDenied)) {
      RECKON_RETURN_IF_ERROR(report);
      return {};
    }
    if (!report) fmt::print(stderr, "error: {}\n", report.error().message);
    std::fflush(stdout);
    std::this_thread::sleep_for(1s);
  }
}

Result<void> update_settings(AdminConnection& admin, const SwitchArguments& arguments,
                             UpdateSettingsRequest request) {
  const Result<ClusterSettings> settings = admin.call_leader(request);
  RECKON_RETURN_IF_ERROR(settings);
  if (arguments.prints_json) {
    print_json(make_settings_json(*settings));
  } else {
    print_table({{"damping", settings->is_damping_enabled ? "on" : "off"},
                 {"maintenance", settings->is_in_maintenance ? "on" : "off"}});
  }
  return {};
}

Result<void> run_damping(AdminConnection& admin, const SwitchArguments& arguments) {
  return update_settings(admin, arguments, {.is_damping_enabled = arguments.get_new_value()});
}

Result<void> run_maintenance(AdminConnection& admin, const SwitchArguments& arguments) {
  return update_settings(admin, arguments, {.is_in_maintenance = arguments.get_new_value()});
}

void set_switch_action(Command command,
                       Result<void> (*run)(AdminConnection&, const SwitchArguments&)) {
  command.add_option("STATE", set_admin_action(command, run).state, "Omit it to show the setting")
      .set_choices({"on", "off"});
}

}  // namespace

void add_status_commands(Command root) {
  const Command status =
      root.add_subcommand("status", "Show the cluster's health and what it waits for",
                          "reckon status\nreckon status --watch");
  status.add_flag("--watch", set_admin_action(status, run_status).is_watching,
                  "Refresh every second until interrupted");

  set_switch_action(root.add_subcommand("maintenance", "Keep down nodes from being marked out",
                                        "reckon maintenance on"),
                    run_maintenance);
  set_switch_action(
      root.add_subcommand("damping", "Hold down nodes that fail repeatedly", "reckon damping off"),
      run_damping);
}

}  // namespace reckon
