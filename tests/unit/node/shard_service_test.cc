#include "unit/node/shard_node_fixture.h"

namespace reckon {
namespace {

class ShardServiceTest : public ShardNodeFixture {
 protected:
  uint64_t count_shards() {
    const auto contents = store_->get_shards().list_contents();
    const auto set = contents.find(pg_.get_shard_set(0));
    return set == contents.end() ? 0 : set->second.digest.version_count;
  }

  // Slot 0 gets another store as its current holder.
  void move_first_slot(uint64_t table_version, bool is_released) {
    SlotTable& table = slot_tables_[pg_];
    table.version = table_version;
    table.slots[0].holders = {{NodeId{1}, kOtherStoreId}};
    if (!is_released) table.slots[0].holders.push_back({kNodeId, store_->get_store_id()});
  }

  void notify_node() {
    const NotifySlotChangesRequest request{{{pg_, slot_tables_[pg_].version}}};
    ASSERT_TRUE(simulation_.wait_for(monitors_[0]->get_process().get_messenger().call(
        {kNodeId, machine_.get_address()}, request, {})));
    simulation_.run_for(100ms);
  }
};

TEST_F(ShardServiceTest, WritesReadsListsAndErasesShards) {
  start_holder();
  const Shard first = make_shard(3);
  const ShardId first_id = first.header.get_id();
  const ShardId second_id = make_shard(5).header.get_id();
  EXPECT_EQ(write_shard(first)->content_hash, first_id.content_hash);
  ASSERT_TRUE(write_shard(make_shard(5)));

  EXPECT_EQ(call_node(ReadShardRequest{make_target(), first_id})->data, first.data);
  EXPECT_EQ(call_node(ReadShardRequest{make_target(), first_id, true})->header, first.header);
  EXPECT_EQ(call_node(ListShardsRequest{make_target()})->shards.size(), 2);

  ASSERT_TRUE(call_node(EraseShardsRequest{make_target(), {first_id, {5, 1}, {9, 1}}}));
  EXPECT_EQ(call_node(DigestShardsRequest{make_target()})->digest, second_id.get_digest());
  EXPECT_EQ(call_node(ReadShardRequest{make_target(), first_id}).error().code, ErrorCode::NotFound);
}

TEST_F(ShardServiceTest, DigestOmitsOnlyTheExcludedShardsThatExist) {
  start_holder();
  const ShardId kept_id = make_shard(3).header.get_id();
  ASSERT_TRUE(write_shard(make_shard(3)));
  ASSERT_TRUE(write_shard(make_shard(5)));
  ASSERT_TRUE(call_node(WritePlaceholderRequest{make_target(), {7, 1}}));
  const DigestShardsRequest request{make_target(),
                                    {{3, 1}, make_shard(5).header.get_id(), {7, 1}, {9, 1}}};
  EXPECT_EQ(*call_node(request), (ShardSetContents{kept_id.get_digest(), 500, 0}));
}

TEST_F(ShardServiceTest, RefusesAShardThatDiffersFromItsLocator) {
  start_holder();
  Shard shard = make_shard(3);
  shard.data = make_shard(3, 1).data;
  EXPECT_EQ(write_shard(shard).error().code, ErrorCode::Corrupt);
  EXPECT_EQ(call_node(WriteShardRequest{make_target(1), make_shard(3, 0)}).error().code,
            ErrorCode::InvalidArgument);
  EXPECT_TRUE(store_->get_shards().list_sets().empty());
}

TEST_F(ShardServiceTest, RefusesARequestForAnotherStore) {
  start_holder();
  const ShardTarget target{pg_, 0, kOtherStoreId, 1};
  EXPECT_EQ(call_node(WriteShardRequest{target, make_shard(3)}).error().code, ErrorCode::NotFound);
  EXPECT_EQ(call_node(DigestShardsRequest{target}).error().code, ErrorCode::NotFound);
}

TEST_F(ShardServiceTest, RefusesAClientKey) {
  start_holder();
  const ShardId id = make_shard(3).header.get_id();
  ASSERT_TRUE(write_shard(make_shard(3)));
  restart_client(make_test_key(Role::Client));
  EXPECT_EQ(call_node(ReadShardRequest{make_target(), id}).error().code, ErrorCode::AccessDenied);
  EXPECT_EQ(call_node(EraseShardsRequest{make_target(), {id}}).error().code,
            ErrorCode::AccessDenied);
}

TEST_F(ShardServiceTest, BackgroundRequestsAreShedWithoutAffectingReadsForClients) {
  options_.pg.shards.background_limits.max_request_count = 1;
  start_holder();
  ASSERT_TRUE(write_shard(make_shard(3)));
  const auto first = send_request(WriteShardRequest{make_target(), make_shard(4)});
  const auto second = send_request(WriteShardRequest{make_target(), make_shard(5)});
  EXPECT_TRUE(call_node(ReadShardRequest{make_target(), make_shard(3).header.get_id()}));
  EXPECT_TRUE(simulation_.wait_for(first));
  EXPECT_EQ(simulation_.wait_for(second).error().code, ErrorCode::Overloaded);
  EXPECT_TRUE(write_shard(make_shard(5)));
}

TEST_F(ShardServiceTest, DropsASetOnlyAfterItsRelease) {
  start_holder();
  ASSERT_TRUE(write_shard(make_shard(3)));
  move_first_slot(2, /*is_released=*/false);
  notify_node();
  simulation_.run_for(3min);
  EXPECT_EQ(count_shards(), 1);

  move_first_slot(3, /*is_released=*/true);
  notify_node();
  EXPECT_EQ(count_shards(), 0);
}

TEST_F(ShardServiceTest, KeepsASetThatARequestNamesUnderALaterTable) {
  start_holder();
  ASSERT_TRUE(write_shard(make_shard(3)));
  // The store became the holder again while the leader's reply was in flight.
  ASSERT_TRUE(call_node(DigestShardsRequest{make_target(0, 4)}));
  move_first_slot(3, /*is_released=*/true);
  notify_node();
  EXPECT_EQ(count_shards(), 1);
}

TEST_F(ShardServiceTest, DropsASetThatALateWriteCreatesAgain) {
  start_holder();
  ASSERT_TRUE(write_shard(make_shard(3)));
  move_first_slot(3, /*is_released=*/true);
  notify_node();
  ASSERT_TRUE(write_shard(make_shard(4)));
  simulation_.run_for(2min);
  EXPECT_EQ(count_shards(), 0);
}

// ReleasedStore.* has the drop that follows the primary's reply.
TEST_F(ShardServiceTest, DropsNothingAfterARestartWithoutTheLeaderAndThePrimary) {
  start_holder();
  ASSERT_TRUE(write_shard(make_shard(3)));
  machine_.crash();
  slot_tables_.clear();
  start_node_and_wait_for_lease();
  simulation_.run_for(3min);
  EXPECT_EQ(count_shards(), 1);

  machine_.crash();
  slot_tables_[pg_] = {3, kProfile, std::vector(4, Slot{{{NodeId{1}, kOtherStoreId}}, true})};
  start_node_and_wait_for_lease();
  simulation_.run_for(3min);
  EXPECT_EQ(count_shards(), 1);
}

TEST_F(ShardServiceTest, DropsTheSetsOfADeletedPoolButNotOfAnUnknownOne) {
  start_holder();
  ShardTarget unknown_target = make_target();
  unknown_target.pg.pool = PoolId{99};
  ASSERT_TRUE(write_shard(make_shard(3)));
  ASSERT_TRUE(call_node(WriteShardRequest{unknown_target, make_shard(3)}));
  edit_map([](MapEditor& editor) { return editor.delete_pool(kPoolId); });
  simulation_.run_for(3min);
  EXPECT_THAT(store_->get_shards().list_sets(), testing::ElementsAre(unknown_target.get_set()));
  EXPECT_EQ(write_shard(make_shard(4)).error().code, ErrorCode::PoolNotFound);
}

}  // namespace
}  // namespace reckon
