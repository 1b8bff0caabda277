#pragma once

#include <filesystem>

#include "cli/process.h"
#include "runtime/transport.h"
#include "store/store_options.h"

namespace reckon {

// One monitor or storage node of a local cluster.
struct LocalDaemon {
  // Role::Monitor or Role::Node.
  Role role = Role::Node;
  uint32_t id = 0;

  // Returns "monitor" or "node".
  std::string get_role_name() const { return role == Role::Monitor ? "monitor" : "node"; }
  // Returns the name of its directory, such as "node-3".
  std::string get_name() const { return fmt::format("{}-{}", get_role_name(), id); }
};

// The processes of a cluster on one machine, as recorded in the file cluster.toml.
struct LocalLayout {
  // Canonical, because it identifies the cluster's processes.
  std::filesystem::path directory;
  uint32_t monitor_count = 0;
  // The rack of each node, by id.
  std::vector<std::string> node_racks;
  // The zone of each node, by id. Empty in a cluster without zones.
  std::vector<std::string> node_zones;
  // Monitor N is labelled with the zone of a rack N. 0 in a cluster without zones.
  uint32_t zone_count = 0;
  // The monitors, and then the nodes, listen on consecutive loopback ports.
  uint32_t base_port = 0;
  // These describe pool "default". With a pg count of 0, the monitors choose it.
  uint32_t pg_count = 0;
  bool has_created_pool = false;
  // Each is "TABLE.KEY=VALUE", and goes to the daemons whose configuration has that table.
  std::vector<std::string> overrides;

  // Fails with NotFound if `directory` has no cluster.
  static Result<LocalLayout> load(const std::filesystem::path& directory);
  Result<void> save() const;

  std::vector<LocalDaemon> list_daemons(Role role) const;
  // Empty in a cluster without zones.
  std::string get_zone(LocalDaemon daemon) const;
  // Returns the zone of "rack`index`" in a new cluster. Requires `zone_count` > 0.
  std::string make_zone_name(uint32_t index) const {
    return fmt::format("zone{}", index % zone_count);
  }
  Address get_address(LocalDaemon daemon) const;
  std::filesystem::path get_log_path(LocalDaemon daemon) const;
  std::filesystem::path get_admin_config_path() const { return directory / "admin.toml"; }

  // Replaces older overrides of the same keys. Fails if a daemon would reject its configuration.
  Result<void> add_overrides(const std::vector<std::string>& new_overrides);
  Result<IndexKind> read_index_kind() const;
  // Returns the arguments of `reckon` that run `daemon`.
  CommandLine build_arguments(LocalDaemon daemon) const;
  // Returns the name of the daemon of this cluster that process `pid` runs, if any.
  std::optional<std::string> identify_daemon(pid_t pid, const CommandLine& command_line) const;
};

}  // namespace reckon
