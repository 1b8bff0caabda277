#include "node/map_follower.h"

#include <gtest/gtest.h>

#include "map/synthetic_map.h"
#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

TEST(MapFollower, CatchesUpFromAPeerThatAnswers) {
  constexpr NodeId kPeer{1};
  constexpr NodeId kAbsentPeer{2};
  const MapPointer map = *make_synthetic_map({.node_count = 4, .rack_count = 4, .pg_count = 8});
  const NodeOptions options;
  MapHistory peer_history;
  ASSERT_TRUE(peer_history.append_delta(make_full_delta(*map)));

  Simulation simulation;
  SimulatedProcess& peer = simulation.add_machine("peer").start_process();
  ASSERT_TRUE(peer.get_transport().listen({kPeer, map->find_node(kPeer)->address}, find_test_key));
  peer.get_messenger().register_handler<GetMapRequest>(
      {Role::Node}, [&](auto request, auto responder) {
        EXPECT_TRUE(request.needs_every_epoch);
        responder.send_reply(
            {peer_history.get_stamp(), peer_history.make_node_update(request.map_stamp.epoch)});
      });

  SimulatedProcess& process = simulation.add_machine("node").start_process();
  auto& follower = process.create_object<MapFollower>(options, process, process.get_messenger());
  follower.apply_update(peer_history.make_snapshot());
  follower.set_boot_id(map->get_liveness(options.node_id).boot_id);
  for (int flap = 0; flap < 3; ++flap) {
    ASSERT_TRUE(peer_history.append_delta(make_flap_delta(peer_history.get_map(), "rack3")));
  }

  const MapStamp stamp = peer_history.get_stamp();
  EXPECT_FALSE(simulation.wait_for(follower.catch_up_with_peer(stamp, kAbsentPeer), 1s));
  EXPECT_TRUE(simulation.wait_for(follower.catch_up_with_peer(stamp, kPeer), 10ms));
  EXPECT_EQ(follower.get_map()->get_stamp(), stamp);
}

}  // namespace
}  // namespace reckon
