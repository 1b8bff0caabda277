#include "daemon/daemon_config.h"

#include <absl/strings/ascii.h>

#include <thread>

#include "runtime/address.h"

namespace reckon {
namespace {

template <typename T>
void read_choice(ConfigReader& reader, std::string_view key, T& value,
                 const std::map<std::string, std::type_identity_t<T>>& choices) {
  std::string text;
  reader.read(key, text);
  if (!reader.has_key(key)) return;
  std::vector<std::string> names;
  for (const auto& [name, choice] : choices) {
    if (name == absl::AsciiStrToLower(text)) {
      value = choice;
      return;
    }
    names.push_back(name);
  }
  reader.reject(key, fmt::format("expected one of {}, not {:?}", fmt::join(names, ", "), text));
}

template <typename T>
void read_positive(ConfigReader& reader, std::string_view key, T& value) {
  reader.read(key, value);
  if (value == T{}) reader.reject(key, "must be greater than 0");
}

void read_positive_size(ConfigReader& reader, std::string_view key, uint64_t& size_bytes) {
  reader.read_size(key, size_bytes);
  if (size_bytes == 0) reader.reject(key, "must be greater than 0");
}

LogOptions read_log_options(ConfigReader& reader) {
  LogOptions options;
  read_choice(reader, "log.level", options.level,
              {{"debug", spdlog::level::debug},
               {"info", spdlog::level::info},
               {"warning", spdlog::level::warn},
               {"error", spdlog::level::err}});
  read_choice(reader, "log.format", options.format,
              {{"text", LogFormat::Text}, {"json", LogFormat::Json}});
  return options;
}

DaemonConfig read_daemon_config(ConfigReader& reader, Role role) {
  DaemonConfig config{.connection = read_client_config(reader), .log = read_log_options(reader)};
  config.connection.key.role = role;
  if (!config.connection.zone.empty()) reader.reject("zone", "is for clients; pass --zone instead");
  read_choice(reader, "disk.backend", config.disk.backend,
              {{"io_uring", DiskBackend::IoUring}, {"threads", DiskBackend::Threads}});
  return config;
}

void read_node_options(ConfigReader& reader, NodeOptions& options) {
  reader.require("cluster_id");
  reader.read("cluster_id", options.cluster_id.value);
  reader.read("node.read_leases", options.uses_read_leases);
  reader.read("node.max_idle_peering_delay", options.pg.max_idle_peering_delay);
  options.handover_timeout =
      std::max(options.handover_timeout, options.pg.max_idle_peering_delay + 1s);
  reader.read("node.handover_timeout", options.handover_timeout);
  read_positive(reader, "node.disk_stall_timeout", options.disk_stall_timeout);
  reader.read("node.slow_request_threshold", options.slow_request_threshold);
  read_positive(reader, "node.max_read_count", options.read_limits.max_request_count);
  read_positive(reader, "node.max_mutation_count", options.mutation_limits.max_request_count);
  read_positive_size(reader, "node.max_mutation_size", options.mutation_limits.max_bytes);
  reader.read_size("node.decoded_cache_size", options.pg.shards.decoded_cache_bytes);
  read_positive(reader, "node.recovery_concurrency", options.pg.recovery_concurrency);
  read_positive(reader, "node.purge_interval", options.pg.purge_interval);
}

void read_store_options(ConfigReader& reader, StoreOptions& options) {
  read_choice(reader, "store.index", options.index_kind,
              {{"rocksdb", IndexKind::RocksDb}, {"memory", IndexKind::Memory}});
  reader.read_size("store.capacity", options.capacity_bytes);
  read_positive_size(reader, "store.checkpoint_interval", options.checkpoint_interval_bytes);
  read_positive_size(reader, "store.direct_write_size", options.direct_write_bytes);
  reader.read_size("store.page_cache_budget", options.page_cache_budget_bytes);
  reader.read_size("store.object_cache_size", options.object_cache_bytes);
  reader.read_size("store.large_object_cache_size", options.large_object_cache_bytes);
  read_positive(reader, "store.scrub_interval", options.scrub_interval);
}

void read_failure_detector_options(ConfigReader& reader, Duration lease_duration,
                                   FailureDetectorOptions& options) {
  reader.read("monitor.heartbeat_timeout", options.heartbeat_timeout);
  if (options.heartbeat_timeout < lease_duration) {
    reader.reject("monitor.heartbeat_timeout",
                  fmt::format("must be at least the lease duration, {}ms", lease_duration / 1ms));
  }
  // The failure detector multiplies it.
  if (options.heartbeat_timeout > 365 * 24h)
    reader.reject("monitor.heartbeat_timeout", "must be at most 365d");
  read_positive(reader, "monitor.out_timeout", options.out_timeout);
  read_positive(reader, "monitor.rack_timeout", options.rack_timeout);
  read_positive(reader, "monitor.initial_hold_down", options.initial_hold_down);
  read_positive(reader, "monitor.max_hold_down", options.max_hold_down);
}

void read_slow_node_options(ConfigReader& reader, SlowNodeOptions& options) {
  reader.read("monitor.max_slow_node_percent", options.max_percent);
  if (options.max_percent > 50)
    reader.reject("monitor.max_slow_node_percent", "must be at most 50");
  read_positive(reader, "monitor.initial_slow_period", options.initial_period);
  if (options.initial_period > options.max_period) {
    reader.reject("monitor.initial_slow_period",
                  fmt::format("must be at most {}m", options.max_period / 1min));
  }
}

gateway::GatewayOptions read_gateway_options(ConfigReader& reader) {
  constexpr uint32_t kMaxDefaultThreadCount = 16;
  gateway::GatewayOptions options{
      .thread_count = std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDefaultThreadCount)};
  if (reader.has_key("tls")) {
    reader.require("tls.certificate");
    reader.require("tls.private_key");
  }
  reader.read("tls.certificate", options.certificate_path);
  reader.read("tls.private_key", options.private_key_path);
  reader.read("gateway.domain", options.domain);
  read_positive(reader, "gateway.thread_count", options.thread_count);
  read_positive(reader, "gateway.max_connection_count", options.max_connection_count);
  read_positive(reader, "gateway.client_timeout", options.client_timeout);
  reader.read("gateway.slow_request_threshold", options.slow_request_threshold);
  read_positive_size(reader, "gateway.memory_limit", options.memory_limit_bytes);
  options.cache_size_bytes = options.memory_limit_bytes / 2;
  reader.read_size("gateway.cache_size", options.cache_size_bytes);
  if (options.cache_size_bytes > options.memory_limit_bytes / 2) {
    reader.reject("gateway.cache_size", "must be at most half of gateway.memory_limit");
  }
  reader.read_size("gateway.max_shared_size", options.max_shared_size_bytes);
  reader.read("gateway.spill_directory", options.spill_directory);
  reader.read_size("gateway.spill_limit", options.spill_limit_bytes);
  reader.read("gateway.bucket_pg_count", options.bucket_pg_count);
  read_positive(reader, "gateway.bucket_replica_count", options.bucket_replica_count);
  if (options.bucket_replica_count > kMaxReplicaCount) {
    reader.reject("gateway.bucket_replica_count",
                  fmt::format("must be at most {}", kMaxReplicaCount));
  }
  return options;
}

}  // namespace

Result<GatewayConfig> load_gateway_config(const std::string& path,
                                          const std::vector<std::string>& overrides) {
  Result<ConfigReader> reader = ConfigReader::open(path, overrides);
  RECKON_RETURN_IF_ERROR(reader);
  GatewayConfig config{read_client_config(*reader), read_log_options(*reader),
                       read_gateway_options(*reader)};
  RECKON_RETURN_IF_ERROR(reader->finish());
  return config;
}

Result<NodeConfig> load_node_config(const std::string& path,
                                    const std::vector<std::string>& overrides) {
  Result<ConfigReader> reader = ConfigReader::open(path, overrides);
  RECKON_RETURN_IF_ERROR(reader);
  NodeConfig config{.daemon = read_daemon_config(*reader, Role::Node)};
  read_node_options(*reader, config.node);
  read_store_options(*reader, config.store);
  RECKON_RETURN_IF_ERROR(reader->finish());

  config.node.key_name = config.daemon.connection.key.name;
  config.node.monitor_addresses = config.daemon.connection.monitor_addresses;
  config.store.cluster_id = config.node.cluster_id;
  return config;
}

Result<MonitorConfig> load_monitor_config(const std::string& path,
                                          const std::vector<std::string>& overrides) {
  Result<ConfigReader> reader = ConfigReader::open(path, overrides);
  RECKON_RETURN_IF_ERROR(reader);
  MonitorConfig config{.daemon = read_daemon_config(*reader, Role::Monitor)};
  MonitorOptions& options = config.monitor;
  reader->read("cluster_id", options.cluster_id.value);
  read_failure_detector_options(*reader, options.lease_duration, options.failure_detector);
  read_slow_node_options(*reader, options.slow_nodes);
  RECKON_RETURN_IF_ERROR(reader->finish());

  options.monitors = assign_monitor_ids(config.daemon.connection.monitor_addresses);
  options.monitor_key = config.daemon.connection.key;
  return config;
}

Result<MonitorConfig> build_monitor_config(const DaemonArguments& arguments) {
  Result<MonitorConfig> config = load_monitor_config(arguments.config_path, arguments.overrides);
  RECKON_RETURN_IF_ERROR(config);
  MonitorOptions& options = config->monitor;
  if (arguments.id >= options.monitors.size()) {
    return make_error(ErrorCode::InvalidArgument, "{} lists monitors 0 to {}, not monitor {}",
                      arguments.config_path, options.monitors.size() - 1, arguments.id);
  }
  options.id = MonitorId{arguments.id};
  options.listen_address =
      arguments.listen_address.value_or(options.monitors[arguments.id].address);
  return config;
}

Result<void> validate_monitor_addresses(const std::vector<Address>& addresses) {
  if (addresses.size() != 1 && addresses.size() != 3 && addresses.size() != 5) {
    return make_error(ErrorCode::InvalidArgument,
                      "a cluster has 3 or 5 monitors, or 1 for development, not {}",
                      addresses.size());
  }
  for (const Address& address : addresses) {
    RECKON_RETURN_IF_ERROR(validate_advertised_address(address));
    if (std::ranges::count(addresses, address) > 1) {
      return make_error(ErrorCode::InvalidArgument, "monitor address {} is repeated", address);
    }
  }
  return {};
}

std::vector<MonitorInfo> assign_monitor_ids(const std::vector<Address>& addresses) {
  std::vector<MonitorInfo> monitors(addresses.size());
  for (uint32_t id = 0; id < addresses.size(); ++id) monitors[id] = {MonitorId{id}, addresses[id]};
  return monitors;
}

Result<void> validate_advertised_address(const Address& address) {
  const Result<HostAndPort> parsed = parse_address(address);
  RECKON_RETURN_IF_ERROR(parsed);
  if (parsed->host != "0.0.0.0" && parsed->host != "::") return {};
  return make_error(ErrorCode::InvalidArgument,
                    "other machines cannot connect to {}; a wildcard is valid only for --listen",
                    address);
}

}  // namespace reckon
