#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

using ReadStallTest = ObjectClusterTest;

// A read of a key with a write in flight must wait until that write's outcome is decided, which
// takes a failover if the primary is paused. Such reads must not delay those of other keys.
TEST_F(ReadStallTest, PausedPrimaryStallsOnlyKeysWithAWriteInFlight) {
  ASSERT_TRUE(put_data(kKey, "value"));
  Duration max_latency{};
  size_t pending_read_count = 0;
  const auto run_load = [&](Duration duration) {
    for (int index = 0; index < duration / 250us; ++index) {
      if (index % 2 == 0 && index < 40) std::ignore = start_put(kKey, "value");
      if (index % 20 == 0) client.get(kPool, kKey, {}, [](const auto&) {});
      ++pending_read_count;
      client.get(kPool, fmt::to_string(index), {},
                 [&, start_time = cluster.get_time()](const auto&) {
                   max_latency = std::max(max_latency, cluster.get_time() - start_time);
                   --pending_read_count;
                 });
      cluster.run_for(250us);
    }
  };
  run_load(2s);
  run_load(5ms);
  get_primary().get_process().pause();
  run_load(3s);
  ASSERT_TRUE(cluster.run_until([&] { return pending_read_count == 0; }));
  EXPECT_LT(max_latency / 1ms, 100);
}

}  // namespace
}  // namespace reckon::simulation
