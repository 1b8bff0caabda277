#include "unit/node/shard_node_fixture.h"

namespace reckon {
namespace {

constexpr size_t kCodedSize = 600'001;

class CodedReaderTest : public ShardNodeFixture {
 protected:
  PgHost& get_host() { return const_cast<PgHost&>(*node_->get_pg_host()); }
  uint64_t count_shard_reads() {
    return get_host().get_shard_service().get_statistics().read_count;
  }

  void commit_record(StoredObject record) {
    const Future<Result<MutationResult>> result;
    get_host().mutate_object(pg_, {get_host().get_context().make_request_id(), std::move(record)},
                             result.get_callback());
    ASSERT_TRUE(simulation_.wait_for(result));
  }

  // Puts "clip", writes its shards in `slots`, and replaces it by its locator.
  void put_coded_record(const std::vector<SlotIndex>& slots = {0, 1, 2, 3}) {
    commit_record(make_put_request(content_).mutation.object);
    original_ = read_clip().value();
    const std::vector<Shard> shards = encode_record(original_);
    for (const SlotIndex slot : slots) ASSERT_TRUE(write_shard(shards[slot]));
    id_ = shards[0].header.get_id();
    commit_record(make_locator_record(shards[0].header));
  }

  Result<StoredObject> read_clip(ByteRange range = {}) {
    const Future<Result<StoredObject>> read;
    get_host().read_object_for_reply(pg_, make_object_key("clip"), range, read.get_callback());
    return simulation_.wait_for(read);
  }

  StoredObject read_locator() {
    const Future<Result<StoredObject>> locator;
    get_host().read_verified_object(pg_, original_.key, {}, locator.get_callback());
    return simulation_.wait_for(locator).value();
  }

  Future<Result<StoredObject>> start_decoding(TaskScope& tasks, StoredObject locator) {
    auto& reader = const_cast<CodedReader&>(get_host().get_coded_reader());
    return start_task(tasks, reader.read_content(pg_, std::move(locator), {}));
  }

  const std::string content_ = make_content(1, kCodedSize);
  StoredObject original_;
  ShardId id_;
};

TEST_F(CodedReaderTest, ReturnsTheRecordAsItWasWritten) {
  start_holder();
  put_coded_record();
  ASSERT_TRUE(store_->find_object(pg_, original_.key).is_coded());
  EXPECT_EQ(read_clip(), original_);
  EXPECT_EQ(count_shard_reads(), 2);
}

TEST_F(CodedReaderTest, ReturnsEachRangeFromShardsAndFromTheCache) {
  for (const uint64_t cache_bytes : {uint64_t{0}, kMiB}) {
    options_.pg.shards.decoded_cache_bytes = cache_bytes;
    if (node_ != nullptr) machine_.crash();
    start_holder();
    put_coded_record({1, 3});
    for (const ByteRange range : {ByteRange{0, 1},
                                  {299'999, 3},
                                  {300'001, kMiB},
                                  {7, 400'000},
                                  {kCodedSize - 1, 9},
                                  {kCodedSize, 1},
                                  {UINT64_MAX, UINT64_MAX}}) {
      EXPECT_EQ(read_clip(range).value().data.view(),
                content_.substr(std::min(range.offset, kCodedSize), range.length));
    }
    EXPECT_EQ(get_host().get_coded_reader().get_statistics().cache_hit_count > 0, cache_bytes > 0);
  }
}

TEST_F(CodedReaderTest, StatAndReadAboveItsLengthLimitFetchNoShard) {
  start_holder();
  put_coded_record();
  for (const ByteRange range : {ByteRange{.length = 0}, ByteRange{.length_limit = 1000}}) {
    const StoredObject object = read_clip(range).value();
    EXPECT_EQ(object.info, original_.info);
    EXPECT_TRUE(object.data.empty());
  }
  EXPECT_EQ(count_shard_reads(), 0);
}

TEST_F(CodedReaderTest, CachesARecordOnItsSecondReadAndNeverServesAnOldVersion) {
  start_holder();
  put_coded_record();
  for (int count = 0; count < 5; ++count) EXPECT_EQ(read_clip(), original_);
  EXPECT_EQ(count_shard_reads(), 4);

  commit_record(make_put_request("next").mutation.object);
  EXPECT_EQ(read_clip().value().data.view(), "next");
}

TEST_F(CodedReaderTest, ReadsShardsAgainAfterDamageInTheCache) {
  start_holder();
  put_coded_record();
  ASSERT_TRUE(read_clip());
  const Bytes cached = read_clip().value().data;
  const_cast<char*>(cached.data())[5] ^= 1;
  EXPECT_EQ(read_clip({0, 100}).value().data.view(), content_.substr(0, 100));
}

TEST_F(CodedReaderTest, ReportsCorruptionOnlyIfTheMonitorsConfirmTheTable) {
  start_holder();
  put_coded_record({2});
  EXPECT_EQ(read_clip().error().code, ErrorCode::Corrupt);
  has_quorum_ = false;
  EXPECT_EQ(read_clip().error().code, ErrorCode::Unavailable);
}

TEST_F(CodedReaderTest, ReadsWithoutTheMonitors) {
  start_holder();
  put_coded_record();
  ASSERT_TRUE(read_clip());
  has_quorum_ = false;
  simulation_.run_for(3min);
  EXPECT_EQ(read_clip(), original_);
}

TEST_F(CodedReaderTest, ReadsTheTableAgainIfTheShardsHaveMoved) {
  start_holder();
  put_coded_record();
  const Slot former_slot{{{NodeId{1}, kOtherStoreId}}, true};
  get_host().get_context().slot_tables.record_table(pg_,
                                                    {1, kProfile, std::vector(4, former_slot)});
  slot_tables_[pg_].version = 2;
  EXPECT_EQ(read_clip(), original_);
}

TEST_F(CodedReaderTest, ReadsTheKeyAgainIfItsShardsAreCollected) {
  start_holder();
  put_coded_record({});
  const StoredObject locator = read_locator();
  commit_record(make_put_request("next").mutation.object);
  TaskScope tasks;
  EXPECT_EQ(simulation_.wait_for(start_decoding(tasks, locator)).value().data.view(), "next");
}

TEST_F(CodedReaderTest, SharedFetchUnderAnEarlierTableProvesNoCorruption) {
  start_holder();
  put_coded_record({0, 2, 3});
  const StoredObject locator = read_locator();
  ASSERT_TRUE(read_clip());
  const std::string parity(encode_record(original_)[2].data.view().substr(1000, 100));
  for (const auto& [name, contents] : machine_.get_disk().take_snapshot()) {
    const size_t offset = contents.find(parity);
    if (offset != std::string::npos) machine_.get_disk().corrupt_byte(name, offset);
  }
  SlotTableCache& tables = get_host().get_context().slot_tables;
  SlotTable earlier_table = slot_tables_[pg_];
  earlier_table.version = 2;
  earlier_table.slots[3].holders = {{NodeId{1}, kOtherStoreId}};
  tables.record_table(pg_, earlier_table);

  TaskScope tasks;
  const auto first = start_decoding(tasks, locator);
  slot_tables_[pg_].version = 3;
  tables.record_table(pg_, slot_tables_[pg_]);
  const auto second = start_decoding(tasks, locator);
  EXPECT_EQ(simulation_.wait_for(first), original_);
  EXPECT_EQ(simulation_.wait_for(second), original_);
}

TEST_F(CodedReaderTest, CopyPageCountsALocatorByItsOwnSize) {
  start_holder();
  put_coded_record();
  for (const std::string name : {"a", "b", "c"}) {
    StoredObject record = make_locator_record(encode_record(original_)[0].header);
    record.key = make_object_key(name);
    commit_record(std::move(record));
  }
  const Sequence committed = store_->get_replica(pg_).committed;
  const CopyRequest request{
      {pg_, *records_.find_record(pg_), committed}, {0, committed}, 64 * kKiB};
  EXPECT_EQ(call_node(request)->objects.size(), 4);
}

}  // namespace
}  // namespace reckon
