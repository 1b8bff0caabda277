#include "daemon/monitor_recovery.h"

#include "daemon/daemon_runtime.h"

namespace reckon {
namespace {

Result<std::vector<AccessKey>> load_restored_keys(const MonitorRecoveryArguments& arguments) {
  std::vector<AccessKey> keys;
  for (const std::string& path : arguments.node_config_paths) {
    const Result<NodeConfig> config = load_node_config(path, {});
    RECKON_RETURN_IF_ERROR(config);
    keys.push_back(config->daemon.connection.key);
  }
  for (const std::string& path : arguments.admin_config_paths) {
    const Result<ClientConfig> config = load_client_config(path);
    RECKON_RETURN_IF_ERROR(config);
    keys.emplace_back(config->key).role = Role::Admin;
  }
  return keys;
}

Result<std::unique_ptr<FileSystem>> open_survivor(EventLoop& loop, const std::string& path) {
  if (std::error_code error; !std::filesystem::is_directory(path, error)) {
    return make_error(ErrorCode::NotFound, "--survivor {} is not a directory", path);
  }
  return open_posix_file_system(loop, path, {DiskBackend::Threads});
}

}  // namespace

Result<RebuildSummary> run_monitor_recovery(const MonitorRecoveryArguments& arguments) {
  const Result<MonitorConfig> config = build_monitor_config(arguments.daemon);
  RECKON_RETURN_IF_ERROR(config);
  for (const Address& address : config->daemon.connection.monitor_addresses) {
    RECKON_RETURN_IF_ERROR(validate_advertised_address(address));
  }
  Result<std::vector<AccessKey>> keys = load_restored_keys(arguments);
  RECKON_RETURN_IF_ERROR(keys);
  RebuildOptions options = arguments.options;
  options.monitor = config->monitor;
  options.restored_keys = std::move(*keys);
  for (const uint32_t id : arguments.lost_node_ids) options.lost_node_ids.insert(NodeId{id});

  const auto runtime = DaemonRuntime::open("monitor", arguments.daemon, config->daemon);
  RECKON_RETURN_IF_ERROR(runtime);
  EventLoop& loop = (*runtime)->get_loop();
  std::vector<std::unique_ptr<FileSystem>> survivors;
  for (const std::string& path : arguments.survivor_directories) {
    auto survivor = open_survivor(loop, path);
    RECKON_RETURN_IF_ERROR(survivor);
    survivors.push_back(std::move(*survivor));
  }

  Result<RebuildSummary> summary;
  TaskScope tasks;
  tasks.spawn(forward_result(rebuild_monitor(std::move(options), loop, (*runtime)->get_transport(),
                                             (*runtime)->get_file_system(), std::move(survivors)),
                             [&](Result<RebuildSummary> result) {
                               summary = std::move(result);
                               loop.stop();
                             }));
  RECKON_RETURN_IF_ERROR(loop.run());
  return summary;
}

}  // namespace reckon
