#include "daemon/cluster_files.h"

#include "config/secret.h"
#include "daemon/daemon_config.h"
#include "monitor/monitor.h"
#include "net/event_loop.h"

namespace reckon {
namespace {

namespace fs = std::filesystem;

fs::path get_config_path(const fs::path& directory, const AccessKey& key) {
  return directory / (key.name + ".toml");
}

fs::path get_state_path(const fs::path& directory, const MonitorInfo& monitor) {
  return directory / fmt::format("monitor-{}", monitor.id);
}

Result<void> check_absent(const fs::path& path) {
  std::error_code error;
  if (!fs::exists(path, error)) return {};
  return make_error(ErrorCode::AlreadyExists,
                    "{} exists; create the new cluster in another directory", path.string());
}

}  // namespace

Result<void> create_cluster_files(const fs::path& directory,
                                  const std::vector<Address>& monitor_addresses) {
  RECKON_RETURN_IF_ERROR(validate_monitor_addresses(monitor_addresses));
  EventLoop loop;
  // Non-zero, and within the range of a TOML integer.
  const ClusterSeed seed{.cluster_id = ClusterId{(loop.generate_random() >> 1) | 1},
                         .monitors = assign_monitor_ids(monitor_addresses),
                         .access_keys = {{"admin", generate_secret(), Role::Admin},
                                         {"monitor", generate_secret(), Role::Monitor},
                                         {"node", generate_secret(), Role::Node}}};
  for (const AccessKey& key : seed.access_keys) {
    RECKON_RETURN_IF_ERROR(check_absent(get_config_path(directory, key)));
  }
  for (const MonitorInfo& monitor : seed.monitors) {
    RECKON_RETURN_IF_ERROR(check_absent(get_state_path(directory, monitor)));
  }

  RECKON_RETURN_IF_ERROR(ensure_directory(directory));
  for (const MonitorInfo& monitor : seed.monitors) {
    const auto file_system =
        open_posix_file_system(loop, get_state_path(directory, monitor), {DiskBackend::Threads});
    RECKON_RETURN_IF_ERROR(file_system);
    RECKON_RETURN_IF_ERROR(create_monitor_state(**file_system, monitor.id, seed));
  }
  for (const AccessKey& key : seed.access_keys) {
    ConfigWriter writer;
    if (key.role != Role::Admin) writer.add_integer("cluster_id", seed.cluster_id.value);
    add_client_config(writer, {monitor_addresses, key});
    RECKON_RETURN_IF_ERROR(writer.write_file(get_config_path(directory, key)));
  }
  return {};
}

Result<fs::path> ensure_directory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  fs::path canonical_path = error ? fs::path() : fs::canonical(directory, error);
  if (!error) return canonical_path;
  return make_error(ErrorCode::IoError, "cannot create directory {}: {}", directory.string(),
                    error.message());
}

}  // namespace reckon
