#include "monitor/admin/propagation_tracker.h"

#include <gmock/gmock.h>

namespace reckon {
namespace {

TEST(PropagationTracker, GatewaysOfOneNameBehindAMonitorOfRelease03DoNotConfirmForEachOther) {
  const MonotonicTime start_time;
  PropagationTracker tracker({}, start_time);
  for (const uint64_t version : {1, 2}) {
    tracker.record_poll({.known_version = version, .sender_host = "old"}, start_time);
    tracker.record_poll({.known_version = version, .gateway_name = "equal", .has_lease = true},
                        start_time);
  }
  tracker.record_poll(
      {.known_version = 1, .gateway_name = "equal", .has_stopped = true, .has_lease = true},
      start_time);
  const auto list_unconfirmed = [&](Duration delay) {
    PropagationReport report{{.directory = 2}};
    tracker.add_gateways(report, start_time + delay, start_time);
    return report.unconfirmed.gateways;
  };
  EXPECT_THAT(list_unconfirmed(1s), testing::ElementsAre("equal", "old (release 0.2)"));
  EXPECT_THAT(list_unconfirmed(6s), testing::ElementsAre("old (release 0.2)"));
}

}  // namespace
}  // namespace reckon
