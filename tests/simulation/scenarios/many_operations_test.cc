// P9 for a client that has many operations in progress. See journal/bugs/CLIENT-50.md.

#include "simulation/checks/service_checker.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

constexpr Duration kMaxStall = ServiceChecker::kPromisedMaxStall;

// Each reader gets an object repeatedly, over bulk connections with a long delay but no queue.
// Returns how many gets fail within the bound of P9.
size_t count_failed_gets(size_t reader_count) {
  ClusterOptions options;
  options.network.bulk_latency = 300ms;
  options.client.uses_datagrams = false;
  options.client.max_pipelined_read_size = 16;
  CheckedCluster cluster(1, options, /*durability_check_fraction=*/0);
  History& history = cluster.get_history();
  EXPECT_TRUE(cluster.wait_for(history.put_object(cluster.add_client(), {"key"})));
  SimulatedClient& client = cluster.add_client();
  size_t failure_count = 0;
  for (int round = 0; round < 4; ++round) {
    std::vector<Future<Result<Object>>> gets;
    while (gets.size() < reader_count) {
      gets.push_back(history.get_object(client, {"key"}, {.timeout = kMaxStall}));
    }
    for (const auto& get : gets) failure_count += !cluster.wait_for(get);
  }
  return failure_count;
}

TEST(ManyOperations, FewGetsOfOneClientAreServedInTime) { EXPECT_EQ(count_failed_gets(2), 0); }

TEST(ManyOperations, ManyGetsOfOneClientAreServedInTime) { EXPECT_EQ(count_failed_gets(48), 0); }

// Node 0 is paused, and the puts to the other primaries of its pgs wait for the failover.
class PutsDuringFailover : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{
        .node_count = 8, .rack_count = 8, .pool = {.name = "default", .pg_count = 64}};
    options.monitor.failure_detector.heartbeat_timeout = 1400ms;
    options.monitor.failure_detector.corroborated_report_delay = 1400ms;
    return options;
  }

  // Returns keys with different pgs, in which node 0 is a member or not, but never the primary.
  std::vector<std::string> list_keys(bool has_paused_member) {
    std::map<PgId, std::string> keys;
    for (int index = 0; index < 512; ++index) {
      const PgId pg = cluster.locate_key(fmt::to_string(index));
      const ReplicaSet members = cluster.get_replica_set(pg);
      if (members[0] != NodeId{0} && std::ranges::count(members, NodeId{0}) == has_paused_member) {
        keys[pg] = fmt::to_string(index);
      }
    }
    const auto values = std::views::values(keys);
    return {values.begin(), values.end()};
  }

  void start_put(const std::string& key) {
    puts_.push_back(cluster.get_history().put_object(client, {key}, 1, {.timeout = kMaxStall}));
  }

  size_t count_failed_puts() {
    return std::ranges::count_if(std::exchange(puts_, {}),
                                 [this](const auto& put) { return !cluster.wait_for(put); });
  }

  CheckedCluster cluster{1, make_options(), /*durability_check_fraction=*/0};
  SimulatedClient& client = cluster.add_client();
  ClientContext& context = client.get_core().get_router().get_context();

 private:
  std::vector<Future<Result<Version>>> puts_;
};

// Each primary answers other puts while it holds the datagram of a waiting one.
TEST_F(PutsDuringFailover, AreNotTakenForPacketLoss) {
  const std::vector<std::string> other_keys = list_keys(/*has_paused_member=*/false);
  for (int round = 0; round < 2; ++round) {
    start_put(other_keys.front());
    ASSERT_EQ(count_failed_puts(), 0);
  }
  cluster.get_node(NodeId{0}).get_process().pause();
  for (const std::string& key : list_keys(/*has_paused_member=*/true)) start_put(key);
  const auto has_loss = [&] {
    return context.node_health.has_transient_loss(context.scheduler.get_time());
  };
  EXPECT_FALSE(cluster.run_until(has_loss, 900ms));
  for (const std::string& key : other_keys) start_put(key);
  EXPECT_FALSE(cluster.run_until(has_loss, 3s));
  EXPECT_EQ(count_failed_puts(), 0);
}

// Seeds 4416 and 41000852: the reply to a repetition overtakes that to the first datagram.
TEST_F(PutsDuringFailover, WhoseRepliesAreReorderedAreNotTakenForPacketLoss) {
  NodeHealth& health = context.node_health;
  const MonotonicTime time = context.scheduler.get_time();
  for (uint32_t id = 1; id < 8; ++id) {
    health.mark_silent(NodeId{id}, /*is_unreachable=*/false, time + 100ms);
    health.mark_packet_lost(NodeId{id}, /*may_be_held=*/true);
  }
  for (const NodeId id : {NodeId{1}, NodeId{2}}) {
    health.record_delivery(id, time + 100ms, time + 900ms, /*repeats_mutation=*/true);
    health.record_reply(id, time + 900ms);
  }
  health.refute_loss(NodeId{1}, time);
  health.refute_loss(NodeId{2}, time + 100ms);
  EXPECT_TRUE(health.has_transient_loss(time + 901ms));
  health.refute_loss(NodeId{2}, time);
  EXPECT_FALSE(health.has_transient_loss(time + 901ms));
}

}  // namespace
}  // namespace reckon::simulation
