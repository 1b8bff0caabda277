#include "cli/command_groups.h"
#include "cli/daemon_options.h"
#include "cli/node_listing.h"
#include "cli/quarantine_commands.h"

namespace reckon {

void add_process_options(Command command, DaemonArguments& arguments) {
  command.add_option("--config", arguments.config_path, "The file that `cluster init` wrote")
      .set_value_name("FILE")
      .set_required();
  command.add_option("--id", arguments.id, "The id of this process, from 0").set_required();
  command.add_option("--dir", arguments.directory, "Data directory, created if absent")
      .set_value_name("DIR")
      .set_required();
  command
      .add_option("--listen", arguments.listen_address,
                  "Local address, if it differs from the advertised one")
      .set_value_name("HOST:PORT");
  command.add_option("--set", arguments.overrides, "Override a key of the configuration file")
      .set_value_name("TABLE.KEY=VALUE");
}

namespace {

void add_daemon_options(Command command, DaemonArguments& arguments) {
  add_process_options(command, arguments);
  command
      .add_option("--mount-point", arguments.mount_point,
                  "The mount that must hold --dir; needed once after a move to a parent mount")
      .set_value_name("DIR");
  command
      .add_option("--metrics-listen", arguments.metrics_address,
                  "Address of /metrics and /health (default: a free loopback port)")
      .set_value_name("HOST:PORT");
  add_zone_option(command, arguments.zone, "Availability zone (default: the one last given)");
}

}  // namespace

void add_daemon_commands(Command root) {
  const Command monitor = root.get_group("monitor").add_subcommand(
      "run", "Run a monitor in the foreground",
      "reckon monitor run --config monitor.toml --id 0 --dir /var/lib/reckon/monitor-0");
  add_daemon_options(monitor, monitor.set_action(run_monitor_daemon));

  const Command node = root.get_group("node").add_subcommand(
      "run", "Run a storage node in the foreground, adding it to the cluster if it is new",
      "reckon node run --config node.toml --id 7 --dir /srv/disk0 --advertise 10.0.1.8:7200 "
      "--rack rack1 --zone zone1");
  NodeArguments& arguments = node.set_action(run_node_daemon);
  add_daemon_options(node, arguments.daemon);
  node.add_option("--advertise", arguments.advertised_address,
                  "Address at which clients, peers and monitors reach this node")
      .set_value_name("HOST:PORT")
      .set_required();
  node.add_option("--rack", arguments.rack, "Rack label").set_required();
  node.add_option("--host", arguments.host, "Host label (default: the host name)");
  node.add_option("--weight", arguments.weight, "Share of the data, if the node is new")
      .set_range(0, 65535);
  add_quarantine_commands(root.get_group("node"));
}

}  // namespace reckon
