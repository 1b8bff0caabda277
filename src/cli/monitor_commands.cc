// `reckon monitor list|replace|lost`.

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/map_format.h"
#include "cli/monitor_survey.h"
#include "runtime/address.h"

namespace reckon {
namespace {

struct MonitorArguments : AdminArguments {
  uint32_t id = 0;
  std::string address;
};

Result<void> run_monitor_list(AdminConnection& admin, const AdminArguments& arguments) {
  const Result<MonitorSurvey> survey = survey_monitors(admin);
  RECKON_RETURN_IF_ERROR(survey);
  Json monitors = Json::array();
  std::vector<TableRow> rows{{"MONITOR", "ADDRESS", "ROLE", "EPOCH", "LOG INDEX", "DETAIL"}};
  for (const auto& [monitor, status, epoch] : survey->entries) {
    const std::string role = status ? status->role : "unreachable";
    const std::string& detail = status ? status->waiting_for : status.error().message;
    monitors.push_back({{"id", monitor.id.value},
                        {"address", monitor.address},
                        {"role", role},
                        {"epoch", status ? Json(epoch.value) : Json()},
                        {"applied_index", status ? Json(status->applied_index) : Json()},
                        {"detail", detail}});
    rows.push_back({fmt::to_string(monitor.id.value), monitor.address, role,
                    status ? fmt::to_string(epoch.value) : "-",
                    status ? fmt::to_string(status->applied_index) : "-", detail});
  }
  if (arguments.prints_json) {
    print_json(monitors);
  } else {
    print_table(rows);
  }
  return {};
}

Result<void> run_monitor_replace(AdminConnection& admin, const MonitorArguments& arguments) {
  RECKON_RETURN_IF_ERROR(parse_address(arguments.address));
  return print_change(
      arguments,
      admin.call_leader(ReplaceMonitorRequest{{MonitorId{arguments.id}, arguments.address}}),
      fmt::format("monitor {} is now at {}; start it there on an empty directory", arguments.id,
                  arguments.address));
}

Result<void> run_monitor_lost(AdminConnection& admin, const MonitorArguments& arguments) {
  const Result<MonitorSurvey> survey = survey_monitors(admin);
  RECKON_RETURN_IF_ERROR(survey);
  const MonitorId id{arguments.id};
  std::vector<Address> addresses;
  for (const auto& [monitor, status, epoch] : survey->entries) {
    if (monitor.id == id && epoch != Epoch{}) {
      return make_error(ErrorCode::Unsafe, "monitor {} is running with its state at {}", id,
                        monitor.address);
    }
    if (status) addresses.push_back(monitor.address);
  }
  for (const auto& reply : admin.call_monitors(addresses, DeclareMonitorLostRequest{id})) {
    RECKON_RETURN_IF_ERROR(reply);
  }
  return print_change(arguments, survey->map ? survey->map->get_epoch() : Epoch{},
                      fmt::format("the monitors no longer wait for the state of monitor {}", id));
}

}  // namespace

void add_monitor_commands(Command root) {
  const Command monitor = root.get_group("monitor");
  set_admin_action(monitor.add_subcommand("list", "Show each monitor's role; needs no quorum",
                                          "reckon monitor list"),
                   run_monitor_list);

  const Command replace =
      monitor.add_subcommand("replace", "Move a monitor that has stopped to a new address",
                             "reckon monitor replace 2 --address 10.0.0.9:7100");
  MonitorArguments& arguments = set_admin_action(replace, run_monitor_replace);
  replace.add_option("ID", arguments.id, "Monitor id").set_required();
  replace.add_option("--address", arguments.address, "The new address")
      .set_value_name("HOST:PORT")
      .set_required();

  const Command lost = monitor.add_subcommand(
      "lost", "Let monitors without a quorum recover although one's disk is gone for good",
      "reckon monitor lost 2");
  lost.add_option("ID", set_admin_action(lost, run_monitor_lost).id, "Monitor id").set_required();
}

}  // namespace reckon
