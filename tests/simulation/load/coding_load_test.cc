// Encoding and the repair of shards on links that they could saturate.

#include <gtest/gtest.h>

#include "map/pg_layout.h"
#include "simulation/checks/shard_convergence.h"
#include "simulation/load/open_loop_load.h"

namespace reckon::simulation {
namespace {

constexpr uint32_t kCodedNodeCount = 15;
constexpr size_t kCodedObjectSize = 256 * kKiB;
constexpr ErasureProfile kLoadProfile{8, 3};

class CodingLoad : public testing::Test {
 protected:
  explicit CodingLoad(uint32_t node_count = kCodedNodeCount)
      : cluster(/*seed=*/1, {.node_count = node_count,
                             .rack_count = kCodedNodeCount,
                             .pool = {.name = "default", .pg_count = 256 * node_count / 15},
                             .is_damping_enabled = false,
                             .network = {.tcp = SimulatedTcpOptions()},
                             .store = kLoadStoreOptions}) {
    cluster.start();
    EXPECT_TRUE(measure_convergence_time(cluster, 1min));
  }

  // Every fifth node has half the rate.
  void limit_links(double bytes_per_second, bool is_uneven) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      const double factor = is_uneven && node.get_id().value % 5 == 0 ? 0.5 : 1;
      node.get_machine().set_link(std::make_shared<SimulatedLink>(SimulatedLinkOptions{
          .packets_per_second = 1e6, .bytes_per_second = factor * bytes_per_second}));
    }
  }

  void enable_coding() {
    const UpdatePoolRequest request{.pool = PoolId{1}, .coding = CodingChange{kLoadProfile, 0s}};
    ASSERT_TRUE(cluster.wait_for(cluster.call_admin(request)));
  }

  // Returns the share of the replicas that are locators.
  double get_coded_fraction() {
    uint64_t coded_bytes = 0;
    uint64_t size_bytes = 0;
    for (const SimulatedNode& node : cluster.get_nodes()) {
      for (const PgId pg : node.get_store()->list_pgs()) {
        coded_bytes += node.get_store()->get_contents(pg).coded_bytes;
        size_bytes += node.get_store()->get_contents(pg).usage.size_bytes;
      }
    }
    return static_cast<double>(coded_bytes) / static_cast<double>(size_bytes);
  }

  Duration wait_for_shard_convergence() {
    const Duration start_time = cluster.get_time();
    while (!check_shard_convergence(cluster) && cluster.get_time() < start_time + 5min) {
      cluster.run_for(100ms);
    }
    return cluster.get_time() - start_time;
  }

  SimulatedCluster cluster;
  OpenLoopLoad load{cluster, /*client_count=*/8, /*write_fraction=*/0.3};
};

TEST_F(CodingLoad, ConversionLeavesTheLatencyOfWritesAndOutpacesThem) {
  constexpr double kOperationRate = 40;
  load.preload_objects(2000, kCodedObjectSize);
  limit_links(12e6, /*is_uneven=*/true);
  load.run_at_rate(kOperationRate, 20s);
  enable_coding();
  Duration end_time = load.get_time();
  // The writes that are still in flight afterwards replace a few locators.
  while (get_coded_fraction() < 0.96 && end_time < 3min) {
    load.run_at_rate(kOperationRate, 1s);
    end_time = load.get_time();
  }
  load.finish_operations();
  EXPECT_GE(get_coded_fraction(), 0.95);
  const LoadSummary before = load.summarize_interval(0s, 20s);
  const LoadSummary during = load.summarize_interval(20s, end_time);
  std::cout << "before: " << before << "\nfor " << end_time / 1s - 20 << " s: " << during << "\n";
  EXPECT_EQ(during.failure_count, 0);
  EXPECT_LE(during.write_p99, 1.5 * before.write_p99);
}

// The load's objects are too small to be encoded, so that the cost of coded reads does not count.
TEST_F(CodingLoad, EncodingLeavesTheLatencyOfReplicatedReads) {
  constexpr double kOperationRate = 80;
  ClientCore& client = cluster.add_client().get_core();
  const Bytes content = Bytes::copy_from(std::string(kMiB, 'x'));
  for (int index = 0; index < 400; ++index) {
    const Future<Result<Version>> put;
    client.put("default", fmt::format("large{}", index), content, {}, put.get_callback());
    ASSERT_TRUE(cluster.wait_for(put));
  }
  load.preload_objects(200, kCodedObjectSize / 2);
  limit_links(12e6, /*is_uneven=*/true);
  load.run_at_rate(kOperationRate, 20s);
  enable_coding();
  while (get_coded_fraction() < 0.9 && load.get_time() < 3min) load.run_at_rate(kOperationRate, 1s);
  EXPECT_GE(get_coded_fraction(), 0.9);
  const Duration end_time = load.get_time();
  load.finish_operations();
  const LoadSummary before = load.summarize_interval(0s, 20s);
  const LoadSummary during = load.summarize_interval(20s, end_time);
  std::cout << "before: " << before << "\nfor " << end_time / 1s - 20 << " s: " << during << "\n";
  EXPECT_EQ(during.failure_count, 0);
  EXPECT_LE(during.read_p99, 1.5 * before.read_p99);
}

// A node receives k shards for each one that its pgs restore, and its share of those.
TEST_F(CodingLoad, RepairOfARackReadsEachShardOnceAndUsesTheLinks) {
  constexpr double kLinkBytesPerSecond = 6e6;
  load.preload_objects(2000, kCodedObjectSize);
  enable_coding();
  ASSERT_LT(wait_for_shard_convergence(), 5min);
  limit_links(kLinkBytesPerSecond, /*is_uneven=*/false);
  SimulatedNode& lost_node = cluster.get_nodes().front();
  uint64_t lost_bytes = 0;
  for (const auto& [set, contents] : lost_node.get_store()->get_shards().list_contents()) {
    lost_bytes += contents.size_bytes;
  }
  lost_node.crash();
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.wait_for(
      cluster.call_admin(ChangeNodesRequest{NodeAction::DeclareLost, {lost_node.get_id()}})));
  const Duration time = wait_for_shard_convergence();

  uint64_t read_bytes = 0;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_running()) continue;
    const PgHost& host = *node.get_storage_node()->get_pg_host();
    read_bytes += host.get_shard_service().get_statistics().read_bytes;
  }
  const auto received_bytes = static_cast<double>(lost_bytes * (kLoadProfile.data_count + 1));
  const auto least_time = received_bytes / (kCodedNodeCount - 1) / kLinkBytesPerSecond * 1.0s;
  std::cout << "repair: " << time / 1.0s << " s, at least " << least_time / 1.0s << " s, "
            << 1.0 * read_bytes / lost_bytes << " bytes read per byte\n";
  EXPECT_LE(read_bytes, lost_bytes * (kLoadProfile.data_count + 1));
  EXPECT_LE(time, 2 * least_time);
}

class RackRepairLoad : public CodingLoad {
 protected:
  RackRepairLoad() : CodingLoad(2 * kCodedNodeCount) {}
};

TEST_F(RackRepairLoad, RepairUnderLoadIsSpreadAndPaced) {
  constexpr double kLinkBytesPerSecond = 6e6;
  constexpr double kOperationRate = 30;
  load.preload_objects(6000, kCodedObjectSize);
  enable_coding();
  ASSERT_LT(wait_for_shard_convergence(), 5min);
  limit_links(kLinkBytesPerSecond, /*is_uneven=*/false);
  const Duration load_start_time = load.get_time();
  load.run_at_rate(kOperationRate, 27s);
  const std::set<NodeId> lost_ids{NodeId{0}, NodeId{kCodedNodeCount}};
  uint64_t lost_bytes = 0;
  for (const NodeId id : lost_ids) {
    SimulatedNode& node = cluster.get_node(id);
    for (const auto& [set, contents] : node.get_store()->get_shards().list_contents()) {
      lost_bytes += contents.size_bytes;
    }
    node.crash();
  }
  load.run_at_rate(kOperationRate, 3s);
  ASSERT_TRUE(
      cluster.wait_for(cluster.call_admin(ChangeNodesRequest{NodeAction::DeclareLost, lost_ids})));
  const Duration start_time = load.get_time();
  const auto is_verified = [&](PgId pg) {
    return std::ranges::all_of(cluster.find_slot_table(pg)->slots, [&](const Slot& slot) {
      return slot.is_verified() && !lost_ids.contains(slot.holders.front().node_id);
    });
  };
  const PoolInfo pool = cluster.get_latest_map()->get_pools().front();
  std::vector<PgId> pgs;
  std::ranges::remove_copy_if(list_pg_ids(pool), std::back_inserter(pgs), is_verified);
  std::vector<Duration> finish_times;
  while (!pgs.empty() && load.get_time() < start_time + 2min) {
    load.run_at_rate(kOperationRate, 500ms);
    finish_times.insert(finish_times.end(), std::erase_if(pgs, is_verified),
                        load.get_time() - start_time);
  }
  ASSERT_TRUE(pgs.empty());
  const Duration end_time = load.get_time();
  load.finish_operations();

  const auto received_bytes = static_cast<double>(lost_bytes * (kLoadProfile.data_count + 1));
  const auto least_time = received_bytes / (2 * kCodedNodeCount - 2) / kLinkBytesPerSecond * 1.0s;
  const LoadSummary before = load.summarize_interval(load_start_time + 10s, start_time - 4s);
  const LoadSummary during = load.summarize_interval(start_time, end_time);
  std::cout << "before: " << before << "\nduring: " << during
            << "\nhalf of the pgs: " << finish_times[finish_times.size() / 2] / 1.0s
            << " s, 90%: " << finish_times[finish_times.size() * 9 / 10] / 1.0s
            << " s, last: " << finish_times.back() / 1.0s << " s, at least " << least_time / 1.0s
            << " s\n";
  EXPECT_EQ(during.failure_count, 0);
  // About 400 reads decide each p99. These bounds detect the loss of the window of shard reads, or
  // of the other holders' help; journal/coded-repair.md has the figures.
  EXPECT_LE(during.read_p99, 2 * before.read_p99);
  EXPECT_LE(end_time - start_time, 3 * least_time);
}

}  // namespace
}  // namespace reckon::simulation
