#include "simulation/campaign/random_options.h"

namespace reckon::simulation {
namespace {

// Keeps the default of `option` in about a third of the runs.
template <typename T>
void vary_option(SeededRandom& random, T& option,
                 std::initializer_list<std::type_identity_t<T>> values) {
  if (random.draw_bool(0.7)) option = random.draw_element(values);
}

void draw_topology(SeededRandom& random, ClusterOptions& options) {
  options.monitor_count = random.draw_element({3, 3, 5});
  options.pool.replica_count = random.draw_element({2, 3, 3, 3, 3, 4});
  options.pool.pg_count = random.draw_element({1, 2, 4, 8});
  options.pool.failure_domain = random.draw_element({FailureDomain::Rack, FailureDomain::Host});
  options.rack_count = options.pool.replica_count + random.draw_integer(0, 1);
  options.node_count = options.rack_count + random.draw_integer(0, 5);
  options.nodes_per_host = random.draw_element({1, 1, 1, 2});
  if (random.draw_bool(0.02)) {
    options.node_count = 24;
    options.pool.pg_count = 32;
  }
  if (random.draw_bool(0.25)) {
    options.pool.failure_domain = FailureDomain::Zone;
    options.zone_count = options.pool.replica_count + random.draw_element({0, 0, 0, 1});
    options.rack_count = options.zone_count * random.draw_integer(1, 2);
    // Only a zone with four nodes can be depleted.
    options.node_count =
        std::max(options.node_count, options.zone_count * random.draw_element({2, 2, 4}));
  }
}

void draw_cpu_options(SeededRandom& random, ClusterOptions& options) {
  for (RoleCpuOptions* cpus : {&options.monitor_cpus, &options.node_cpus, &options.client_cpus}) {
    cpus->machines_per_cpu = random.draw_element({1, 1, 4});
    vary_option(random, cpus->cpu.slowdown, {3, 10});
    vary_option(random, cpus->cpu.steal_fraction, {0.05, 0.3});
  }
  vary_option(random, options.network.listen_backlog, {2, 16});
}

void draw_monitor_options(SeededRandom& random, MonitorOptions& options) {
  vary_option(random, options.failure_detector.out_timeout, {500ms, 2s, 6s});
  vary_option(random, options.failure_detector.max_hold_down, {2s, 4s});
  vary_option(random, options.failure_detector.mass_failure_node_count, {1, 2});
  vary_option(random, options.failure_detector.max_returning_node_count, {1, 2});
  vary_option(random, options.failure_detector.node_state_save_interval, {300ms, 2s});
  options.slow_nodes = {.max_percent = random.draw_element({20U, 50U}),
                        .initial_period = random.draw_element<Duration>({200ms, 1s, 4s}),
                        .max_period = 8s};
  vary_option(random, options.map_history.max_delta_count, {2, 8, 32});
  vary_option(random, options.paxos.snapshot_threshold_bytes, {256, 4 * kKiB});
  vary_option(random, options.paxos.max_batch_bytes, {128, kKiB});
  vary_option(random, options.paxos.max_pipeline_depth, {2, 16});
}

void draw_pg_options(SeededRandom& random, uint32_t pg_count, PgOptions& options) {
  vary_option(random, options.maintenance_interval, {100ms, 300ms});
  vary_option(random, options.purge_interval, {300ms, 2s});
  // A short run must purge during its faults.
  if (options.purge_interval < kMinTombstoneAge) options.min_tombstone_age = 0s;
  // Some of the runs that would never purge do so with the default age. This takes no draw.
  if (options.purge_interval > kMinTombstoneAge && options.maintenance_interval == 100ms) {
    options.purge_interval = 2s;
  }
  vary_option(random, options.idle_peering_interval, {0s, 20ms, 200ms});
  vary_option(random, options.max_idle_peering_delay, {50ms, 500ms});
  vary_option(random, options.commit_notice_delay, {5ms, 200ms});
  vary_option(random, options.max_pending_count, {2, 16});
  vary_option(random, options.append_window, {{1us, 1}, {2ms, 2}});
  vary_option(random, options.urgent_window, {{1ms, 1, 1}, {500ms, 2, 2}});
  vary_option(random, options.request_page_row_count, {16, 256});
  vary_option(random, options.stage_request_row_count, {1, 16});
  vary_option(random, options.recovery_concurrency, {1, 2});
  vary_option(random, options.idle_copy_page_bytes, {kKiB, 8 * kKiB});
  vary_option(random, options.busy_copy_page_bytes, {1, 4 * kKiB});
  vary_option(random, options.max_range_count, {1, 3});
  vary_option(random, options.max_list_duration, {0ms});
  vary_option(random, options.map_slice_size, {1, 3});
  vary_option(random, options.map_slice_interval, {1ms, 20ms});
  // The interval models the CPU time of a slice, and P9 does not cover arbitrarily slow cores. The
  // product places 32,768 pgs in 14 ms. See journal/bugs/SVC-1.md.
  constexpr Duration kMaxPoolPlacementTime = 160ms;
  const int64_t slice_count = (pg_count + options.map_slice_size - 1) / options.map_slice_size;
  options.map_slice_interval =
      std::min(options.map_slice_interval, kMaxPoolPlacementTime / slice_count);
  options.chunk_grace_period = random.draw_element<Duration>({0s, 1s});
  options.upload_scan_interval = 3s;
}

void draw_store_options(SeededRandom& random, StoreOptions& options) {
  vary_option(random, options.max_segment_bytes, {8 * kKiB, 64 * kKiB});
  vary_option(random, options.checkpoint_interval_bytes, {4 * kKiB, 32 * kKiB});
  vary_option(random, options.checkpoint_interval_changes, {50, 500});
  vary_option(random, options.max_scan_row_count, {4, 32});
  vary_option(random, options.deletion_sample_interval, {1, 3});
  vary_option(random, options.max_empty_range_count, {1, 4});
  vary_option(random, options.object_cache_bytes, {0, 8 * kKiB});
  vary_option(random, options.locations.key_hash_mask, {0x3, 0x100000f});
  vary_option(random, options.locations.min_saved_entry_count, {0, 10});
  vary_option(random, options.locations.max_cached_row_count, {0});
  options.scrub_interval = random.draw_element<Duration>({2s, 10s});
}

void draw_hot_object_options(SeededRandom& random, HotObjectOptions& options) {
  if (random.draw_bool(0.6)) return;
  options = {.min_read_size_bytes = random.draw_element({1U, 200U}),
             .reads_per_cache_node = random.draw_element({0.25, 1.0, 2.0}),
             .bytes_per_cache_node = 0.25,
             .min_share = 0,
             .cache_bytes = random.draw_element({32 * kKiB, kMiB}),
             .cache_lifetime = random.draw_element<Duration>({200ms, 10s})};
}

void draw_datagram_options(SeededRandom& random, ClusterOptions& options) {
  options.client.uses_datagrams = random.draw_bool(0.8);
  vary_option(random, options.client.max_datagram_rate, {4, 1000, 1000});
  SimulatedDatagramOptions& datagrams = options.network.datagrams;
  vary_option(random, datagrams.size_limit, {kMinDatagramSizeLimit});
  vary_option(random, datagrams.replay_probability, {0.1, 1});
  vary_option(random, datagrams.key_rotation_period, {1s, 5s});
}

// Adds nodes and racks until the code fits, and usually one or two more.
void draw_coding(SeededRandom& random, ClusterOptions& options) {
  const auto parity_count = static_cast<uint8_t>(options.pool.replica_count);
  const auto data_count = random.draw_element<uint8_t>({2, 3});
  const ErasureProfile profile{parity_count == 2 ? uint8_t{3} : data_count, parity_count};
  options.pool.coding = {profile, random.draw_element<Duration>({0s, 0s, 200ms, 2s}),
                         random.draw_element({1, 100})};
  options.pool.pg_count = std::min(options.pool.pg_count, 4U);
  if (parity_count == 2 && options.zone_count == 2) {
    options.rack_count = options.rack_count / 2 * 3;
    options.zone_count = 3;
  }
  options.rack_count = std::max(options.rack_count, 3U);
  const auto count_hosts = [&] {
    uint32_t count = 0;
    for (uint32_t id = 0; id < options.node_count; ++id) {
      count += id / options.rack_count % options.nodes_per_host == 0;
    }
    return count;
  };
  const size_t host_count = profile.get_slot_count() + random.draw_element({0, 1, 1, 2});
  while (count_hosts() < host_count) ++options.node_count;

  ShardOptions& shards = options.node.pg.shards;
  shards.check_interval = random.draw_element<Duration>({2s, 5s, 20s});
  shards.gap_delay = random.draw_element<Duration>({100ms, 1s, 10s});
  vary_option(random, shards.decoded_cache_bytes, {0});
  vary_option(random, shards.min_hedge_delay, {1ms});
}

}  // namespace

ClusterOptions draw_cluster_options(SeededRandom& random, bool is_coded) {
  ClusterOptions options{.is_damping_enabled = random.draw_bool()};
  draw_topology(random, options);
  vary_option(random, options.network.max_latency, {200us, 2ms, 15ms});
  // Slow transfers keep recovery in progress, as real object sizes do.
  vary_option(random, options.network.bulk_latency, {20ms, 100ms, 300ms});
  vary_option(random, options.disk.max_latency, {200us, 5ms, 20ms});
  draw_monitor_options(random, options.monitor);
  options.node.map_history = options.monitor.map_history;
  draw_pg_options(random, options.pool.pg_count, options.node.pg);
  vary_option(random, options.node.min_balanced_node_count, {0});
  draw_store_options(random, options.store);
  options.client.chunk_size = random.draw_element({300, 1500});
  vary_option(random, options.client.max_pipelined_read_size, {16, 256});
  vary_option(random, options.node.scheduler.min_bulk_write_bytes, {64, 256});
  options.node.scheduler.bulk_write.min_window_bytes = 2 * options.client.chunk_size;
  options.client.stream_upload_lifetime = 6s;
  vary_option(random, options.client.hedge_delay, {1ms, 25ms});
  vary_option(random, options.client.send_timeout, {200ms, 2s});
  if (random.draw_bool(0.3)) draw_cpu_options(random, options);
  draw_datagram_options(random, options);
  draw_hot_object_options(random, options.node.hot_objects);
  if (random.draw_bool(0.3)) {
    for (uint32_t id = 0; id < options.node_count; ++id) {
      options.client.contact_addresses.push_back(fmt::format("node{}:7000", id));
    }
  }
  if (is_coded) {
    draw_coding(random, options);
    return options;
  }
  // An upgraded cluster runs at this level until it is finalized, which zones require.
  if (options.zone_count == 0 && random.draw_bool(0.15)) options.feature_level = kMinFeatureLevel;
  return options;
}

void draw_split_options(SeededRandom& random, ClusterOptions& options) {
  options.feature_level = kMaxFeatureLevel;
  if (options.pool.pg_count <= 8) options.pool.pg_count = random.draw_element({1, 1, 2, 4});
  vary_option(random, options.monitor.split.max_batch_size, {1, 3});
  vary_option(random, options.monitor.split.batch_interval, {10ms, 500ms});
  vary_option(random, options.store.min_migration_pause, {20ms, 300ms, 1s});
}

}  // namespace reckon::simulation
