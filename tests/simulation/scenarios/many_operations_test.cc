// P9 for a client that has many operations in progress.

#include "simulation/checks/service_checker.h"
#include "simulation/scenarios/scenario.h"
#include "unit/known_bug.h"

namespace reckon::simulation {
namespace {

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
      gets.push_back(
          history.get_object(client, {"key"}, {.timeout = ServiceChecker::kPromisedMaxStall}));
    }
    for (const auto& get : gets) failure_count += !cluster.wait_for(get);
  }
  return failure_count;
}

TEST(ManyOperations, FewGetsOfOneClientAreServedInTime) { EXPECT_EQ(count_failed_gets(2), 0); }

TEST(ManyOperations, ManyGetsOfOneClientAreServedInTime) {
  const size_t failure_count = count_failed_gets(48);
  expect_known_bug("CLIENT-50", [&] { EXPECT_EQ(failure_count, 0); });
}

}  // namespace
}  // namespace reckon::simulation
