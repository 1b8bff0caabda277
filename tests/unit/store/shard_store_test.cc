#include <fstream>

#include "common/event_counter.h"
#include "store/index/index_key.h"
#include "store/index/rocksdb_index.h"
#include "store/log_extractor.h"
#include "unit/store/disk_store_harness.h"
#include "unit/store/shard_fixture.h"
#include "unit/store/simulated_store_test.h"
#include "unit/store/split_fixture.h"

namespace reckon {
namespace {

class ShardStoreTest : public SimulatedStoreTest {
 protected:
  ShardStore& get_shards() { return get_store().get_shards(); }

  Shard write_shard(Sequence version, size_t size = 1000) {
    Shard shard = make_test_shard(kTestSet, {version, 7}, size);
    EXPECT_EQ(run_task(get_shards().write_shard(kTestSet, shard)).value_or(0), 7);
    return shard;
  }

  Result<Shard> read_shard(ShardId id) { return run_task(get_shards().read_shard(kTestSet, id)); }
  uint64_t count_corrupt_shards() {
    return run_task(get_shards().fetch_contents(kTestSet)).corrupt_count;
  }

  void run_scrub() {
    const uint64_t count = get_store().get_statistics().completed_scrub_count;
    get_store().start_scrub();
    ASSERT_TRUE(run_until(
        [&] { return get_store().get_statistics().completed_scrub_count > count; }, 1min));
  }
};

TEST_F(ShardStoreTest, ShardWithAnotherHashIsNeitherReadNorReplacedNorErased) {
  const Shard shard = write_shard(5);
  const ShardId other{5, 8};
  EXPECT_TRUE(has_error_code(read_shard(other), ErrorCode::NotFound));
  EXPECT_EQ(run_task(get_shards().write_shard(kTestSet, make_test_shard(kTestSet, other, 9))), 7);
  run_task(report_completion(get_shards().erase_shard(kTestSet, other)));
  EXPECT_TRUE(read_shard({5, 7}) == shard);
}

TEST_F(ShardStoreTest, RepeatedWriteAndListingWaitForTheFirstWrite) {
  const Shard shard = make_test_shard(kTestSet, {5, 7}, 1000);
  for (const bool is_listing : {false, true}) {
    run_task(report_completion(get_shards().drop_set(kTestSet)));
    {
      TaskScope scope;
      std::ignore = start_task(scope, get_shards().write_shard(kTestSet, shard));
      EXPECT_TRUE(is_listing ? list_shards(*this, kTestSet).size() == 1
                             : run_task(get_shards().write_shard(kTestSet, shard)) == 7U);
    }
    machine.crash(CrashMode::PowerLoss);
    ASSERT_TRUE(restart_store());
    EXPECT_TRUE(read_shard({5, 7}) == shard);
  }
}

TEST_F(ShardStoreTest, LongestKeyAndMetadataFit) {
  Shard shard = make_test_shard(kTestSet, {5, 7}, kMaxInlineSize);
  shard.header.key = make_object_key(std::string(kMaxNameSize, 'k'));
  shard.header.metadata = Bytes::from_string(std::string(kMaxMetadataSize, 'm'));
  ASSERT_TRUE(run_task(get_shards().write_shard(kTestSet, shard)));
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(read_shard({5, 7}) == shard);
}

TEST_F(ShardStoreTest, ShardOfAnotherSlotIsRefused) {
  const Shard shard = make_test_shard(kTestPg.get_shard_set(2), {5, 7}, 10);
  for (const PgId set : {kTestSet, kTestPg}) {
    EXPECT_TRUE(
        has_error_code(run_task(get_shards().write_shard(set, shard)), ErrorCode::InvalidArgument));
  }
  EXPECT_TRUE(get_shards().list_sets().empty());
}

TEST_F(ShardStoreTest, ScrubMarksCorruptDataAndHeadersUntilAWriteRepairsThem) {
  const std::array shards{write_shard(1), write_shard(2), write_shard(3)};
  force_checkpoint();
  run_for(1min);
  corrupt_data({.data = shards[0].data});
  for (const auto& [name, contents] : disk.take_snapshot()) {
    for (size_t offset = 0; (offset = contents.find("record-2-", offset)) != std::string::npos;) {
      disk.corrupt_byte(name, offset++);
    }
  }
  run_scrub();
  run_for(1s);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_corrupt_shards(), 2);
  EXPECT_TRUE(get_store().get_corrupt_keys().empty());
  for (const Sequence version : {1, 2}) {
    EXPECT_TRUE(has_error_code(read_shard({version, 7}), ErrorCode::Corrupt));
    write_shard(version);
  }
  EXPECT_EQ(count_corrupt_shards(), 0);
  for (const Shard& shard : shards) EXPECT_TRUE(read_shard(shard.header.get_id()) == shard);
}

TEST_F(ShardStoreTest, ReplayMarksACorruptShard) {
  const Shard shard = write_shard(1);
  run_for(2 * options.summary_delay);
  machine.crash(CrashMode::Kill);
  corrupt_data({.data = shard.data});
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(count_corrupt_shards(), 1);
}

TEST_F(ShardStoreTest, FullStoreRefusesShardsAndFreesTheSpaceOfErasedOnes) {
  options.capacity_bytes = kMiB;
  ASSERT_TRUE(restart_store());
  Sequence version = 1;
  Result<uint64_t> written;
  for (; written; ++version) {
    ASSERT_LT(version, 200);
    written =
        run_task(get_shards().write_shard(kTestSet, make_test_shard(kTestSet, {version, 7}, 8000)));
  }
  EXPECT_TRUE(has_error_code(written, ErrorCode::NoSpace));
  for (Sequence erased = 1; erased < version; erased += 2) {
    run_task(report_completion(get_shards().erase_shard(kTestSet, {erased, 7})));
  }
  run_for(5s);
  EXPECT_GT(get_store().get_statistics().relocated_bytes, 0);
  write_shard(version, 8000);
  EXPECT_TRUE(read_shard({2, 7}) == make_test_shard(kTestSet, {2, 7}, 8000));
}

TEST_F(ShardStoreTest, LocatorsAreReadWholeAndHaveTheDigestOfTheirShards) {
  const Shard shard = write_shard(1);
  const StoredObject locator = commit_object(make_locator_record(shard.header));
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(read_object(kTestPg, locator.key, {.offset = 500, .length = 1}) == locator);
    EXPECT_TRUE(try_read_object(kTestPg, locator.key, {.length = 0}) == locator);
  }
  EXPECT_EQ(get_store().get_contents(kTestPg).locator_digest,
            run_task(get_shards().fetch_contents(kTestSet)).digest);
  put_object(locator.key.substr(1), 10);
  EXPECT_EQ(get_store().get_contents(kTestPg).locator_digest, VersionDigest());
}

TEST_F(ShardStoreTest, ExtractionTakesNeitherAShardNorALocatorForTheObject) {
  write_shard(1);
  const StoredObject locator = commit_object(make_locator_record(write_shard(2).header));
  sync_changes();
  LogExtractor extractor(kTestPg.pool);
  ASSERT_TRUE(extractor.add_log(machine.get_process().get_file_system()));
  EXPECT_THAT(extractor.list_keys(), testing::ElementsAre(locator.key));
  EXPECT_TRUE(has_error_code(extractor.read_object(locator.key), ErrorCode::Corrupt));
}

// With a true parameter, the migration after a split takes the place of the scrub.
class ShardIndexDamage : public testing::TestWithParam<bool> {};

TEST_P(ShardIndexDamage, ScrubDetectsALostRowAndTheRebuildRestoresItFromTheLog) {
  DiskStoreHarness harness(DiskBackend::Threads);
  ASSERT_TRUE(harness.restart_store());
  std::vector<Shard> shards;
  for (Sequence version = 1; version <= 40; ++version) {
    shards.push_back(make_test_shard(kTestSet, {version, 7}, 3000));
    ASSERT_TRUE(
        harness.run_task(harness.get_store().get_shards().write_shard(kTestSet, shards.back())));
  }
  harness.close_store();
  {
    Simulation simulation;
    SimulatedProcess& process = simulation.add_machine("editor").start_process();
    const auto index = open_rocksdb_index(process, process.get_file_system(),
                                          harness.options.directory / kIndexDirectoryName, {});
    const IndexKey row_key(IndexTable::Shards, uint64_t{1}, uint64_t{2});
    ASSERT_FALSE(index.value()->find_value(row_key).empty());
    index.value()->erase_value(row_key);
    ASSERT_TRUE(index.value()->begin_checkpoint()());
  }
  ASSERT_TRUE(harness.restart_store());
  const bool is_split = GetParam();
  if (is_split) {
    harness.get_store().get_shards().split_set(kTestSet, 1);
  } else {
    harness.get_store().start_scrub();
  }
  harness.run_for(1min);
  ASSERT_TRUE(has_error_code(harness.loop_status, ErrorCode::Corrupt));

  ASSERT_TRUE(harness.restart_store());
  // The split may not have been durable.
  if (is_split) harness.get_store().get_shards().split_set(kTestSet, 1);
  size_t listed_count = 0;
  for (const PgId set : harness.get_store().get_shards().list_sets()) {
    listed_count += list_shards(harness, set).size();
  }
  EXPECT_EQ(listed_count, shards.size());
  for (const Shard& shard : shards) {
    const PgId set = is_split ? select_child(shard.header.key).get_shard_set(1) : kTestSet;
    EXPECT_TRUE(harness.run_task(harness.get_store().get_shards().read_shard(
                    set, shard.header.get_id())) == shard);
  }
}

INSTANTIATE_TEST_SUITE_P(WithSplit, ShardIndexDamage, testing::Bool());

}  // namespace
}  // namespace reckon
