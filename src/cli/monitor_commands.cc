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
  bool accepts_data_loss = false;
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
    request.is_last_attempt = std::chrono::steady_clock::now() >= deadline;
    Result<Epoch> epoch = admin.call_leader(request);
    const bool is_pending = has_error_code(epoch, ErrorCode::Unavailable) ||
                            has_error_code(epoch, ErrorCode::OutcomeUnknown);
    if (!is_pending || request.is_last_attempt) return epoch;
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
  RECKON_RETURN_IF_ERROR(validate_advertised_address(arguments.address));
  return print_change(
      arguments,
      admin.call_leader(ReplaceMonitorRequest{{MonitorId{arguments.id}, arguments.address}}),
      fmt::format("monitor {} is now at {}; start it there on an empty directory", arguments.id,
                  arguments.address));
}

// Repeats `request` for as long as a running node can take to report to a monitor that has just
// started.
Result<void> declare_monitor_lost(AdminConnection& admin, const Address& address,
                                  const DeclareMonitorLostRequest& request, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() +
                        std::min(timeout, paxos::Options().witness_report_lifetime);
  while (true) {
    const auto reply = admin.call_monitors({address}, request).front();
    if (reply) return {};
    if (reply.error().code != ErrorCode::Unavailable) return forward_error(reply);
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(
          ErrorCode::Unsafe,
          "continuing without monitor {} could lose acknowledged writes; the monitors are {}",
          request.id, reply.error().message);
    }
    std::this_thread::sleep_for(100ms);
  }
}

Result<void> run_monitor_lost(const MonitorArguments& arguments) {
  const std::string& path = arguments.connection.config_path;
  const Result<ClientConfig> config =
      arguments.accepts_data_loss
          ? load_monitor_config(path, {}).map(
                [](const MonitorConfig& loaded) { return loaded.daemon.connection; })
          : load_client_config(path);
  RECKON_RETURN_IF_ERROR(config);
  AdminConnection admin(*config, arguments.connection.timeout);
  const Result<MonitorSurvey> survey = survey_monitors(admin);
  RECKON_RETURN_IF_ERROR(survey);
  const MonitorId id{arguments.id};
  std::vector<Address> addresses;
  for (const auto& [monitor, status, epoch] : survey->entries) {
    if (monitor.id == id && epoch != Epoch{}) {
      return make_error(ErrorCode::Unsafe, "monitor {} is running with its state at {}", id,
                        monitor.address);
    }
    // Only a monitor with state can refuse, so those are asked first.
    if (status)
      addresses.insert(epoch == Epoch{} ? addresses.end() : addresses.begin(), monitor.address);
  }
  for (const Address& address : addresses) {
    RECKON_RETURN_IF_ERROR(declare_monitor_lost(admin, address, {id, arguments.accepts_data_loss},
                                                arguments.connection.timeout));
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
  MonitorArguments& arguments = lost.set_action<MonitorArguments>(run_monitor_lost);
  lost.add_option("ID", arguments.id, "Monitor id").set_required();
  lost.add_connection_options(arguments.connection);
  lost.add_flag(
      "--accept-data-loss", arguments.accepts_data_loss,
      "Give up the writes that only absent storage nodes know of; --config is a monitor's file");
  lost.add_json_flag(arguments.prints_json);
}

}  // namespace reckon
