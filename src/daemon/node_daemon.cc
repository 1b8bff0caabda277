#include <spdlog/spdlog.h>
#include <sys/utsname.h>

#include <cmath>
#include <csignal>
#include <fstream>

#include "daemon/contact_checker.h"
#include "daemon/daemon_runtime.h"
#include "daemon/data_directory.h"
#include "daemon/quarantine.h"
#include "daemon/signals.h"
#include "node/storage_node.h"
#include "runtime/address.h"
#include "store/index/damage_marker.h"
#include "store/quarantine_files.h"

namespace reckon {
namespace {

constexpr Duration kFileCheckInterval = 2s;

void add_operation_metrics(MetricSet& metrics, const std::string& operation,
                           const OperationStatistics& statistics) {
  const MetricSet::Labels labels = {{"operation", operation}};
  metrics.add_duration_histogram("reckon_node_request_duration_seconds",
                                 "Time from the admission of a request to its reply.",
                                 OperationStatistics::kLatencyBounds, statistics.latency_counts,
                                 statistics.total_latency, labels);
  metrics.add_counter("reckon_node_object_bytes_total", "Object data exchanged with clients.",
                      statistics.data_bytes, labels);
}

void add_client_metrics(MetricSet& metrics, const ClientStatistics& statistics) {
  add_operation_metrics(metrics, "read", statistics.reads);
  add_operation_metrics(metrics, "mutate", statistics.mutations);
  for (const auto& [code, count] : statistics.error_counts) {
    metrics.add_counter("reckon_node_request_errors_total", "Requests that failed, by error code.",
                        count, {{"code", std::string(get_error_name(code))}});
  }
  metrics.add_counter("reckon_node_map_update_bytes_total", "Map updates sent to clients.",
                      statistics.map_update_bytes);
  metrics.add_counter("reckon_node_full_maps_total", "Full maps sent to clients.",
                      statistics.full_map_count);
}

void add_datagram_metrics(MetricSet& metrics, const datagram::DatagramServer::Statistics& totals) {
  for (const auto& [result, count] : {std::pair{"accepted", totals.request_count},
                                      {"refused", totals.refusal_count},
                                      {"duplicate", totals.duplicate_count}}) {
    metrics.add_counter("reckon_node_datagram_requests_total",
                        "Requests that arrived as datagrams.", count, {{"result", result}});
  }
}

void add_store_metrics(MetricSet& metrics, const Store& store) {
  const StoreUsage usage = store.get_usage();
  metrics.add_gauge("reckon_store_capacity_bytes", "Space that the store may use.",
                    usage.capacity_bytes);
  metrics.add_gauge("reckon_store_used_bytes", "Space in use.", usage.used_bytes);
  metrics.add_gauge("reckon_store_live_bytes", "Size of the current versions.", usage.live_bytes);
  metrics.add_gauge("reckon_store_objects", "Stored objects and chunks.", usage.object_count);
  metrics.add_gauge("reckon_store_full", "1 if the store refuses puts.", usage.is_full);
  metrics.add_gauge("reckon_store_write_delay_seconds", "Age of the oldest write in flight.",
                    store.get_write_delay() / 1.0s);

  const StoreStatistics statistics = store.get_statistics();
  metrics.add_counter("reckon_store_log_writes_total", "Group commits.",
                      statistics.log_write_count);
  metrics.add_counter("reckon_store_log_bytes_total", "Bytes written to the log.",
                      statistics.log_written_bytes);
  metrics.add_counter("reckon_store_checkpoints_total", "Index checkpoints.",
                      statistics.checkpoint_count);
  metrics.add_gauge("reckon_store_data_bytes", "Object data in the current versions.",
                    statistics.data_bytes);
  metrics.add_gauge("reckon_store_segments", "Log segments.", statistics.segment_count);
  metrics.add_counter("reckon_store_compacted_segments_total", "Segments reclaimed by compaction.",
                      statistics.compacted_segment_count);
  metrics.add_counter("reckon_store_relocated_bytes_total", "Bytes copied by compaction.",
                      statistics.relocated_bytes);
  metrics.add_counter("reckon_store_throttled_syncs_total", "Syncs that waited for compaction.",
                      statistics.throttled_sync_count);
  metrics.add_counter("reckon_store_copied_bytes_total",
                      "Object data received by recovery and repair.", statistics.copied_bytes);
  metrics.add_counter("reckon_store_object_cache_hits_total", "Reads served by the object cache.",
                      statistics.object_cache_hit_count);
  metrics.add_gauge("reckon_store_location_entries", "Records in the location table.",
                    statistics.location_entry_count);
  metrics.add_gauge("reckon_store_location_table_complete",
                    "0 while the location table is loaded or rebuilt.",
                    statistics.is_location_table_complete ? 1 : 0);
  metrics.add_counter("reckon_store_scrubbed_bytes_total", "Bytes verified by the scrubber.",
                      statistics.scrubbed_bytes);
  metrics.add_gauge("reckon_store_scrub_age_seconds", "Running time since the last complete scrub.",
                    statistics.scrub_age / 1.0s);
  metrics.add_gauge("reckon_store_corrupt_objects", "Corrupt objects that await repair.",
                    statistics.corrupt_object_count);
}

void add_shard_metrics(MetricSet& metrics, const PgHost& pg_host) {
  ShardSetContents stored;
  for (const auto& [set, contents] : pg_host.get_context().store.get_shards().list_contents()) {
    stored.digest += contents.digest;
    stored.size_bytes += contents.size_bytes;
    stored.corrupt_count += contents.corrupt_count;
  }
  metrics.add_gauge("reckon_store_shards", "Stored shards.", stored.digest.version_count);
  metrics.add_gauge("reckon_store_shard_bytes", "Data in the stored shards.", stored.size_bytes);
  metrics.add_gauge("reckon_store_corrupt_shards", "Corrupt shards that await repair.",
                    stored.corrupt_count);

  const ShardServiceStatistics& served = pg_host.get_shard_service().get_statistics();
  for (const auto& [operation, count] : {std::pair{"read", served.read_count},
                                         {"write", served.write_count},
                                         {"erase", served.erasure_count}}) {
    metrics.add_counter("reckon_node_shard_operations_total", "Operations on this node's shards.",
                        count, {{"operation", operation}});
  }
  for (const auto& [operation, size_bytes] :
       {std::pair{"read", served.read_bytes}, {"write", served.written_bytes}}) {
    metrics.add_counter("reckon_node_shard_bytes_total", "Data in those operations.", size_bytes,
                        {{"operation", operation}});
  }

  const CodedReader& reader = pg_host.get_coded_reader();
  const CodedReadStatistics& reads = reader.get_statistics();
  for (const auto& [result, count] : {std::pair{"cached", reads.cache_hit_count},
                                      {"decoded", reads.decoded_count},
                                      {"failed", reads.failed_count}}) {
    metrics.add_counter("reckon_node_coded_reads_total", "Reads of erasure-coded content.", count,
                        {{"result", result}});
  }
  metrics.add_gauge("reckon_node_decoded_cache_bytes", "Content in the cache of decoded records.",
                    reader.get_cached_bytes());
}

// Each pg has one primary, so the sum over all nodes counts it once.
void add_pool_metrics(MetricSet& metrics, const PgHost& pg_host) {
  const PgContext& context = pg_host.get_context();
  std::map<std::string, ObjectUsage> usage_by_pool;
  for (const PgId pg : context.store.list_pgs()) {
    const PoolInfo* const pool = context.map->find_pool(pg.pool);
    if (pool == nullptr || !pg_host.is_primary(pg)) continue;
    const PgContents contents = context.store.get_contents(pg);
    usage_by_pool[pool->name] +=
        {contents.usage.object_count, contents.usage.size_bytes + contents.upload_bytes};
  }
  for (const auto& [name, usage] : usage_by_pool) {
    metrics.add_gauge("reckon_node_pool_objects", "Objects in the pgs of this primary.",
                      usage.object_count, {{"pool", name}});
  }
  for (const auto& [name, usage] : usage_by_pool) {
    metrics.add_gauge("reckon_node_pool_bytes",
                      "Size of the objects and uploads in the pgs of this primary.",
                      usage.size_bytes, {{"pool", name}});
  }
}

void add_node_metrics(MetricSet& metrics, const StorageNode& node, bool is_serving) {
  metrics.add_gauge("reckon_node_serving", "1 if the node is up and its disk responds.",
                    is_serving);
  metrics.add_gauge("reckon_node_has_lease", "1 if the node holds a read lease.",
                    node.has_read_lease());
  if (const PgHost* const pg_host = node.get_pg_host()) {
    metrics.add_gauge("reckon_node_epoch", "The last applied epoch.",
                      node.get_map()->get_epoch().value);
    metrics.add_gauge("reckon_node_pgs", "Placement groups whose replica set has this node.",
                      pg_host->count_assigned_pgs());
    metrics.add_gauge("reckon_node_peering_pgs", "Placement groups that this primary is peering.",
                      pg_host->count_peering_pgs());
    add_pool_metrics(metrics, *pg_host);
    add_shard_metrics(metrics, *pg_host);
  }
  add_client_metrics(metrics, node.get_client_statistics());
  add_datagram_metrics(metrics, node.get_datagram_statistics());
}

std::string get_host_name() {
  utsname system{};
  uname(&system);
  return system.nodename;
}

// The clock starts again with each boot, and a time namespace shifts it.
std::string read_monotonic_clock_id() {
  std::string boot_id;
  std::string offsets;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::getline(std::ifstream("/proc/self/timens_offsets"), offsets, '\0');
  return boot_id.empty() ? "" : boot_id + offsets;
}

// Validates the arguments before the node creates anything on disk.
Result<NodeConfig> build_config(const NodeArguments& arguments) {
  Result<NodeConfig> config =
      load_node_config(arguments.daemon.config_path, arguments.daemon.overrides);
  RECKON_RETURN_IF_ERROR(config);
  NodeOptions& node = config->node;
  node.node_id = config->store.node_id = NodeId{arguments.daemon.id};
  node.advertised_address = arguments.advertised_address;
  node.listen_address = arguments.daemon.listen_address.value_or(arguments.advertised_address);
  node.zone = arguments.daemon.zone.value_or("");
  node.rack = arguments.rack;
  node.host = arguments.host.value_or(get_host_name());
  node.monotonic_clock_id = read_monotonic_clock_id();
  node.weight = std::lround(arguments.weight * kUnitWeight);
  const Result<MountPoint> mount_point = find_mount_point(arguments.daemon);
  RECKON_RETURN_IF_ERROR(mount_point);
  node.mount_point = *mount_point;

  RECKON_RETURN_IF_ERROR(validate_advertised_address(node.advertised_address));
  RECKON_RETURN_IF_ERROR(parse_address(node.listen_address));
  RECKON_RETURN_IF_ERROR(
      validate_node({node.node_id, node.advertised_address, node.rack, node.host, node.weight}));
  return config;
}

Task<void> watch_store_files(Scheduler& scheduler, Store& store) {
  while (true) {
    co_await sleep_for(scheduler, kFileCheckInterval);
    co_await store.check_files();
  }
}

enum class NodeExit : uint8_t { Stopped, FoundIndexDamage };

Result<NodeExit> run_node(const DaemonArguments& arguments, const NodeConfig& config,
                          const std::shared_ptr<DiskDescriptor>& directory) {
  const auto runtime = DaemonRuntime::open("node", arguments, config.daemon, directory);
  RECKON_RETURN_IF_ERROR(runtime);
  EventLoop& loop = (*runtime)->get_loop();
  FileSystem& file_system = (*runtime)->get_file_system();
  RECKON_RETURN_IF_ERROR(check_required_feature_level(file_system));
  const auto store = open_or_replace_store(loop, file_system, config.store);
  RECKON_RETURN_IF_ERROR(store);

  const auto quarantine_entries = list_quarantine_entries(config.store.directory);
  RECKON_RETURN_IF_ERROR(quarantine_entries);
  NodeOptions options = config.node;
  options.has_quarantine = !quarantine_entries->empty();

  StorageNode node(std::move(options), loop, (*runtime)->get_transport(), file_system, **store);
  RECKON_RETURN_IF_ERROR(node.start());
  TaskScope tasks;
  tasks.spawn(remove_redundant_quarantine(loop, node, file_system, config.store.directory));
  tasks.spawn(watch_store_files(loop, **store));
  bool is_handing_over = false;
  loop.handle_termination_signals([&] {
    if (std::exchange(is_handing_over, true)) return loop.stop();
    node.hand_over([&] { loop.stop(); });
  });
  ContactChecker contact(loop, node, config.node.node_id);
  const auto check_health = [&] {
    return node.check_health().and_then([&] { return contact.check_contact(); });
  };
  const auto collect_metrics = [&](MetricSet& metrics) {
    add_node_metrics(metrics, node, check_health().has_value());
    add_store_metrics(metrics, **store);
  };
  const Result<void> result =
      (*runtime)->run_loop(node.get_messenger(), {collect_metrics, check_health});
  // A full disk may have no room for the marker.
  const bool has_damaged_index =
      has_damage_marker(file_system) ||
      (has_error_code(result, ErrorCode::Corrupt) && config.store.index_kind == IndexKind::RocksDb);
  if (!result && !is_handing_over && has_damaged_index) return NodeExit::FoundIndexDamage;
  RECKON_RETURN_IF_ERROR(result);
  return NodeExit::Stopped;
}

}  // namespace

Result<void> run_node_daemon(const NodeArguments& arguments) {
  Result<NodeConfig> config = build_config(arguments);
  RECKON_RETURN_IF_ERROR(config);
  // A restart continues in this directory, even if another one has appeared at its path.
  const auto directory = lock_directory(arguments.daemon.directory);
  RECKON_RETURN_IF_ERROR(directory);
  config->store.directory = (*directory)->get_stable_path();
  while (true) {
    const Result<NodeExit> exit = run_node(arguments.daemon, *config, *directory);
    if (!exit) return tl::unexpected(resolve_stable_paths(exit.error()));
    if (*exit == NodeExit::Stopped) return {};
    spdlog::warn("restarting to rebuild the index");
    config->store.is_index_damaged = true;
    // As during the first start-up, no loop handles these signals.
    exit_on_termination_signals();
  }
}

}  // namespace reckon
