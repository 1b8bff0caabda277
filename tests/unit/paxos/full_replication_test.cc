#include "paxos/full_replication.h"

#include <gmock/gmock.h>

#include "simulation/runtime/simulation.h"

namespace reckon::paxos {
namespace {

using testing::ElementsAre;

TEST(FullReplicationTest, LaggingMonitorCostsOneTimeoutUntilItCatchesUp) {
  Simulation simulation;
  FullReplication replication(
      simulation.add_machine("monitor").start_process(make_test_key(Role::Monitor)), 50ms);
  std::vector<bool> results;
  const auto record_result = [&](bool is_replicated) { results.push_back(is_replicated); };

  replication.wait_for_index(1, record_result);
  simulation.run_for(30ms);
  replication.wait_for_index(2, record_result);
  replication.record_index(1);
  simulation.run_for(49ms);
  EXPECT_THAT(results, ElementsAre(true));

  simulation.run_for(2ms);
  replication.wait_for_index(3, record_result);
  EXPECT_THAT(results, ElementsAre(true, false, false));

  replication.record_index(2);
  replication.wait_for_index(3, record_result);
  EXPECT_EQ(results.size(), 3);
  replication.record_index(3);
  EXPECT_THAT(results, ElementsAre(true, false, false, true));
}

}  // namespace
}  // namespace reckon::paxos
