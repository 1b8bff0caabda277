// Which access key a storage node charges for a request.

#include <gtest/gtest.h>

#include "client/object_requests.h"
#include "simulation/checks/checked_cluster.h"

namespace reckon::simulation {
namespace {

constexpr size_t kBacklogCount = 5;

// Sends a backlog of large puts in the name of one user, and then one in the name of another.
// Returns how many of the backlog that one has overtaken.
size_t count_overtaken_puts(Role role) {
  ClusterOptions options;
  options.pool.pg_count = 1;
  CheckedCluster cluster(1, options);
  SimulatedProcess& process = cluster.add_machine("sender").start_process(make_test_key(role));
  auto& core = process.create_object<ClientCore>(process.create_object<ClientContext>(
      process, process.get_messenger(), cluster.get_options().client));
  const auto start_put = [&](const std::string& user_name) {
    MutateRequest request{.header = {.user_name = user_name},
                          .mutation = make_put_mutation("key", {}).value()};
    set_inline_data(request.mutation.object, Bytes::from_string(std::string(kMiB, 'x')));
    Future<Result<MutationResult>> result;
    core.get_router().send_mutation("default", std::move(request), 60s, result.get_callback());
    return result;
  };
  EXPECT_TRUE(cluster.wait_for(start_put("heavy")));
  for (SimulatedNode& node : cluster.get_nodes()) {
    SimulatedDiskOptions& disk = node.get_machine().get_disk().get_options();
    disk.min_latency = disk.max_latency = 30ms;
  }

  std::vector<Future<Result<MutationResult>>> backlog(kBacklogCount);
  for (auto& put : backlog) put = start_put("heavy");
  const Sequence sequence = cluster.wait_for(start_put("light")).value().sequence;
  return std::ranges::count_if(
      backlog, [&](const auto& put) { return cluster.wait_for(put).value().sequence > sequence; });
}

TEST(KeyShare, UsersOfAGatewayHaveTheirOwnShares) {
  EXPECT_GT(count_overtaken_puts(Role::Admin), 0);
}

TEST(KeyShare, ClientKeyGainsNoShareByNamingAUser) {
  EXPECT_EQ(count_overtaken_puts(Role::Client), 0);
}

}  // namespace
}  // namespace reckon::simulation
