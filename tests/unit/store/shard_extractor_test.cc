#include "erasure/codec.h"
#include "store/log_extractor.h"
#include "unit/store/shard_fixture.h"
#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

using testing::ElementsAre;

// One log has the given shards of a 2+2 code.
class ShardExtractorTest : public SimulatedStoreTest {
 protected:
  ShardHeader write_shards(const StoredObject& record, const std::vector<SlotIndex>& slots) {
    const EncodedContent encoded = encode_content({2, 2}, record.data).value();
    for (const SlotIndex slot : slots) {
      const Shard shard{make_shard_header(record, encoded.locator, slot), encoded.shards[slot]};
      EXPECT_TRUE(
          run_task(get_store().get_shards().write_shard(kTestPg.get_shard_set(slot), shard)));
    }
    return make_shard_header(record, encoded.locator, 0);
  }

  void scan_log() {
    sync_changes();
    ASSERT_TRUE(extractor_.add_log(machine.get_process().get_file_system()));
  }

  StoredObject record_ = make_test_object("clip", 50, 1001);
  LogExtractor extractor_{kTestPg.pool};
};

TEST_F(ShardExtractorTest, DecodesARecordWithoutItsLocator) {
  record_.metadata = Bytes::from_string("metadata");
  write_shards(record_, {1, 3});
  write_shards(make_test_object("another pg's", 51, 1001), {1});
  scan_log();
  EXPECT_THAT(extractor_.list_keys(), ElementsAre(record_.key));
  EXPECT_EQ(extractor_.read_object(record_.key), record_);
}

TEST_F(ShardExtractorTest, SkipsACorruptShard) {
  write_shards(record_, {0, 2, 3});
  corrupt_text(record_.data.view().substr(0, 100));
  scan_log();
  EXPECT_EQ(extractor_.read_object(record_.key), record_);
}

TEST_F(ShardExtractorTest, UsesTheReplicaThatALocatorHasReplaced) {
  const StoredObject original = put_object("clip", 1001);
  commit_object(make_locator_record(write_shards(original, {})));
  scan_log();
  EXPECT_EQ(extractor_.read_object(original.key), original);
}

TEST_F(ShardExtractorTest, OneShardShowsThatAReplicaIsOutdated) {
  put_object("clip", 500);
  write_shards(record_, {2});
  scan_log();
  EXPECT_TRUE(has_error_code(extractor_.read_object(record_.key), ErrorCode::Corrupt));
}

TEST_F(ShardExtractorTest, OmitsARecordThatWasDeletedOrCollected) {
  write_shards(put_object("deleted", 500), {0, 1});
  delete_object("deleted");
  const ShardId id = write_shards(record_, {0, 1, 2}).get_id();
  run_task(report_completion(get_store().get_shards().erase_shard(kTestPg.get_shard_set(2), id)));
  scan_log();
  EXPECT_THAT(extractor_.list_keys(), ElementsAre());
}

}  // namespace
}  // namespace reckon
