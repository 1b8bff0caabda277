#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Three zones of three racks. The nodes of zone i send their heartbeats to monitor i.
class ZoneFailureTest : public MonitorFixture {
 protected:
  static constexpr uint32_t kZoneSize = 30;

  ZoneFailureTest() : MonitorFixture(3 * kZoneSize, /*has_zones=*/true) {}

  static std::vector<NodeId> list_zone(size_t zone_index) {
    std::vector<NodeId> ids;
    for (uint32_t id = zone_index; id < 3 * kZoneSize; id += 3) ids.push_back(NodeId{id});
    return ids;
  }

  void set_paused(std::span<const NodeId> ids, bool is_paused) {
    for (const NodeId id : ids) {
      SimulatedProcess& process = get_machine(id).get_process();
      is_paused ? process.pause() : process.resume();
    }
  }

  int64_t count_up_nodes(std::span<const NodeId> ids) {
    return std::ranges::count_if(ids, [this](NodeId id) { return is_up(id); });
  }

  // Returns each number of `ids` that is up, until it is `final_count`.
  std::vector<int64_t> collect_up_counts(std::span<const NodeId> ids, int64_t final_count) {
    std::vector<int64_t> counts{count_up_nodes(ids)};
    wait_until([&] {
      if (count_up_nodes(ids) != counts.back()) counts.push_back(count_up_nodes(ids));
      return counts.back() == final_count;
    });
    return counts;
  }

  void expect_down_in_one_epoch(std::span<const NodeId> zone, Duration max_delay) {
    const Duration start_time = simulation_.get_time();
    EXPECT_THAT(collect_up_counts(zone, 0), ElementsAre(kZoneSize, 0));
    EXPECT_LT(simulation_.get_time() - start_time, max_delay);
    EXPECT_EQ(collect_down_nodes(3s).size(), kZoneSize);
  }

  const size_t leader_index_ = wait_for_leader();
  const size_t follower_index_ = (leader_index_ + 1) % 3;
  const std::vector<NodeId> zone_ = list_zone(follower_index_);
};

TEST_F(ZoneFailureTest, SilentZoneIsDownInOneEpoch) {
  set_paused(zone_, true);
  expect_down_in_one_epoch(zone_, 550ms);
}

TEST_F(ZoneFailureTest, SilentZoneWithTheLeaderIsDownInOneEpoch) {
  monitor_machines_[leader_index_]->get_process().pause();
  set_paused(list_zone(leader_index_), true);
  expect_down_in_one_epoch(list_zone(leader_index_), 1200ms);
}

TEST_F(ZoneFailureTest, ZoneIsDownInOneEpochIfOnlySomeExitsAreSeen) {
  for (const NodeId id : std::span(zone_).first(20)) get_machine(id).crash();
  set_paused(std::span(zone_).subspan(20), true);
  expect_down_in_one_epoch(zone_, 550ms);
}

TEST_F(ZoneFailureTest, ExitsInAWorkingZoneAreNotDelayed) {
  const auto ids = std::span(zone_).first(10);
  for (const NodeId id : ids) get_machine(id).crash();
  EXPECT_LT(wait_until([&] { return count_up_nodes(ids) == 0; }), 100ms);
}

TEST_F(ZoneFailureTest, LateHeartbeatsInOtherZonesDoNotDelayTheDetection) {
  const std::vector<NodeId> other_zone = list_zone(leader_index_);
  set_paused(std::span(other_zone).first(15), true);
  simulation_.run_for(450ms);
  set_paused(other_zone, false);
  set_paused(zone_, true);
  expect_down_in_one_epoch(zone_, 550ms);
}

TEST_F(ZoneFailureTest, SilenceInTwoZonesDisablesTheZoneTimeout) {
  set_paused(zone_, true);
  set_paused(list_zone(leader_index_), true);
  EXPECT_THAT(collect_down_nodes(1s), IsEmpty());
}

TEST_F(ZoneFailureTest, PausedMonitorCausesNoZoneFailure) {
  for (SimulatedMachine* machine : monitor_machines_) {
    machine->get_process().pause();
    EXPECT_THAT(collect_down_nodes(2s), IsEmpty());
    machine->get_process().resume();
    EXPECT_THAT(collect_down_nodes(2s), IsEmpty());
  }
}

TEST_F(ZoneFailureTest, ZoneReturnsInOneEpochOnceAThirdWouldBeUp) {
  set_paused(zone_, true);
  collect_up_counts(zone_, 0);
  set_paused(std::span(zone_).first(20), false);
  simulation_.run_for(1500ms);
  set_paused(zone_, false);
  EXPECT_THAT(collect_up_counts(zone_, kZoneSize), ElementsAre(9, kZoneSize));
}

TEST_F(ZoneFailureTest, ZoneReturnsWithoutTheNodesThatStayAbsent) {
  set_paused(zone_, true);
  collect_up_counts(zone_, 0);
  set_paused(std::span(zone_).first(20), false);
  EXPECT_LT(wait_until([&] { return count_up_nodes(zone_) == 20; }), 2500ms);
}

TEST_F(ZoneFailureTest, RackIsMarkedOutOnlyIfItsOwnZoneHasTheSpaceAndAZoneNever) {
  for (FakeNode* const node : nodes_) node->report.usage = {.capacity_bytes = 100 * kMiB};
  std::vector<NodeId> rack;
  for (const NodeId id : zone_) {
    get_node(id).report.usage.used_bytes = 60 * kMiB;
    if (id.value % 9 == follower_index_) rack.push_back(id);
  }
  const std::vector<NodeId> absent_zone = list_zone(leader_index_);
  kill_nodes_until_down(rack);
  kill_nodes_until_down(absent_zone);
  simulation_.run_for(3 * options_.failure_detector.out_timeout + 1s);
  const auto is_in = [this](NodeId id) { return get_map()->get_liveness(id).is_in; };
  EXPECT_TRUE(std::ranges::all_of(rack, is_in));

  for (const NodeId id : zone_) {
    if (is_up(id)) get_node(id).report.usage.used_bytes = 50 * kMiB;
  }
  simulation_.run_for(1s);
  EXPECT_TRUE(std::ranges::none_of(rack, is_in));
  EXPECT_TRUE(std::ranges::all_of(absent_zone, is_in));
}

}  // namespace
}  // namespace reckon
