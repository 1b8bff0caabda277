#include "client/cache_read.h"

#include <set>

#include "unit/client/scripted_cluster.h"

namespace reckon {
namespace {

class CacheReadTest : public ScriptedClusterTest {
 protected:
  // Asks each node for `version` of kKey, and returns how many results the client accepts.
  int count_accepted_replies(ObjectVersion version) {
    int accepted_count = 0;
    for (uint64_t key_hash = 0; key_hash < nodes.size(); ++key_hash) {
      const Future<bool> is_accepted;
      read_cache_node(client->get_router(), {history.get_map()->find_pool(kPool)->id, key_hash}, 1,
                      {.key = make_object_key(kKey), .cached_version = CachedVersion{version}}, 5s,
                      [&](const std::optional<ReadResult>& result, Duration /*remaining_time*/) {
                        is_accepted.get_callback()(result.has_value());
                      });
      accepted_count += simulation.wait_for(is_accepted) ? 1 : 0;
    }
    return accepted_count;
  }

  std::set<NodeId> select_all_nodes(uint32_t count) const {
    std::set<NodeId> ids;
    for (uint32_t index = 0; index < count; ++index) {
      ids.insert(select_cache_node(*history.get_map(), 7, index, count).value());
    }
    return ids;
  }
};

// The scripted nodes ignore `cached_version`, and the three members return version 1.
TEST_F(CacheReadTest, AcceptsOnlyTheRequestedVersion) {
  ASSERT_TRUE(get_key());
  EXPECT_EQ(count_accepted_replies(ObjectVersion{1}), 3);
  EXPECT_EQ(count_accepted_replies(ObjectVersion{2}), 0);
}

TEST_F(CacheReadTest, HigherCountOnlyAddsCacheNodes) {
  for (uint32_t count = 1; count < nodes.size(); ++count) {
    EXPECT_EQ(select_all_nodes(count).size(), count);
    EXPECT_TRUE(std::ranges::includes(select_all_nodes(count + 1), select_all_nodes(count)));
  }
}

TEST_F(CacheReadTest, NodeThatIsDownIsReplacedByAnUnusedOne) {
  const NodeId failed_node = *select_all_nodes(3).begin();
  set_node_up(failed_node, false);
  EXPECT_EQ(select_all_nodes(3).size(), 3U);
  EXPECT_FALSE(select_all_nodes(3).contains(failed_node));
}

}  // namespace
}  // namespace reckon
