#include "simulation/campaign/workload.h"

namespace reckon::simulation {

Workload::Workload(CheckedCluster& cluster, Duration duration)
    : cluster_(cluster),
      random_(cluster.get_random()),
      end_time_(cluster.get_time() + duration),
      key_count_(random_.draw_element({1, 3, 10, 10, 40, 150})),
      large_object_probability_(random_.draw_element({0.0, 0.0, 0.05, 0.3})),
      disconnect_probability_(random_.draw_element({0.0, 0.05, 0.3})),
      actions_{Action::Put, Action::Put, Action::Get},
      probe_process_(cluster.add_machine("probe").start_process(make_test_key(Role::Client))),
      probe_map_(cluster.get_latest_map()) {
  cluster.get_network().exempt_machine(probe_process_.get_machine());
  for (int action = 0; action <= static_cast<int>(Action::List); ++action) {
    actions_.insert(actions_.end(), random_.draw_element({0, 1, 1, 4}),
                    static_cast<Action>(action));
  }
  const uint64_t client_count = random_.draw_integer(2, 5);
  const uint64_t sessions_per_client = random_.draw_integer(1, 3);
  const Duration mean_interval =
      duration * client_count * sessions_per_client / random_.draw_integer(300, 1500);
  for (uint64_t index = 0; index < client_count; ++index) {
    SimulatedClient& client = cluster.add_client();
    for (uint64_t session = 0; session < sessions_per_client; ++session) {
      tasks_.spawn(run_session(&client, mean_interval));
    }
  }
  // This client is idle for so long that its map becomes very stale.
  tasks_.spawn(run_session(&cluster.add_client(), duration / 4));
}

Task<void> Workload::run_session(SimulatedClient* client, Duration mean_interval) {
  while (true) {
    // Operations in a burst follow each other at once, often on one key.
    const uint64_t burst_size = random_.draw_element({1, 1, 2, 6});
    ObjectName name = draw_name();
    // A client sends datagrams only to the nodes to which it has no connection.
    if (random_.draw_bool(disconnect_probability_)) {
      client->get_process().get_transport().reset_connections();
    }
    for (uint64_t index = 0; index < burst_size; ++index) {
      co_await run_action(*client, random_.draw_element(actions_), name);
      if (cluster_.get_time() >= end_time_) co_return;
      if (random_.draw_bool()) name = draw_name();
    }
    // Sessions wake on a common grid, so that their operations overlap despite the low rate.
    const Duration grid = mean_interval / 2;
    const Duration wake_time =
        (cluster_.get_time() / grid + random_.draw_integer(1, 4 * burst_size)) * grid;
    co_await sleep_for(client->get_process(), std::min(wake_time, end_time_) - cluster_.get_time() +
                                                  random_.draw_duration(0ms, 3ms));
  }
}

Task<void> Workload::run_action(SimulatedClient& client, Action action, ObjectName name) {
  History& history = cluster_.get_history();
  // The longest timeout exceeds kRequestLifetime.
  const Duration timeout =
      random_.draw_bool(0.01) ? 100s : random_.draw_log_uniform_duration(20ms, 5s);
  std::optional<Version> if_version;
  if (action == Action::Stat || action == Action::PutIfVersion ||
      action == Action::RemoveIfVersion) {
    const Result<ObjectStat> stat = co_await history.stat_object(client, name, {timeout});
    if_version = stat ? stat->version : std::numeric_limits<Version>::max();
  }
  switch (action) {
    case Action::Put:
    case Action::PutIfAbsent:
    case Action::PutIfVersion:
      co_await history.put_object(client, name, draw_size(),
                                  {.if_absent = action == Action::PutIfAbsent,
                                   .if_version = if_version,
                                   .timeout = timeout});
      probe_replicas(name);
      break;
    case Action::Remove:
    case Action::RemoveIfVersion:
      co_await history.remove_object(client, name, {if_version, timeout});
      probe_replicas(name);
      break;
    case Action::Get:
      co_await history.get_object(client, name, {.timeout = timeout});
      break;
    case Action::GetRange:
      co_await history.get_object(client, name, {draw_size() / 2, draw_size(), timeout});
      break;
    case Action::List:
      co_await history.list_objects(client, name.pool, draw_list_options(timeout));
      break;
    case Action::Stat:
      break;
  }
}

// Reads a key, directly after a write to it, from every node that has a copy of its pg. The real
// clients soon avoid a node that is cut off, so they would rarely see it serve a stale version.
void Workload::probe_replicas(const ObjectName& name) {
  const PoolInfo* const pool = probe_map_->find_pool(name.pool);
  if (!pool) return;
  const MapPointer map = cluster_.get_latest_map();
  const PoolInfo* const latest_pool = map ? map->find_pool(pool->id) : nullptr;
  const PgId pg = get_pg(latest_pool ? *latest_pool : *pool, hash_object_name(name.key));
  const PgRecord* const record = cluster_.find_pg_record(pg);
  const bool is_new_activation =
      record && std::exchange(probed_activations_[pg], record->writable.id) != record->writable.id;
  const bool has_former_holder = record && record->holders.size() > pool->replica_count;
  if (!is_new_activation && !random_.draw_bool(has_former_holder ? 0.5 : 0.1)) return;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (!node.is_running()) continue;
    // A node that is cut off may still serve the parent.
    const auto is_replica = [&](PgId id) {
      return id.overlaps(pg) && node.get_store()->get_replica(id).activation != ActivationId{};
    };
    if (std::ranges::any_of(node.get_store()->list_pgs(), is_replica)) {
      std::ignore =
          cluster_.get_history().stat_object_at_node(probe_process_, *probe_map_, node, name);
    }
  }
}

ObjectName Workload::draw_name() {
  // Few keys get many operations, so that the temporary pool is often empty, or about to be filled,
  // when it is deleted.
  const MapPointer map = cluster_.get_latest_map();
  if (map && map->find_pool(kTemporaryPoolName) != nullptr && random_.draw_bool(0.3)) {
    return {random_.draw_bool() ? "0/0" : "1/1", kTemporaryPoolName};
  }
  const uint64_t number = random_.draw_integer(0, random_.draw_integer(0, key_count_ - 1));
  return {fmt::format("{}/{}", number % 3, number),
          random_.draw_bool(0.05) ? kTemporaryPoolName : cluster_.get_options().pool.name};
}

size_t Workload::draw_size() {
  const size_t chunk_size = cluster_.get_options().client.chunk_size;
  return random_.draw_bool(large_object_probability_)
             ? random_.draw_integer(chunk_size, 4 * chunk_size)
             : random_.draw_integer(0, random_.draw_element<size_t>({16, 200, chunk_size}));
}

ListOptions Workload::draw_list_options(Duration timeout) {
  ListOptions options{.limit = random_.draw_element<size_t>({1, 3, 10, 1000}), .timeout = timeout};
  if (random_.draw_bool(0.2)) {
    options.delimiter = "/";
  } else if (random_.draw_bool()) {
    options.start_after = draw_name().key;
  }
  if (random_.draw_bool()) options.prefix = draw_name().key.substr(0, random_.draw_integer(1, 3));
  return options;
}

}  // namespace reckon::simulation
