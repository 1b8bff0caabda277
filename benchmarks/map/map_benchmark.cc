// Times placement and the per-epoch work of a storage node, by node count.

#include <benchmark/benchmark.h>

#include "common/assertion.h"
#include "map/assignment_tracker.h"
#include "map/map_editor.h"
#include "map/map_history.h"
#include "map/synthetic_map.h"

namespace reckon {
namespace {

// Uses racks of 40, but at least 3 racks, and weights from 1 to 4.
SyntheticCluster get_cluster(const benchmark::State& state) {
  const auto node_count = static_cast<uint32_t>(state.range());
  return {.node_count = node_count, .rack_count = std::max(node_count / 40, 3U), .max_weight = 4};
}

MapPointer make_map(const benchmark::State& state) {
  return make_synthetic_map(get_cluster(state)).value();
}

void place_pg(benchmark::State& state) {
  const MapPointer map = make_map(state);
  const PoolInfo& pool = map->get_pools().front();
  uint32_t pg_index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(compute_replica_set(*map, {pool.id, pg_index++ % pool.pg_count}));
  }
}

void apply_rack_update(benchmark::State& state) {
  const MapPointer map = make_map(state);
  const MapUpdate update = encode_map_update({.deltas = {make_flap_delta(map, "rack1")}});
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(apply_map_update(map, update));
  }
  state.counters["bytes"] = update.encoded.size();
}

void apply_full_map(benchmark::State& state) {
  const MapUpdate update = encode_full_map(*make_map(state));
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(apply_map_update(nullptr, update));
  }
  state.counters["bytes"] = update.encoded.size();
}

// Each epoch changes a setting, and one client is one epoch behind.
void make_client_update(benchmark::State& state) {
  MapHistory history;
  RECKON_ASSERT(history.append_delta(make_full_delta(*make_map(state))));
  for ([[maybe_unused]] auto iteration : state) {
    const MapPointer map = history.get_map();
    MapEditor editor(map);
    editor.set_maintenance(!map->get_settings().is_in_maintenance);
    RECKON_ASSERT(history.append_delta(editor.build_delta()));
    benchmark::DoNotOptimize(history.make_client_update(map->get_epoch()));
  }
}

void add_node(benchmark::State& state) {
  const MapPointer map = make_map(state);
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(add_synthetic_nodes(map, get_cluster(state), 1));
  }
}

void track_first_map(benchmark::State& state) {
  const MapPointer map = make_map(state);
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(AssignmentTracker({0}).advance_map(map));
  }
}

void track_rack_flap(benchmark::State& state) {
  MapPointer map = make_map(state);
  MapPointer other_map = apply_delta(map, make_flap_delta(map, "rack1")).value();
  AssignmentTracker tracker({0});
  tracker.advance_map(other_map);
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(tracker.advance_map(map));
    std::swap(map, other_map);
  }
}

// The first failure of another rack among 600 nodes, by the count of pools with one pg. Each
// iteration has its own map and tracker, so that they are not in the cache, as on a busy node.
void track_rack_failure_beside_pools(benchmark::State& state) {
  MapEditor editor(make_synthetic_map({}).value());
  for (int64_t index = 0; index < state.range(); ++index) {
    RECKON_ASSERT(editor.create_pool({.name = fmt::format("bucket{}", index), .pg_count = 1}));
  }
  const MapUpdate update = encode_full_map(*editor.build_map());
  std::vector<std::pair<AssignmentTracker, MapPointer>> nodes;
  for (int64_t index = 0; index < state.max_iterations; ++index) {
    const MapPointer map = apply_map_update(nullptr, update).value();
    nodes.emplace_back(NodeId{0}, map).first.advance_map(map);
  }
  const MapDelta delta = make_flap_delta(nodes.front().second, "rack1");
  for (auto node = nodes.begin(); [[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(node->first.advance_map(apply_delta(node->second, delta).value()));
    ++node;
  }
}

void add_node_counts(benchmark::internal::Benchmark* benchmark) {
  for (const int node_count : {100, 300, 600, 1000, 10'000}) benchmark->Arg(node_count);
}

BENCHMARK(place_pg)->Apply(add_node_counts);
BENCHMARK(apply_rack_update)->Apply(add_node_counts);
BENCHMARK(apply_full_map)->Apply(add_node_counts);
BENCHMARK(make_client_update)->Apply(add_node_counts);
BENCHMARK(add_node)->Apply(add_node_counts);
BENCHMARK(track_first_map)->Apply(add_node_counts);
BENCHMARK(track_rack_flap)->Apply(add_node_counts);
BENCHMARK(track_rack_failure_beside_pools)->Arg(0)->Arg(4095)->Iterations(64);

}  // namespace
}  // namespace reckon
