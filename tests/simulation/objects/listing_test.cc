#include <numeric>

#include "client/key_lister.h"
#include "client/list_operation.h"
#include "common/event_counter.h"
#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

// Names in order, each with its version, or with 0 for a common prefix.
using Listing = std::vector<std::pair<std::string, Version>>;

class ListingTest : public ObjectClusterTest {
 protected:
  explicit ListingTest(uint32_t node_count = ClusterOptions().node_count)
      : ObjectClusterTest(/*seed=*/1, node_count) {}

  std::string draw_text(size_t min_size, size_t max_size) {
    std::string text(cluster.get_random().draw_integer(min_size, max_size), '\0');
    for (char& byte : text) byte = cluster.get_random().draw_element({'\0', '/', '0', 'a', '\xff'});
    return text;
  }

  void put_key(const std::string& key) {
    const Result<Version> version = put_data(key, key, {.tag = key});
    ASSERT_TRUE(version) << version.error().message;
    versions[key] = *version;
  }

  void change_random_keys(size_t change_count) {
    for (size_t index = 0; index < change_count; ++index) {
      const auto existing = versions.lower_bound(draw_text(1, 6));
      if (existing == versions.end() || cluster.get_random().draw_bool(0.7)) {
        put_key(draw_text(1, 6));
      } else {
        ASSERT_TRUE(remove_key(existing->first));
        versions.erase(existing);
      }
    }
  }

  Listing compute_expected_listing(const ListOptions& options) const {
    std::map<std::string, Version> entries;
    for (const auto& [key, version] : versions) {
      if (!key.starts_with(options.prefix)) continue;
      const size_t offset = key.find(options.delimiter, options.prefix.size());
      if (options.delimiter.empty() || offset == std::string::npos) {
        entries[key] = version;
      } else {
        entries[key.substr(0, offset + options.delimiter.size())] = 0;
      }
    }
    return {entries.upper_bound(options.start_after), entries.end()};
  }

  Listing list_all_pages(ListOptions options) {
    Listing listing;
    while (true) {
      const ListPage page = cluster.wait_for(list_objects(router, kPool, options)).value();
      std::map<std::string, Version> entries;
      for (const auto& [key, stat] : page.objects) {
        entries[key] = stat.version;
        EXPECT_EQ(stat.tag, key);
        EXPECT_EQ(stat.size_bytes, key.size());
      }
      for (const std::string& prefix : page.common_prefixes) entries[prefix] = 0;
      EXPECT_TRUE(std::ranges::is_sorted(page.objects, {}, &ListedObject::key));
      EXPECT_EQ(entries.size(), page.objects.size() + page.common_prefixes.size());
      listing.insert(listing.end(), entries.begin(), entries.end());
      if (!page.next_start_after) return listing;
      EXPECT_EQ(entries.size(), options.limit);
      options.start_after = *page.next_start_after;
    }
  }

  void check_random_listings(size_t listing_count) {
    ASSERT_EQ(list_all_pages({}), compute_expected_listing({}));
    for (size_t index = 0; index < listing_count; ++index) {
      const ListOptions options{draw_text(0, 2), draw_text(0, 2), draw_text(0, 3),
                                cluster.get_random().draw_element<size_t>({1, 7, 100})};
      ASSERT_EQ(list_all_pages(options), compute_expected_listing(options));
    }
  }

  void drop_requests(std::set<MessageType> types) {
    cluster.get_network().set_frame_filter([types = std::move(types)](const SentFrame& sent) {
      return types.contains(sent.frame.type) ? FrameAction::Drop : FrameAction::Deliver;
    });
  }

  // Leaves every node without the writes that were made while it was down.
  void restart_nodes_without_recovery() {
    drop_requests({CopyRequest::kType});
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.crash();
      change_random_keys(100);
      node.start();
      ASSERT_TRUE(cluster.run_until(
          [&] { return cluster.get_latest_map()->get_liveness(node.get_id()).is_up; }));
      cluster.run_for(1s);
    }
  }

  void delete_many_keys() {
    for (int index = 0; index < 8000; ++index) {
      const std::string key = fmt::format("deleted{}", index);
      ASSERT_TRUE(put_data(key, ""));
      ASSERT_TRUE(remove_key(key));
    }
    put_key("last");
  }

  std::shared_ptr<std::vector<size_t>> record_reply_row_counts() {
    auto row_counts = std::make_shared<std::vector<size_t>>();
    cluster.get_network().add_frame_observer([row_counts](const SentFrame& sent) {
      if (sent.frame.kind != FrameKind::Reply || sent.frame.type != ListRequest::kType) return;
      row_counts->push_back(decode<ListRequest::Reply>(sent.frame.body)->body.batch.entries.size());
    });
    return row_counts;
  }

  size_t get_rack_size() { return cluster.get_nodes().size() / cluster.get_options().rack_count; }

  // Lists the keys of kKey's pg on `node`.
  ListResult list_pg_on_node(NodeId node, std::string_view prefix = "") {
    const PgId pg = cluster.locate_key(kKey);
    const ListRequest request{.pool = pg.pool,
                              .pg_indexes = {pg.index},
                              .range = {make_object_key(prefix), make_object_key(prefix)},
                              .max_entry_count = 10};
    return cluster.wait_for(list_on_node(router, node, request, {5s, 5s, 5s})).value();
  }

  std::map<std::string, Version> versions;
};

TEST_F(ListingTest, MatchesAnOrderedMap) {
  check_random_listings(5);
  change_random_keys(1000);
  check_random_listings(200);
}

TEST_F(ListingTest, ShowsALargeObjectButNotItsChunks) {
  ASSERT_TRUE(put_data(kKey, generate_data(1000)));
  const ListPage page = cluster.wait_for(list_objects(router, kPool, {})).value();
  ASSERT_EQ(page.objects.size(), 1);
  EXPECT_EQ(page.objects[0].stat.size_bytes, 1000);
  EXPECT_EQ(page.objects[0].stat.modified_time, get_object(kKey)->stat.modified_time);
}

TEST_F(ListingTest, PageCostsOneRequestPerNodeOfOneRackAndFewExtraRows) {
  for (int index = 0; index < 3000; ++index) put_key(fmt::format("{}/{:04}", index % 3, index));
  const auto row_counts = record_reply_row_counts();
  for (const char* delimiter : {"", "/"}) {
    row_counts->clear();
    ASSERT_TRUE(
        cluster.wait_for(list_objects(router, kPool, {.delimiter = delimiter, .limit = 100})));
    EXPECT_EQ(row_counts->size(), get_rack_size());
    EXPECT_LE(std::reduce(row_counts->begin(), row_counts->end()), 200);
  }
}

TEST_F(ListingTest, PageAfterAMassDeletionCostsOneRequestPerNode) {
  delete_many_keys();
  cluster.run_for(1s);
  const auto row_counts = record_reply_row_counts();
  EXPECT_EQ(list_all_pages({}), compute_expected_listing({}));
  EXPECT_EQ(row_counts->size(), get_rack_size());
}

TEST_F(ListingTest, ARepeatedListingVisitsNoPg) {
  change_random_keys(100);
  cluster.run_for(1s);
  const uint64_t initial_count = get_event_counter("pg_visited_for_listing");
  check_random_listings(0);
  const uint64_t visit_count = get_event_counter("pg_visited_for_listing");
  EXPECT_GT(visit_count, initial_count);
  change_random_keys(100);
  check_random_listings(10);
  EXPECT_EQ(get_event_counter("pg_visited_for_listing"), visit_count);
}

TEST_F(ListingTest, AMemberAsksThePrimaryOnlyForAPendingWriteInTheRange) {
  const NodeId member = cluster.get_replica_set(cluster.locate_key(kKey)).back();
  put_key("other");
  cluster.run_for(1s);
  ASSERT_TRUE(list_pg_on_node(member, kKey).batch.entries.empty());
  drop_requests({CommitNotice::kType});
  put_key(kKey);
  const uint64_t query_count = get_event_counter("pg_primary_query");
  EXPECT_EQ(list_pg_on_node(member, "other").pg_indexes.size(), 1);
  EXPECT_EQ(get_event_counter("pg_primary_query"), query_count);
  EXPECT_EQ(list_pg_on_node(member, kKey).batch.entries.size(), 1);
  EXPECT_EQ(get_event_counter("pg_primary_query"), query_count + 1);
}

TEST_F(ListingTest, AFormerMemberNoLongerListsItsPg) {
  put_key(kKey);
  const NodeId node = get_primary().get_id();
  ASSERT_EQ(list_pg_on_node(node).pg_indexes.size(), 1);
  // Without copies, the node keeps all of its pgs.
  drop_requests({CopyRequest::kType});
  ASSERT_TRUE(cluster.wait_for(
      cluster.call_admin(ChangeNodesRequest{.action = NodeAction::Drain, .node_ids = {node}})));
  cluster.run_for(500ms);
  ASSERT_TRUE(remove_key(kKey));
  EXPECT_TRUE(list_pg_on_node(node).pg_indexes.empty());
}

TEST_F(ListingTest, HedgesAroundAPausedNode) {
  change_random_keys(300);
  const uint64_t hedge_count = get_event_counter("client_list_hedged");
  const Scheduler& clock = router.get_context().scheduler;
  for (SimulatedNode& node : cluster.get_nodes()) {
    cluster.run_for(2s);
    check_random_listings(0);
    node.get_process().pause();
    const MonotonicTime start_time = clock.get_time();
    check_random_listings(0);
    EXPECT_LT(clock.get_time() - start_time, 100ms);
    node.get_process().resume();
  }
  EXPECT_EQ(get_event_counter("client_list_hedged"), hedge_count + get_rack_size());
}

TEST_F(ListingTest, ScanOfManyTombstonesMayTakeLongerThanTheTimeout) {
  // A merge of several holders needs every tombstone.
  restart_nodes_without_recovery();
  delete_many_keys();
  const MonotonicTime start_time = router.get_context().scheduler.get_time();
  ASSERT_EQ(list_all_pages({}), compute_expected_listing({}));
  const Duration scan_duration = router.get_context().scheduler.get_time() - start_time;
  EXPECT_EQ(list_all_pages({.timeout = scan_duration / 2}), compute_expected_listing({}));
}

TEST_F(ListingTest, ContinuesWhenANodeIsKilledOrPaused) {
  change_random_keys(300);
  cluster.get_node(NodeId{0}).crash();
  check_random_listings(10);
  cluster.get_node(NodeId{1}).get_process().pause();
  check_random_listings(10);
}

TEST_F(ListingTest, RestartedNodeLeavesItsTombstonesToOtherMembers) {
  delete_many_keys();
  SimulatedNode& node = get_primary();
  node.crash();
  node.start();
  cluster.run_for(5s);
  const auto row_counts = record_reply_row_counts();
  EXPECT_EQ(list_all_pages({}), compute_expected_listing({}));
  // Two replies from each node. The restarted one alone would need 8000 / 128.
  EXPECT_LE(row_counts->size(), 2 * cluster.get_nodes().size());
}

TEST_F(ListingTest, IsExactWhileNoMemberHasTheWholeHistory) {
  change_random_keys(500);
  restart_nodes_without_recovery();
  const uint64_t merge_count = get_event_counter("pg_list_through_holders");
  check_random_listings(100);
  EXPECT_GT(get_event_counter("pg_list_through_holders"), merge_count + 100);
}

TEST_F(ListingTest, FailsRatherThanOmitKeysWithoutAReachableHolder) {
  restart_nodes_without_recovery();
  drop_requests({CopyRequest::kType, ScanStoreRequest::kType});
  EXPECT_EQ(get_outcome(cluster.wait_for(list_objects(router, kPool, {}))), "unavailable");
}

class ManyNodeListingTest : public ListingTest {
 protected:
  ManyNodeListingTest() : ListingTest(/*node_count=*/30) {}
};

TEST_F(ManyNodeListingTest, OnlyAFewNodesReturnEachLargeCommonPrefix) {
  constexpr size_t kPrefixCount = 100;
  for (size_t index = 0; index < 80 * kPrefixCount; ++index) {
    put_key(fmt::format("{:02}/{}", index % kPrefixCount, index));
  }
  put_key("50small/key");
  put_key("70object");
  const auto row_counts = record_reply_row_counts();
  const ListOptions options{.delimiter = "/", .limit = kPrefixCount + 2};
  EXPECT_EQ(list_all_pages(options), compute_expected_listing(options));
  EXPECT_LE(std::reduce(row_counts->begin(), row_counts->end()), 10 * kPrefixCount);
}

TEST_F(ListingTest, RefusesInvalidArguments) {
  for (const ListOptions& options : {ListOptions{.limit = 0}, ListOptions{.limit = 10'001},
                                     ListOptions{.prefix = std::string(1025, 'p')}}) {
    EXPECT_EQ(get_outcome(cluster.wait_for(list_objects(router, kPool, options))),
              "invalid_argument");
  }
  EXPECT_EQ(get_outcome(cluster.wait_for(list_objects(router, "absent", {}))), "pool_not_found");
}

}  // namespace
}  // namespace reckon::simulation
