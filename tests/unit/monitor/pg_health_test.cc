#include "monitor/pg_records/pg_health.h"

#include <gmock/gmock.h>

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Node 0 sends `report` about the replica set {0, 1}.
std::set<NodeId> list_unresponsive(const NodeReport& report) {
  const std::vector<Member> members{{NodeId{0}}, {NodeId{1}}};
  return list_unresponsive_members(members,
                                   [&](NodeId id) { return id == NodeId{0} ? &report : nullptr; });
}

TEST(UnresponsiveMembers, IncludeAStalledDiskAndTheFaultyEndOfALinkWithoutARelay) {
  EXPECT_THAT(list_unresponsive({.is_disk_stalled = true}), ElementsAre(NodeId{0}));
  EXPECT_THAT(list_unresponsive({.link_faults = {{NodeId{1}, LinkFault::SenderIsolated}}}),
              ElementsAre(NodeId{0}));
  for (const LinkFault fault : {LinkFault::PeerIsolated, LinkFault::PeerSilent}) {
    EXPECT_THAT(list_unresponsive({.link_faults = {{NodeId{1}, fault}}}), ElementsAre(NodeId{1}));
  }
}

TEST(UnresponsiveMembers, ExcludeRelayedLinksAndNodesOfOtherPgs) {
  for (const LinkFault fault : {LinkFault::RelayedByNode, LinkFault::RelayedByMonitor}) {
    EXPECT_THAT(list_unresponsive({.link_faults = {{NodeId{1}, fault}}}), IsEmpty());
  }
  EXPECT_THAT(list_unresponsive({.link_faults = {{NodeId{2}, LinkFault::PeerIsolated}}}),
              IsEmpty());
}

}  // namespace
}  // namespace reckon
