#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/command_groups.h"
#include "cli/launcher.h"
#include "cli/local_cluster.h"
#include "cli/node_listing.h"
#include "daemon/cluster_files.h"
#include "map/map_types.h"

namespace reckon {
namespace {

// The options of every command for a local cluster.
struct LocalArguments {
  std::string directory;
  Duration timeout = 2min;
  bool prints_json = false;
};

struct InitArguments {
  std::string directory;
  std::vector<Address> monitor_addresses;
  bool prints_json = false;
};

struct StartArguments : LocalArguments {
  LocalClusterShape shape;
  std::vector<std::string> overrides;
};

struct AddNodeArguments : LocalArguments {
  std::string rack;
  std::optional<std::string> zone;
  std::vector<std::string> overrides;
};

struct ControlArguments : LocalArguments {
  Result<void> (*action)(Launcher& launcher, const std::vector<LocalDaemon>& daemons) = nullptr;
  // The word that reports success, such as "killed".
  std::string result_name;
  std::vector<uint32_t> node_ids;
  std::optional<std::string> rack;
  std::optional<std::string> zone;
  std::vector<uint32_t> monitor_ids;
  std::vector<std::string> overrides;
};

void print_result(bool prints_json, const Json& json, const std::string& text) {
  if (prints_json) return print_json(json);
  fmt::print("{}\n", text);
}

Result<void> run_init(const InitArguments& arguments) {
  RECKON_RETURN_IF_ERROR(create_cluster_files(arguments.directory, arguments.monitor_addresses));
  print_result(arguments.prints_json,
               {{"directory", arguments.directory}, {"monitors", arguments.monitor_addresses}},
               fmt::format("Created a cluster in {}. Its files contain secret keys. Copy:\n"
                           "  monitor.toml and monitor-ID/  to the machine of monitor ID\n"
                           "  node.toml                     to every storage machine\n"
                           "  admin.toml                    to wherever you run admin commands",
                           arguments.directory));
  return {};
}

Result<void> run_start(const StartArguments& arguments) {
  const Result<LocalLayout> layout = start_local_cluster(arguments.directory, arguments.shape,
                                                         arguments.overrides, arguments.timeout);
  RECKON_RETURN_IF_ERROR(layout);
  const std::string config_path = layout->get_admin_config_path();
  print_result(arguments.prints_json,
               {{"monitor_count", layout->monitor_count},
                {"node_count", layout->node_racks.size()},
                {"config", config_path}},
               fmt::format("{} monitors and {} storage nodes are serving.\n"
                           "Set RECKON_CONFIG or --config to {}",
                           layout->monitor_count, layout->node_racks.size(), config_path));
  return {};
}

Result<void> run_stop(const LocalArguments& arguments) {
  const Result<LocalLayout> layout = LocalLayout::load(arguments.directory);
  RECKON_RETURN_IF_ERROR(layout);
  Launcher launcher(*layout, arguments.timeout);
  const size_t process_count = launcher.get_process_count();
  RECKON_RETURN_IF_ERROR(launcher.stop_cluster());
  print_result(arguments.prints_json, {{"stopped_count", process_count}},
               fmt::format("stopped {} processes", process_count));
  return {};
}

Result<void> run_add_node(const AddNodeArguments& arguments) {
  const Result<NodeId> node_id = add_local_node(arguments.directory, arguments.rack, arguments.zone,
                                                arguments.overrides, arguments.timeout);
  RECKON_RETURN_IF_ERROR(node_id);
  print_result(arguments.prints_json, {{"node_id", node_id->value}},
               fmt::format("added node {}", *node_id));
  return {};
}

Result<std::vector<LocalDaemon>> select_daemons(const LocalLayout& layout,
                                                const ControlArguments& arguments) {
  if (arguments.rack && std::ranges::count(layout.node_racks, *arguments.rack) == 0) {
    return make_error(ErrorCode::NotFound, "the cluster has no node in rack {:?}", *arguments.rack);
  }
  if (arguments.zone && std::ranges::count(layout.node_zones, *arguments.zone) == 0) {
    return make_error(ErrorCode::NotFound, "the cluster has no node in zone {:?}", *arguments.zone);
  }
  std::vector<LocalDaemon> daemons = layout.list_daemons(Role::Node);
  std::erase_if(daemons, [&](LocalDaemon node) {
    return layout.node_racks[node.id] != arguments.rack && layout.get_zone(node) != arguments.zone;
  });
  for (const uint32_t id : arguments.node_ids) daemons.push_back({Role::Node, id});
  for (const uint32_t id : arguments.monitor_ids) daemons.push_back({Role::Monitor, id});
  if (daemons.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "one of --node, --rack, --zone and --monitor is required");
  }
  for (const LocalDaemon daemon : daemons) {
    const size_t count = layout.list_daemons(daemon.role).size();
    if (daemon.id >= count) {
      return make_error(ErrorCode::NotFound, "the cluster has {0}s 0 to {1}, not {0} {2}",
                        daemon.get_role_name(), count - 1, daemon.id);
    }
  }
  return daemons;
}

Result<void> run_control(const ControlArguments& arguments) {
  Result<LocalLayout> layout = LocalLayout::load(arguments.directory);
  RECKON_RETURN_IF_ERROR(layout);
  if (!arguments.overrides.empty()) {
    RECKON_RETURN_IF_ERROR(layout->add_overrides(arguments.overrides));
  }
  const Result<std::vector<LocalDaemon>> daemons = select_daemons(*layout, arguments);
  RECKON_RETURN_IF_ERROR(daemons);
  Launcher launcher(*layout, arguments.timeout);
  RECKON_RETURN_IF_ERROR(launcher.wait_for_unidentified_daemons(*daemons));
  RECKON_RETURN_IF_ERROR(arguments.action(launcher, *daemons));

  std::vector<std::string> names;
  for (const LocalDaemon daemon : *daemons) names.push_back(daemon.get_name());
  print_result(arguments.prints_json, {{arguments.result_name, names}},
               fmt::format("{} {}", arguments.result_name, fmt::join(names, ", ")));
  return {};
}

Result<void> kill_daemons(Launcher& launcher, const std::vector<LocalDaemon>& daemons) {
  return launcher.kill_daemons(daemons);
}

template <int SignalNumber>
Result<void> signal_running_daemons(Launcher& launcher, const std::vector<LocalDaemon>& daemons) {
  if (std::ranges::none_of(daemons, std::bind_front(&Launcher::is_running, &launcher))) {
    return make_error(ErrorCode::NotFound, "none of the selected processes is running");
  }
  launcher.signal_daemons(daemons, SignalNumber);
  return {};
}

Result<void> restart_daemons(Launcher& launcher, const std::vector<LocalDaemon>& daemons) {
  RECKON_RETURN_IF_ERROR(launcher.stop_daemons(daemons));
  return launcher.start_daemons(daemons);
}

template <typename Arguments>
Arguments& set_local_action(Command command, Result<void> (*run)(const Arguments&)) {
  Arguments& arguments = command.set_action(run);
  command.add_option("--dir", arguments.directory, "Directory of the local cluster")
      .set_value_name("DIR")
      .set_required();
  command.add_duration_option("--timeout", arguments.timeout, "Timeout of the whole command");
  command.add_json_flag(arguments.prints_json);
  return arguments;
}

void add_set_option(Command command, std::vector<std::string>& overrides, std::string_view scope) {
  command.add_option("--set", overrides, fmt::format("Override a configuration key {}", scope))
      .set_value_name("TABLE.KEY=VALUE");
}

void add_init_command(Command cluster) {
  const Command init = cluster.add_subcommand(
      "init", "Write the keys, configuration files and monitor state of a new cluster",
      "reckon cluster init --dir production --monitor 10.0.0.1:7100 10.0.0.2:7100 10.0.0.3:7100");
  InitArguments& arguments = init.set_action(run_init);
  init.add_option("--dir", arguments.directory, "Output directory")
      .set_value_name("DIR")
      .set_required();
  init.add_option("--monitor", arguments.monitor_addresses, "Addresses of monitors 0, 1, ...")
      .set_value_name("HOST:PORT")
      .set_required();
  init.add_json_flag(arguments.prints_json);
}

void add_start_command(Command cluster) {
  const Command start = cluster.add_subcommand(
      "start", "Create a cluster on this machine, or start whatever is not running in DIR",
      "reckon cluster start --dir /tmp/cluster\n"
      "reckon cluster start --dir /tmp/large --nodes 600 --racks 15 --set store.capacity=1GiB");
  StartArguments& arguments = set_local_action(start, run_start);
  LocalClusterShape& shape = arguments.shape;
  start.add_option("--monitors", shape.monitor_count, "Monitors of a new cluster").set_range(1, 5);
  start.add_option("--nodes", shape.node_count, "Storage nodes of a new cluster")
      .set_range(1, kMaxNodeId.value);
  start
      .add_option("--racks", shape.rack_count,
                  "Racks of a new cluster (default: 3); node N is in N % racks")
      .set_range(1, kMaxNodeId.value);
  start
      .add_option("--zones", shape.zone_count,
                  "Zones of a new cluster; rack N and monitor N are in N % zones")
      .set_range(0, kMaxNodeId.value);
  start.add_option("--pgs", shape.pg_count, "Pgs of pool \"default\" (default: 32 to 64 per node)")
      .set_range(1, kMaxPgCount);
  start.add_option("--base-port", shape.base_port, "First port of a new cluster; one per process")
      .set_range(1, 65535);
  add_set_option(start, arguments.overrides, "for every process started from now on");
}

void add_add_node_command(Command cluster) {
  const Command add_node =
      cluster.add_subcommand("add-node", "Add a storage node to a local cluster",
                             "reckon cluster add-node --dir /tmp/cluster --rack rack0");
  AddNodeArguments& arguments = set_local_action(add_node, run_add_node);
  add_node.add_option("--rack", arguments.rack, "Rack label").set_required();
  add_zone_option(add_node, arguments.zone, "Zone of a new rack");
  add_set_option(add_node, arguments.overrides, "until the process restarts");
}

void add_control_command(Command cluster, const std::string& name, const std::string& description,
                         const std::string& result_name,
                         decltype(ControlArguments::action) action) {
  const Command command =
      cluster.add_subcommand(name, description,
                             fmt::format("reckon cluster {0} --dir /tmp/cluster --node 0 4\n"
                                         "reckon cluster {0} --dir /tmp/cluster --rack rack1",
                                         name));
  ControlArguments& arguments = set_local_action(command, run_control);
  arguments.action = action;
  arguments.result_name = result_name;
  command.add_option("--node", arguments.node_ids, "Select storage nodes").set_value_name("ID");
  command.add_option("--rack", arguments.rack, "Select the storage nodes of a rack");
  add_zone_option(command, arguments.zone,
                  "Select the storage nodes of a zone, but not its monitors");
  command.add_option("--monitor", arguments.monitor_ids, "Select monitors").set_value_name("ID");
  if (action == restart_daemons) {
    add_set_option(command, arguments.overrides, "until the next restart");
  }
}

}  // namespace

void add_cluster_commands(Command root) {
  const Command cluster = root.add_group("cluster", "Create a cluster, or run one on this machine");
  add_start_command(cluster);
  set_local_action(cluster.add_subcommand("stop", "Stop a local cluster, keeping its data",
                                          "reckon cluster stop --dir /tmp/cluster"),
                   run_stop);
  add_add_node_command(cluster);
  add_control_command(cluster, "kill", "Send SIGKILL to processes of a local cluster", "killed",
                      kill_daemons);
  add_control_command(cluster, "pause", "Send SIGSTOP to processes of a local cluster", "paused",
                      signal_running_daemons<SIGSTOP>);
  add_control_command(cluster, "resume", "Send SIGCONT to processes of a local cluster", "resumed",
                      signal_running_daemons<SIGCONT>);
  add_control_command(cluster, "restart",
                      "Start processes of a local cluster, after SIGTERM if they are running",
                      "restarted", restart_daemons);
  add_init_command(cluster);
}

}  // namespace reckon
