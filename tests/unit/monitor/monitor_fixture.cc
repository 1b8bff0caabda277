#include "unit/monitor/monitor_fixture.h"

#include "map/placement.h"

namespace reckon {

MonitorFixture::MonitorFixture(uint32_t node_count, bool has_zones)
    : has_zones_(has_zones), nodes_(node_count) {
  options_.monitor_key = make_test_key(Role::Monitor);
  options_.failure_detector.out_timeout = 1min;
  for (uint32_t index = 0; index < kMonitorCount; ++index) {
    monitor_machines_.push_back(&simulation_.add_machine(fmt::format("monitor{}", index)));
    monitor_addresses_.push_back(monitor_machines_.back()->get_address());
    options_.monitors.push_back({MonitorId{index}, monitor_addresses_.back()});
  }
  ClusterSeed seed{ClusterId{7}, options_.monitors, {options_.monitor_key}};
  for (const Role role : {Role::Client, Role::Node, Role::Admin}) {
    const AccessKey& key = seed.access_keys.emplace_back(make_test_key(role));
    SimulatedProcess& process = simulation_.add_machine(key.name).start_process(key);
    callers_[role] = &process;
    connections_[role] = &process.create_object<LeaderConnection>(process, process.get_messenger(),
                                                                  monitor_addresses_);
  }
  for (uint32_t index = 0; index < kMonitorCount; ++index) {
    FileSystem& file_system = monitor_machines_[index]->start_process().get_file_system();
    RECKON_ASSERT(create_monitor_state(file_system, MonitorId{index}, seed));
    monitor_machines_[index]->crash();
    start_monitor(index);
  }
  for (uint32_t index = 0; index < node_count; ++index) {
    node_machines_.push_back(&simulation_.add_machine(fmt::format("node{}", index)));
    restart_node(NodeId{index});
  }
  RECKON_ASSERT(call_leader(
      CreatePoolRequest{.name = "default",
                        .pg_count = 1,
                        .failure_domain = has_zones ? FailureDomain::Zone : FailureDomain::Rack}));
  // The leader ignores reports about nodes that have just started.
  simulation_.run_for(2s);
}

void MonitorFixture::start_monitor(size_t index) {
  SimulatedProcess& process = monitor_machines_[index]->start_process(options_.monitor_key);
  MonitorOptions options = options_;
  options.id = options_.monitors[index].id;
  options.listen_address = options_.monitors[index].address;
  monitors_[index] = &process.adopt_object(
      Monitor::start(options, process, process.get_transport(), process.get_file_system()).value());
}

void MonitorFixture::replace_leader() {
  const size_t old_leader = wait_for_leader();
  monitor_machines_[old_leader]->crash();
  wait_for_leader(old_leader);
  start_monitor(old_leader);
}

size_t MonitorFixture::wait_for_leader(std::optional<size_t> excluded_index) {
  size_t index = 0;
  wait_until([&] {
    index = (index + 1) % kMonitorCount;
    return index != excluded_index && monitor_machines_[index]->is_running() &&
           monitors_[index]->is_leader();
  });
  return index;
}

MapPointer MonitorFixture::get_map() {
  MapPointer newest_map;
  for (size_t index = 0; index < kMonitorCount; ++index) {
    if (!monitor_machines_[index]->is_running()) continue;
    const MapPointer map = monitors_[index]->get_map();
    if (map && (!newest_map || newest_map->get_epoch() < map->get_epoch())) newest_map = map;
  }
  return newest_map;
}

RegisterNodeRequest MonitorFixture::make_registration(NodeId id) {
  return {.node = {.id = id,
                   .address = get_machine(id).get_address(),
                   .rack = fmt::format("rack{}", id.value % (has_zones_ ? 9 : 3)),
                   .host = get_machine(id).get_name(),
                   .weight = kUnitWeight,
                   .store_id = StoreId{100 + id.value},
                   .zone = has_zones_ ? fmt::format("zone{}", id.value % 3) : ""},
          .process_nonce = ++last_unique_number_};
}

FakeNode& MonitorFixture::start_node(SimulatedMachine& machine, RegisterNodeRequest registration) {
  SimulatedProcess& process = machine.start_process();
  registration.node.address = machine.get_address();
  return process.create_object<FakeNode>(process, std::move(registration), monitor_addresses_);
}

void MonitorFixture::restart_node(NodeId id) {
  get_machine(id).crash();
  nodes_[id.value] = &start_node(get_machine(id), make_registration(id));
  wait_until([&] { return get_node(id).get_boot_id() != BootId{}; });
}

void MonitorFixture::kill_nodes_until_down(const std::vector<NodeId>& ids) {
  for (const NodeId id : ids) get_machine(id).crash();
  wait_until([&] { return std::ranges::none_of(ids, [&](NodeId id) { return is_up(id); }); });
}

std::set<uint32_t> MonitorFixture::collect_down_nodes(Duration duration) {
  std::set<uint32_t> ids;
  const auto record_down_nodes = [&] {
    for (uint32_t id = 0; id < nodes_.size(); ++id) {
      if (!is_up(NodeId{id})) ids.insert(id);
    }
    return false;
  };
  std::ignore = simulation_.run_until(record_down_nodes, duration);
  return ids;
}

std::set<uint32_t> MonitorFixture::collect_slow_nodes(Duration duration) {
  std::set<uint32_t> ids;
  const auto record_slow_nodes = [&] {
    for (uint32_t id = 0; id < nodes_.size(); ++id) {
      if (!is_up(NodeId{id})) return true;
      if (is_slow(NodeId{id})) ids.insert(id);
    }
    return false;
  };
  EXPECT_FALSE(simulation_.run_until(record_slow_nodes, duration)) << "a node is down";
  return ids;
}

Duration MonitorFixture::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const Scheduler& clock = *callers_.at(Role::Admin);
  const MonotonicTime start_time = clock.get_time();
  EXPECT_TRUE(simulation_.run_until(condition, timeout));
  return clock.get_time() - start_time;
}

ActivatePgRequest MonitorFixture::make_activation(Sequence start_after) {
  const PgRecord record = call_leader(ReadPgRecordRequest{kPg}, Role::Node).value();
  const MapPointer map = get_map();
  ActivatePgRequest request{.pg = kPg, .expected_activation = record.get_latest_activation().id};
  request.activation = {.id = {map->get_epoch(), ++last_unique_number_},
                        .members = get_members(*map, compute_replica_set(*map, kPg)),
                        .start_after = start_after};
  for (const Member& member : request.activation.members) {
    RangeSet& ranges = request.member_ranges.emplace_back();
    if (record.writable.find_member(member.store_id) != nullptr) ranges.add({0, start_after});
  }
  return request;
}

std::vector<NodeId> MonitorFixture::activate_pg(Sequence start_after) {
  const ActivatePgRequest request = make_activation(start_after);
  EXPECT_EQ(call_leader(request, Role::Node).value().get_latest_activation(), request.activation);
  std::vector<NodeId> ids(request.activation.members.size());
  std::ranges::transform(request.activation.members, ids.begin(), &Member::node_id);
  return ids;
}

}  // namespace reckon
