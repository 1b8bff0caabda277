// `reckon monitor list|add|remove|replace|lost`.

#include <thread>

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/map_format.h"
#include "cli/monitor_survey.h"
#include "daemon/daemon_config.h"
#include "protocol/membership_messages.h"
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

// Repeats `request` under one change id until it is complete or `timeout` has passed.
Result<Epoch> change_monitors(AdminConnection& admin, ChangeMonitorsRequest request,
                              Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const Result<ChangeId> change_id = admin.call_leader(BeginChangeRequest{});
  RECKON_RETURN_IF_ERROR(change_id);
  request.origin.id = *change_id;
  while (true) {
    Result<Epoch> epoch = admin.call_leader(request);
    const bool is_pending = has_error_code(epoch, ErrorCode::Unavailable) ||
                            has_error_code(epoch, ErrorCode::OutcomeUnknown);
    if (!is_pending || std::chrono::steady_clock::now() >= deadline) return epoch;
    std::this_thread::sleep_for(100ms);
  }
}

Result<void> run_monitor_add(AdminConnection& admin, const MonitorArguments& arguments) {
  RECKON_RETURN_IF_ERROR(validate_advertised_address(arguments.address));
  return print_change(arguments,
                      change_monitors(admin, {MonitorId{arguments.id}, arguments.address},
                                      arguments.connection.timeout),
                      fmt::format("monitor {} at {} now votes", arguments.id, arguments.address));
}

Result<void> run_monitor_remove(AdminConnection& admin, const MonitorArguments& arguments) {
  return print_change(
      arguments, change_monitors(admin, {MonitorId{arguments.id}}, arguments.connection.timeout),
      fmt::format("monitor {} is removed; stop it and delete its directory", arguments.id));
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

void add_address_options(Command command, MonitorArguments& arguments) {
  command.add_option("ID", arguments.id, "Monitor id").set_required();
  command.add_option("--address", arguments.address, "The new address")
      .set_value_name("HOST:PORT")
      .set_required();
}

}  // namespace

void add_monitor_commands(Command root) {
  const Command monitor = root.get_group("monitor");
  set_admin_action(monitor.add_subcommand("list", "Show each monitor's role; needs no quorum",
                                          "reckon monitor list"),
                   run_monitor_list);

  const Command add =
      monitor.add_subcommand("add", "Add a fourth or fifth monitor, which is already running",
                             "reckon monitor add 3 --address 10.0.0.4:7100");
  add_address_options(add, set_admin_action(add, run_monitor_add));

  const Command remove = monitor.add_subcommand("remove", "Remove one of four or five monitors",
                                                "reckon monitor remove 4");
  remove.add_option("ID", set_admin_action(remove, run_monitor_remove).id, "Monitor id")
      .set_required();

  const Command replace =
      monitor.add_subcommand("replace", "Move a monitor that has stopped to a new address",
                             "reckon monitor replace 2 --address 10.0.0.9:7100");
  add_address_options(replace, set_admin_action(replace, run_monitor_replace));

  const Command lost = monitor.add_subcommand(
      "lost", "Let monitors without a quorum recover although one's disk is gone for good",
      "reckon monitor lost 2");
  lost.add_option("ID", set_admin_action(lost, run_monitor_lost).id, "Monitor id").set_required();
}

}  // namespace reckon
