#include "simulation/scenarios/coding_scenario.h"

namespace reckon::simulation {

CodingScenario::CodingScenario()
    : Scenario([](ClusterOptions& options) {
        options.node_count = options.rack_count = 10;
        options.pool.coding = {ErasureProfile{2, 3}, 0s, 8};
        options.node.pg.chunk_grace_period = 2s;
        options.node.pg.shards = {
            .decoded_cache_bytes = 0, .check_interval = kCheckInterval, .gap_delay = kGapDelay};
      }) {}

void CodingScenario::TearDown() {
  Scenario::TearDown();
  if (!HasFailure()) cluster.wait_until(check_shard_convergence);
}

void CodingScenario::change_coding(const CodingChange& change) {
  const UpdatePoolRequest request{.pool = pg.pool, .coding = change};
  const Result<PoolInfo> pool = cluster.wait_for(cluster.call_admin(request));
  ASSERT_TRUE(pool) << pool.error().message;
  wait_until([&] { return a.get_map()->find_pool(pg.pool)->coding == pool->coding; });
}

ShardId CodingScenario::put_coded_value(const std::string& key, const std::string& value) {
  put_value(a, key, value);
  wait_for_locator(key);
  return ShardId::from_locator(get_info(key));
}

void CodingScenario::wait_for_locator(const std::string& key, Location location) {
  const auto has_locator = [&](const Member& member) {
    Store* const store = cluster.get_node(member.node_id).get_store();
    return store != nullptr && store->find_object(pg, make_object_key(key)).is_coded();
  };
  wait_until([&] { return std::ranges::all_of(get_record().writable.members, has_locator); },
             location);
}

void CodingScenario::wait_for_shard_convergence(Location location) {
  wait_until([&] { return check_shard_convergence(cluster).has_value(); }, location);
}

ObjectInfo CodingScenario::get_info(const std::string& key) const {
  return a.get_store()->find_object(pg, make_object_key(key));
}

StoredObject CodingScenario::read_record(const std::string& key) {
  const Future<Result<StoredObject>> read;
  a.get_store()->read_object(pg, make_object_key(key), {}, read.get_callback());
  StoredObject record = cluster.wait_for(read).value();
  record.key = make_object_key(key);
  return record;
}

void CodingScenario::set_wrong_row(SimulatedNode& node, StoredObject object) const {
  node.get_faulty_store()->set_wrong_row(pg, std::move(object), IndexFaultScope::WholeIndex);
}

SimulatedNode& CodingScenario::get_holder(SlotIndex slot) {
  return cluster.get_node(get_table().slots.at(slot).holders.front().node_id);
}

ShardSetContents CodingScenario::get_shards(const SimulatedNode& node, SlotIndex slot) const {
  return node.get_store()->get_shards().list_contents()[pg.get_shard_set(slot)];
}

uint64_t CodingScenario::count_shards() {
  uint64_t count = 0;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    for (SlotIndex slot = 0; node.is_running() && slot < kSlotCount; ++slot) {
      count += get_shards(node, slot).digest.version_count;
    }
  }
  return count;
}

void CodingScenario::destroy_shard(SlotIndex slot, ShardId id) {
  cluster.get_shard_checker().allow_data_loss();
  TaskScope erasure;
  erasure.spawn(get_holder(slot).get_store()->get_shards().erase_shard(pg.get_shard_set(slot), id));
  wait_until([&] { return erasure.get_task_count() == 0; });
}

SimulatedNode& CodingScenario::drain_outer_holder() {
  change_nodes(NodeAction::Drain, {outer_holder});
  wait_until([&] { return &get_holder(outer_slot) != &outer_holder; });
  return get_holder(outer_slot);
}

SlotIndex CodingScenario::find_outer_slot() {
  wait_until([&] { return cluster.find_slot_table(pg) != nullptr; });
  const std::set<const SimulatedNode*> inner_nodes{&a, &b, &c, &d};
  SlotIndex slot = 0;
  while (inner_nodes.contains(&get_holder(slot))) ++slot;
  return slot;
}

}  // namespace reckon::simulation
