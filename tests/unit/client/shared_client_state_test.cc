#include "sdk/shared_client_state.h"

#include <gtest/gtest.h>

#include "map/map_update.h"
#include "map/synthetic_map.h"

namespace reckon {
namespace {

TEST(SharedClientState, ClusterTimeKeepsItsAgeInAnotherLoop) {
  const MapPointer map = *make_synthetic_map({.node_count = 3, .rack_count = 3, .pg_count = 1});
  const ClientConfig config{.monitor_addresses = {"127.0.0.1:1"}};
  const auto get_tracker = [](ClientLoop& loop) -> MapTracker& {
    return loop.core.get_router().get_session().map_tracker;
  };
  for (const auto age : {0s, 100s}) {
    ClientLoop source(config, /*max_connection_count=*/1);
    ClientLoop destination(config, /*max_connection_count=*/1);
    const MonotonicTime time = source.event_loop.get_time();
    get_tracker(source).handle_header({map->get_stamp(), encode_full_map(*map), ClusterTime(1000s)},
                                      time - age);
    SharedClientState state;
    state.synchronize_loop(source);
    state.synchronize_loop(destination);

    const MapTracker& tracker = get_tracker(destination);
    EXPECT_EQ(tracker.get_stamp(), map->get_stamp());
    EXPECT_EQ(tracker.get_cluster_time(time), ClusterTime(1000s + age));
    EXPECT_EQ(tracker.is_cluster_time_recent(time), age == 0s);
  }
}

}  // namespace
}  // namespace reckon
