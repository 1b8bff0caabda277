#include "simulation/checks/map_checker.h"

#include <absl/strings/escaping.h>

#include "map/map_update.h"

namespace reckon::simulation {
namespace {

// Only a monitor cold start advances the epoch this far. It resends the whole map, because it
// cannot know what the skipped epochs contained.
constexpr uint64_t kMinEpochJump = 1'000'000;

bool have_equal_topology(const ClusterMap& left, const ClusterMap& right) {
  return left.get_settings() == right.get_settings() &&
         std::ranges::equal(left.get_nodes(), right.get_nodes());
}

bool are_maps_equal(const ClusterMap& left, const ClusterMap& right) {
  return left.get_stamp() == right.get_stamp() && have_equal_topology(left, right) &&
         std::ranges::all_of(left.get_nodes(), [&](const NodeInfo& node) {
           return left.get_liveness(node.id) == right.get_liveness(node.id);
         });
}

// Returns the encoded size of a delta with everything that changes within `maps`, which are in
// epoch order. A reverted change counts, because the sender does not have the receiver's map.
size_t compute_merged_delta_size(std::span<const MapPointer> maps) {
  const ClusterMap& last_map = *maps.back();
  MapDelta delta = make_full_delta(last_map);
  delta.base.epoch = maps.front()->get_epoch();
  const auto holds_in_all_maps = [&](const auto& predicate) {
    return std::ranges::all_of(maps, [&](const MapPointer& map) { return predicate(*map); });
  };
  if (holds_in_all_maps([&](const auto& map) { return map.get_settings() == delta.settings; })) {
    delta.settings.reset();
  }
  std::erase_if(delta.nodes, [&](const NodeInfo& node) {
    return holds_in_all_maps([&](const ClusterMap& map) {
      return map.find_node(node.id) != nullptr && *map.find_node(node.id) == node;
    });
  });
  std::erase_if(delta.liveness, [&](const auto& entry) {
    return holds_in_all_maps([&](const ClusterMap& map) {
      return map.find_node(entry.first) != nullptr && map.get_liveness(entry.first) == entry.second;
    });
  });
  const auto is_retained = [&](const NodeInfo& node) {
    return last_map.find_node(node.id) != nullptr;
  };
  if (!holds_in_all_maps(
          [&](const auto& map) { return std::ranges::all_of(map.get_nodes(), is_retained); })) {
    delta.retained_nodes.emplace();
    for (const NodeInfo& node : last_map.get_nodes()) delta.retained_nodes->insert(node.id);
  }
  return encode_map_update({.deltas = {delta}}).encoded.size();
}

ReplicaSet find_owners(const ClusterMap& map, PoolId pool_id, std::string_view key) {
  const PoolInfo* const pool = map.find_pool(pool_id);
  return pool ? compute_replica_set(map, get_pg(*pool, get_key_hash(key))) : ReplicaSet();
}

bool is_learner(SimulatedCluster& cluster, const SimulatedMachine& machine) {
  const auto* const monitor = dynamic_cast<SimulatedMonitor*>(cluster.find_server(&machine));
  return monitor != nullptr && !monitor->is_voting();
}

}  // namespace

MapChecker::MapChecker(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.get_network().add_frame_observer(
      [this](const SentFrame& sent) { check_participant(*sent.source); });
  cluster.get_network().add_delivery_observer(
      [this](const SentFrame& sent) { check_participant(*sent.destination); });
  observe_calls<ReadRequest>(cluster, std::bind_front(&MapChecker::check_read, this));
  observe_calls<MutateRequest>(cluster, std::bind_front(&MapChecker::check_mutation, this));
  observe_calls<WatchMapRequest>(cluster, [&cluster](const auto& call) {
    RECKON_ASSERT(!is_learner(cluster, *call.server), "P2: {} published a map before it voted",
                  call.server->get_name());
  });
}

std::vector<MapPointer> MapChecker::list_maps_since(Epoch first_epoch) const {
  std::vector<MapPointer> maps;
  for (const auto& [epoch, map] : maps_) {
    if (epoch >= first_epoch) maps.push_back(map);
  }
  return maps;
}

bool MapChecker::contains_key_hash(PgId id, uint64_t key_hash) const {
  const int bit_count = std::countr_zero(pools_.at(id.pool).pg_count) + id.get_split_depth();
  return bit_count == 0 || key_hash >> (64 - bit_count) == id.get_hash_prefix();
}

void MapChecker::check_participant(const SimulatedMachine& machine) {
  if (!machine.is_running()) return;
  Participant& participant = participants_[&machine];
  if (!participant.get_map) participant.get_map = make_map_getter(machine);
  const MapPointer map = participant.get_map();
  const Duration previous_check_time =
      std::exchange(participant.last_check_time, cluster_.get_time());
  if (!map || map == participant.last_map) return;
  if (is_learner(cluster_, machine)) return;
  const Epoch epoch = map->get_epoch();
  const MapPointer last_map = std::exchange(participant.last_map, map);
  RECKON_ASSERT(!last_map || epoch >= last_map->get_epoch(), "P2: {} moved from epoch {} to {}",
                machine.get_name(), last_map->get_epoch(), epoch);
  if (last_map) participant.end_times[last_map->get_epoch()] = previous_check_time;
  const MapPointer& first_map = maps_.try_emplace(epoch, map).first->second;
  RECKON_ASSERT(are_maps_equal(*first_map, *map), "P2: {} has a second map for epoch {}",
                machine.get_name(), epoch);
  for (const PoolInfo& pool : map->get_pools()) pools_.try_emplace(pool.id, pool);
}

std::function<MapPointer()> MapChecker::make_map_getter(const SimulatedMachine& machine) {
  if (const SimulatedServer* server = cluster_.find_server(&machine)) {
    return [server] { return server->get_map(); };
  }
  for (const SimulatedClient& client : cluster_.get_clients()) {
    if (&client.get_machine() == &machine) return [&client] { return client.get_core().get_map(); };
  }
  return [] { return nullptr; };
}

void MapChecker::check_map_update(const SimulatedNode& node, Epoch request_epoch,
                                  const MapUpdate& update) {
  if (!is_full_map(update) || !maps_.contains(request_epoch)) return;
  if (node.get_map()->get_epoch().value >= request_epoch.value + kMinEpochJump) return;
  if (!have_equal_topology(*maps_[request_epoch], *node.get_map())) return;
  const Epoch epoch = node.get_map()->get_epoch();
  std::vector<MapPointer> maps = list_maps_since(request_epoch);
  std::erase_if(maps, [&](const MapPointer& map) { return map->get_epoch() > epoch; });
  std::ranges::sort(maps, {}, &ClusterMap::get_epoch);
  const size_t delta_size = compute_merged_delta_size(maps);
  RECKON_ASSERT(update.encoded.size() < delta_size,
                "P6: {} at epoch {} sent a full map of {} bytes to a client at epoch {}, although "
                "the delta has {} bytes",
                node.get_name(), epoch, update.encoded.size(), request_epoch, delta_size);
}

// A read may finish after the epoch in which the node accepted it, as when it waits for the disk.
void MapChecker::check_read(const ObservedCall<ReadRequest>& call) {
  const SimulatedNode& node = *cluster_.find_node(call.server);
  const Epoch request_epoch = call.request.header.map_stamp.epoch;
  check_map_update(node, request_epoch, call.reply.header.map_update);
  // The version came from a member's reply, and the linearizability check covers the data.
  if (call.request.cached_version) return;
  const auto permits_read = [&](const MapPointer& map) {
    return map && map->get_epoch() >= request_epoch &&
           std::ranges::count(find_owners(*map, call.request.pool, call.request.key),
                              node.get_id()) > 0;
  };
  if (call.reply.header.error || permits_read(node.get_map())) return;
  const bool was_owner =
      std::ranges::any_of(participants_[call.server].end_times, [&](const auto& entry) {
        return entry.second >= call.delivery_time && permits_read(maps_[entry.first]);
      });
  RECKON_ASSERT(was_owner, "P3: {} served a read of key {}, which it does not own", node.get_name(),
                absl::CHexEscape(call.request.key));
}

void MapChecker::check_mutation(const ObservedCall<MutateRequest>& call) {
  const SimulatedNode& node = *cluster_.find_node(call.server);
  const Epoch request_epoch = call.request.header.map_stamp.epoch;
  check_map_update(node, request_epoch, call.reply.header.map_update);
  if (call.reply.header.error) return;
  const MapPointer map = node.get_map();
  const std::string& key = call.request.mutation.object.key;
  const ReplicaSet owners = map ? find_owners(*map, call.request.pool, key) : ReplicaSet();
  RECKON_ASSERT(
      !owners.empty() && owners.front() == node.get_id() && map->get_epoch() >= request_epoch,
      "P3: {} served a write of key {}, which it does not own", node.get_name(),
      absl::CHexEscape(key));
}

}  // namespace reckon::simulation
