#pragma once

#include "map/pg_layout.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {

// Adds a split to a Scenario. `pg` is the parent, and `lower` keeps its replica set.
template <typename Base>
class SplitScenario : public Base {
 protected:
  using Base::Base;
  using Base::cluster;
  using Base::pg;

  // Returns the key with that `rank` among those of `id`.
  std::string find_key(PgId id, size_t rank = 0) const {
    const HashRange range = get_hash_range(*cluster.get_latest_map()->find_pool(id.pool), id);
    for (size_t number = 0;; ++number) {
      std::string key = fmt::format("key{}", number);
      if (range.contains(hash_object_name(key)) && rank-- == 0) return key;
    }
  }

  void request_split(uint32_t pg_count) {
    const Result<PoolInfo> pool = cluster.wait_for(
        cluster.call_admin(UpdatePoolRequest{.pool = pg.pool, .pg_count = pg_count}));
    ASSERT_TRUE(pool) << pool.error().message;
  }

  static uint32_t count_pgs(const MapPointer& map) {
    const PoolInfo* const pool = map ? map->find_pool(PoolId{1}) : nullptr;
    return pool != nullptr ? get_pg_count(*pool) : 0;
  }

  // Returns as soon as a monitor has that many pgs, before any node has.
  void split_at_monitors(uint32_t pg_count = 2) {
    request_split(pg_count);
    this->wait_until([&] { return count_pgs(cluster.get_latest_map()) == pg_count; });
  }

  void wait_for_split(const Nodes& nodes, uint32_t pg_count = 2) {
    const auto has_split = [&](const SimulatedNode& node) {
      return count_pgs(node.get_map()) == pg_count;
    };
    this->wait_until([&] { return std::ranges::all_of(nodes, has_split); });
  }

  // Waits until the map of every node that runs has that many pgs.
  void split_pool(uint32_t pg_count = 2) {
    split_at_monitors(pg_count);
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (node.is_running()) wait_for_split({node}, pg_count);
    }
  }

  SimulatedNode& get_primary(const std::string& key) {
    return cluster.get_node(cluster.get_replica_set(cluster.locate_key(key)).front());
  }

  // Waits until the primary of `id` serves an activation of its own.
  void wait_for_child_activation(PgId id) {
    this->wait_until([&] {
      const SimulatedNode& node = cluster.get_node(cluster.get_replica_set(id).front());
      const Pg* const state = node.get_map() ? Base::get_pg_host(node).find_pg(id) : nullptr;
      return state != nullptr && state->is_active();
    });
  }

  static bool has_replica(const SimulatedNode& node, PgId id) {
    return std::ranges::count(node.get_store()->list_pgs(), id) > 0;
  }

  // Sends `request` as another storage node would.
  template <typename Request>
  Future<Result<typename Request::Reply>> start_peer_call(const SimulatedNode& node,
                                                          const Request& request) {
    SimulatedProcess& peer = cluster.add_machine("peer").start_process(make_test_key(Role::Node));
    return peer.get_messenger().call(node.get_destination(), request, {30s});
  }

  template <typename Request>
  Result<typename Request::Reply> call_as_peer(const SimulatedNode& node, const Request& request) {
    return cluster.wait_for(start_peer_call(node, request));
  }

  const PgId lower = pg.get_lower_child();
  const PgId upper = pg.get_upper_child();
  const std::string lower_key = find_key(lower);
  const std::string upper_key = find_key(upper);
};

}  // namespace reckon::simulation
