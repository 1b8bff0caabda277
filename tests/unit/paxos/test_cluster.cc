#include "unit/paxos/test_cluster.h"

#include <gtest/gtest.h>
#include <xxhash.h>

namespace reckon::paxos {

TestMonitor::TestMonitor(SimulatedProcess& process, Options options, TestHistory& history)
    : history_(history),
      replica_(process, process.get_messenger(), process.get_file_system(), *this,
               std::move(options)) {}

Bytes TestMonitor::apply_command(const Bytes& command) {
  advance_epoch(1, command.view());
  return encode(get_map());
}

void TestMonitor::advance_epoch(uint64_t count, std::string_view command) {
  const TestMap parent = get_map();
  const TestMap map{parent.epoch + count,
                    XXH3_64bits_withSeed(command.data(), command.size(), parent.hash + count)};
  state_.first = map;
  history_.parent_by_hash[map.hash] = parent.hash;
  EXPECT_EQ(history_.hash_by_epoch.emplace(map.epoch, map.hash).first->second, map.hash)
      << "epoch " << map.epoch << " has two maps";
}

Result<void> TestMonitor::load_snapshot(const Bytes& snapshot) {
  return decode<decltype(state_)>(snapshot).map([this](const auto& state) { state_ = state; });
}

WitnessSet TestMonitor::get_witnesses() const {
  WitnessSet witnesses{.max_absent_count = TestCluster::kReplicaCount - 1};
  for (uint32_t id = 0; id < TestCluster::kWitnessCount; ++id) {
    witnesses.nodes.push_back({NodeId{id}, StoreId{id + 1}, true});
  }
  return witnesses;
}

void TestMonitor::start_leading() {
  EXPECT_FALSE(std::exchange(is_leading_, true));
  history_.highest_leader_ballot =
      std::max(history_.highest_leader_ballot, replica_.get_status().promised_ballot);
}

void TestMonitor::stop_leading() { EXPECT_TRUE(std::exchange(is_leading_, false)); }

TestCluster::TestCluster(TestClusterOptions options)
    : options_(std::move(options)), monitors_(options_.monitor_count), simulation_(options_.seed) {
  Members& members = options_.replica.seed_members;
  for (uint32_t id = 0; id < options_.monitor_count; ++id) {
    machines_.push_back(&simulation_.add_machine(fmt::format("monitor{}", id)));
    members[MonitorId{id}] = machines_[id]->get_address();
  }
  const Members first_members(members.begin(), std::prev(members.end(), options_.spare_count));
  const Bytes snapshot = encode(std::pair(TestMap{.epoch = 1}, options_.padding));
  for (uint32_t id = 0; id < options_.monitor_count; ++id) {
    FileSystem& file_system = machines_[id]->start_process().get_file_system();
    if (id < first_members.size()) {
      EXPECT_TRUE(create_replica_directory(file_system, first_members, snapshot));
    }
    restart_monitor(id);
  }
  send_witness_reports(simulation_.add_machine("witnesses").start_process());
}

std::vector<uint32_t> TestCluster::list_running_monitors() const {
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < machines_.size(); ++id) {
    if (machines_[id]->is_running()) ids.push_back(id);
  }
  return ids;
}

std::set<uint64_t> TestCluster::collect_hashes(uint32_t id) const {
  std::set<uint64_t> hashes;
  for (uint64_t hash = monitors_[id]->get_map().hash; hash != 0;
       hash = history_.parent_by_hash.at(hash)) {
    hashes.insert(hash);
  }
  return hashes;
}

void TestCluster::start_monitor(uint32_t id) {
  SimulatedProcess& process = machines_[id]->start_process(make_test_key(Role::Monitor));
  EXPECT_TRUE(
      process.get_transport().listen({MonitorId{id}, machines_[id]->get_address()}, find_test_key));
  options_.replica.id = MonitorId{id};
  monitors_[id] = &process.create_object<TestMonitor>(process, options_.replica, history_);
  const Result<void> started = get_replica(id).start();
  EXPECT_TRUE(started) << started.error().message;
}

void TestCluster::restart_monitor(uint32_t id, const std::optional<DiskSnapshot>& disk) {
  machines_[id]->crash();
  if (disk) machines_[id]->get_disk().restore_snapshot(*disk);
  start_monitor(id);
}

Address TestCluster::move_monitor(uint32_t id) {
  machines_[id] = &simulation_.add_machine(machines_[id]->get_name() + "-replacement");
  return options_.replica.seed_members[MonitorId{id}] = machines_[id]->get_address();
}

void TestCluster::start_witnesses(uint32_t count) {
  for (uint32_t id = 0; id < count; ++id) witnesses_[id].is_reporting = true;
}

void TestCluster::send_witness_reports(SimulatedProcess& process) {
  process.start_timer(500ms, [this, &process] { send_witness_reports(process); });
  for (uint32_t id = 0; id < kWitnessCount; ++id) {
    if (!witnesses_[id].is_reporting) continue;
    WitnessState& state = witnesses_[id].state;
    for (const SimulatedMachine* machine : machines_) {
      process.get_messenger().call(
          machine->get_address(), WitnessReport{NodeId{id}, StoreId{id + 1}, state}, {},
          [&state](const Result<WitnessReply>& reply) {
            if (reply) state.min_generation = std::max(state.min_generation, reply->min_generation);
          });
    }
  }
}

std::optional<uint32_t> TestCluster::find_leader() {
  for (const uint32_t id : list_running_monitors()) {
    if (get_replica(id).is_leader() &&
        get_status(id).promised_ballot == history_.highest_leader_ballot) {
      return id;
    }
  }
  return std::nullopt;
}

uint32_t TestCluster::wait_for_leader() {
  RECKON_ASSERT(simulation_.run_until([&] { return find_leader().has_value(); }, 30s),
                "no leader with seed {}", options_.seed);
  return *find_leader();
}

std::vector<uint32_t> TestCluster::list_running_members() {
  std::vector<uint32_t> ids = list_running_monitors();
  if (const std::optional<uint32_t> leader = find_leader()) {
    std::erase_if(ids,
                  [&](uint32_t id) { return !get_replica(*leader).get_members().contains({id}); });
  }
  return ids;
}

bool TestCluster::has_converged() {
  const std::optional<uint32_t> leader = find_leader();
  return leader && std::ranges::all_of(list_running_members(), [&](uint32_t id) {
           const Status status = get_status(id);
           return status.role != ReplicaRole::Learner && status.leader == MonitorId{*leader} &&
                  monitors_[id]->get_map() == monitors_[*leader]->get_map();
         });
}

std::vector<uint32_t> TestCluster::wait_for_convergence() {
  const bool is_converged = simulation_.run_until([&] { return has_converged(); }, 30s);
  std::vector<uint32_t> ids = list_running_members();
  std::string reasons;
  for (const uint32_t id : ids) reasons += fmt::format("\n{}: {}", id, get_status(id).waiting_for);
  RECKON_ASSERT(is_converged, "no convergence with seed {}{}", options_.seed, reasons);
  std::ranges::rotate(ids, std::ranges::find(ids, *find_leader()));
  return ids;
}

void TestCluster::propose(uint32_t id, Callback<Result<TestMap>> on_done, size_t size_bytes) {
  get_replica(id).propose(
      Bytes::from_string(fmt::format("{:{}}", ++command_count_, size_bytes)),
      [on_done = std::move(on_done)](const Result<Bytes>& result) mutable {
        on_done(result.and_then([](const Bytes& map) { return decode<TestMap>(map); }));
      });
}

Future<Result<TestMap>> TestCluster::propose(uint32_t id, size_t size_bytes) {
  Future<Result<TestMap>> result;
  propose(id, result.get_callback(), size_bytes);
  return result;
}

TestMap TestCluster::commit_command() {
  return simulation_.wait_for(propose(wait_for_leader()), 30s).value();
}

Future<Result<void>> TestCluster::confirm_leadership(uint32_t id) {
  Future<Result<void>> result;
  get_replica(id).confirm_leadership(result.get_callback());
  return result;
}

}  // namespace reckon::paxos
