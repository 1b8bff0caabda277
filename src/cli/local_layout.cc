#include "cli/local_layout.h"

#include <fstream>

#include "daemon/daemon_config.h"

namespace reckon {
namespace {

constexpr const char* kLayoutFileName = "cluster.toml";

std::vector<std::string> read_strings(ConfigReader& reader, std::string_view key) {
  std::vector<std::string> values(reader.read_array_size(key));
  for (size_t index = 0; index < values.size(); ++index) {
    reader.read(fmt::format("{}[{}]", key, index), values[index]);
  }
  return values;
}

std::vector<std::string> select_overrides(std::vector<std::string> overrides, Role role) {
  std::erase_if(overrides, [role](const std::string& text) {
    return role == Role::Node ? text.starts_with("monitor.")
                              : text.starts_with("node.") || text.starts_with("store.");
  });
  return overrides;
}

}  // namespace

Result<LocalLayout> LocalLayout::load(const std::filesystem::path& directory) {
  std::error_code error;
  if (!std::filesystem::exists(directory / kLayoutFileName, error)) {
    return make_error(ErrorCode::NotFound,
                      "{} has no file {}; create a local cluster with `reckon cluster start`",
                      directory.string(), kLayoutFileName);
  }
  Result<ConfigReader> reader = ConfigReader::open(directory / kLayoutFileName);
  RECKON_RETURN_IF_ERROR(reader);
  LocalLayout layout{.directory = std::filesystem::canonical(directory)};
  reader->require("monitor_count");
  reader->read("monitor_count", layout.monitor_count);
  layout.node_racks = read_strings(*reader, "node_racks");
  layout.node_zones = read_strings(*reader, "node_zones");
  reader->read("zone_count", layout.zone_count);
  reader->require("base_port");
  reader->read("base_port", layout.base_port);
  reader->read("pg_count", layout.pg_count);
  reader->read("has_created_pool", layout.has_created_pool);
  layout.overrides = read_strings(*reader, "overrides");
  RECKON_RETURN_IF_ERROR(reader->finish());
  return layout;
}

Result<void> LocalLayout::save() const {
  ConfigWriter writer;
  writer.add_comment("Written by `reckon cluster start` and `reckon cluster add-node`.");
  writer.add_integer("monitor_count", monitor_count);
  writer.add_strings("node_racks", node_racks);
  // Release 0.4 refuses unknown keys, and must be able to start a cluster without zones.
  if (!node_zones.empty()) {
    writer.add_strings("node_zones", node_zones);
    writer.add_integer("zone_count", zone_count);
  }
  writer.add_integer("base_port", base_port);
  writer.add_integer("pg_count", pg_count);
  writer.add_boolean("has_created_pool", has_created_pool);
  writer.add_strings("overrides", overrides);
  return writer.write_file(directory / kLayoutFileName);
}

std::vector<LocalDaemon> LocalLayout::list_daemons(Role role) const {
  std::vector<LocalDaemon> daemons(role == Role::Monitor ? monitor_count : node_racks.size());
  for (uint32_t id = 0; id < daemons.size(); ++id) daemons[id] = {role, id};
  return daemons;
}

std::string LocalLayout::get_zone(LocalDaemon daemon) const {
  if (daemon.role == Role::Monitor) return zone_count == 0 ? "" : make_zone_name(daemon.id);
  return daemon.id < node_zones.size() ? node_zones[daemon.id] : "";
}

Address LocalLayout::get_address(LocalDaemon daemon) const {
  const uint32_t first_port = base_port + (daemon.role == Role::Monitor ? 0 : monitor_count);
  return fmt::format("127.0.0.1:{}", first_port + daemon.id);
}

std::filesystem::path LocalLayout::get_log_path(LocalDaemon daemon) const {
  return directory / "logs" / (daemon.get_name() + ".log");
}

Result<void> LocalLayout::add_overrides(const std::vector<std::string>& new_overrides) {
  for (const std::string& text : new_overrides) {
    const std::string prefix = text.substr(0, text.find('=')) + "=";
    std::erase_if(overrides, [&](const std::string& old) { return old.starts_with(prefix); });
    overrides.push_back(text);
  }
  RECKON_RETURN_IF_ERROR(
      load_node_config(directory / "node.toml", select_overrides(overrides, Role::Node)));
  RECKON_RETURN_IF_ERROR(
      load_monitor_config(directory / "monitor.toml", select_overrides(overrides, Role::Monitor)));
  return {};
}

Result<IndexKind> LocalLayout::read_index_kind() const {
  return load_node_config(directory / "node.toml", select_overrides(overrides, Role::Node))
      .map([](const NodeConfig& config) { return config.store.index_kind; });
}

CommandLine LocalLayout::build_arguments(LocalDaemon daemon) const {
  CommandLine arguments = {daemon.get_role_name(), "run"};
  const auto add_option = [&](const std::string& name, const std::string& value) {
    arguments.insert(arguments.end(), {name, value});
  };
  add_option("--dir", directory / daemon.get_name());
  add_option("--config", directory / (daemon.get_role_name() + ".toml"));
  add_option("--id", std::to_string(daemon.id));
  if (daemon.role == Role::Node) {
    add_option("--advertise", get_address(daemon));
    add_option("--rack", node_racks[daemon.id]);
    add_option("--host", fmt::format("host{}", daemon.id));
  }
  if (const std::string zone = get_zone(daemon); !zone.empty()) add_option("--zone", zone);
  for (const std::string& text : select_overrides(overrides, daemon.role)) {
    add_option("--set", text);
  }
  return arguments;
}

// A pid file is not enough: its pid may have been reused, and its directory may have been deleted
// or restored while the process ran.
std::optional<std::string> LocalLayout::identify_daemon(pid_t pid,
                                                        const CommandLine& command_line) const {
  // PROGRAM ROLE run --dir DIRECTORY/NAME ...
  if (command_line.size() < 5 || command_line[2] != "run" || command_line[3] != "--dir") return {};
  const std::filesystem::path path = command_line[4];
  std::string name = path.filename();
  if (!name.starts_with(command_line[1] + "-")) return {};
  // In another mount namespace, an equal path names another directory. After a rename of the
  // directory, only the open log shows where the process belongs.
  const std::filesystem::path process_directory = fmt::format("/proc/{}", pid);
  std::error_code error;
  const std::filesystem::path log = read_symlink(process_directory / "fd/2", error);
  // Those links need the same group too, which a signal does not.
  if (error == std::errc::permission_denied) {
    pid_t recorded_pid = 0;
    std::ifstream(directory / name / "pid") >> recorded_pid;
    if (recorded_pid == pid && equivalent(path.parent_path(), directory, error)) return name;
    return {};
  }
  const auto resolve_path = [&](const std::filesystem::path& absolute_path) {
    return process_directory / "root" / absolute_path.relative_path();
  };
  const std::filesystem::path log_owner = log.parent_path().parent_path();
  // `logs` may be a link to a directory elsewhere.
  const bool is_in_cluster = log == log_owner / "logs" / (name + ".log") &&
                             exists(resolve_path(log_owner) / kLayoutFileName, error);
  const std::filesystem::path cluster_path =
      resolve_path(is_in_cluster ? log_owner : path.parent_path());
  if (exists(cluster_path, error)
          ? equivalent(cluster_path, directory, error)
          : equivalent(process_directory / "fd/2", directory / "logs" / (name + ".log"), error)) {
    return name;
  }
  return {};
}

}  // namespace reckon
