#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

// The largest page takes about 10 s, which is twice `transfer_timeout`.
class SlowLinkRecovery : public Scenario {
 protected:
  SlowLinkRecovery()
      : Scenario([](ClusterOptions& options) {
          options.network.tcp.emplace();
          options.node_links = {options.node_count,
                                {.bytes_per_second = 200e3, .max_queue_delay = 50ms}};
        }) {}
};

TEST_F(SlowLinkRecovery, CopiesPagesThatTakeLongerThanTheTimeout) {
  for (int index = 0; index < 200; ++index) {
    put_value(a, std::to_string(index), std::string(10 * kKiB, 'x'));
  }
  change_nodes(NodeAction::Drain, {c});
  wait_until([&] { return get_stored_version(d, "0") > 0; });
}

// A page of the configured size holds one object and takes 1.2 s.
class HighLatencyRecovery : public Scenario {
 protected:
  HighLatencyRecovery()
      : Scenario([](ClusterOptions& options) {
          options.network.bulk_latency = 300ms;
          options.node.pg.idle_copy_page_bytes = kKiB;
          options.node.pg.recovery_concurrency = 1;
        }) {}
};

TEST_F(HighLatencyRecovery, EnlargesItsPages) {
  for (int index = 0; index < 600; ++index) put_value(a, std::to_string(index), "value");
  change_nodes(NodeAction::Drain, {c});
  wait_until([&] { return get_stored_version(d, "0") > 0; });
}

}  // namespace
}  // namespace reckon::simulation
