// Splits of pgs and shard sets. crash_test.cc and shard_crash_test.cc have the random tests.

#include "common/event_counter.h"
#include "erasure/codec.h"
#include "store/log_extractor.h"
#include "unit/store/shard_fixture.h"
#include "unit/store/simulated_store_test.h"
#include "unit/store/split_fixture.h"

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StoreSplitTest : public SimulatedStoreTest {
 protected:
  void SetUp() override {
    options.min_migration_pause = 1s;
    options.max_scan_row_count = 64;
    SimulatedStoreTest::SetUp();
  }

  void put_objects(size_t count, size_t size = 100) {
    while (objects_.size() < count) {
      objects_.push_back(put_object(std::to_string(objects_.size()), size));
    }
    sync_changes();
  }

  VersionDigest compute_digest(PgId child) const {
    VersionDigest digest;
    for (const StoredObject& object : objects_) {
      if (select_child(object.key) != child) continue;
      digest += VersionDigest::from_version(object.key, object.info.sequence);
    }
    return digest;
  }

  // Reads through the location table, and through the index.
  void check_objects() {
    size_t collision_count = 0;
    for (const StoredObject& object : objects_) {
      const PgId child = select_child(object.key);
      const Result<StoredObject> located = try_read_object(child, object.key);
      if (has_error_code(located, ErrorCode::Unavailable)) {
        ++collision_count;
      } else {
        ASSERT_EQ(located, object);
      }
      ASSERT_TRUE(has_object(object, child));
      const PgId sibling = child == kLowerChild ? kUpperChild : kLowerChild;
      ASSERT_FALSE(try_read_object(sibling, object.key).value_or(StoredObject()).info.exists());
    }
    EXPECT_LE(collision_count, 2);
  }

  std::vector<StoredObject> objects_;
};

TEST_F(StoreSplitTest, EachRequestRowGoesToOneDescendantUnlessItLacksTheKeyHash) {
  const ClusterTime time = get_store().get_request_floor() + ClusterTime::duration(1);
  std::map<uint64_t, RequestId> ids_by_key_hash;
  for (Sequence sequence = 1; sequence <= 200; ++sequence) {
    LogEntry entry{{1, sequence, time},
                   sequence % 2 == 0 ? MutationOutcome::Applied : MutationOutcome::ConditionFailed,
                   make_test_object(std::to_string(sequence), sequence, 1)};
    entry.object.info.sequence = sequence;
    ids_by_key_hash[get_key_hash(entry.object.key)] = entry.request_id;
    get_store().append_entry(kTestPg, std::move(entry));
  }
  get_store().commit_entries(kTestPg, 200);
  const RequestId old_id{2, 1, time};
  get_store().add_requests(kTestPg, {{old_id, 201}});
  for (int depth = 0; depth < 3; ++depth) {
    for (const PgId pg : get_store().list_pgs()) get_store().split_pg(pg, 1);
    sync_changes();
    ASSERT_TRUE(restart_store());
  }

  for (const PgId pg : get_store().list_pgs()) {
    EXPECT_TRUE(get_store().find_request(pg, old_id));
    for (const auto& [key_hash, id] : ids_by_key_hash) {
      EXPECT_EQ(get_store().find_request(pg, id).has_value(),
                key_hash >> 61 == pg.get_hash_prefix());
    }
  }
}

TEST_F(StoreSplitTest, ChildrenServeAtOnceAndTheMigrationWritesNoRecord) {
  options.checkpoint_interval_bytes = kGiB;
  ASSERT_TRUE(restart_store());
  put_objects(2000, 4000);
  run_for(10s);
  const StoreStatistics initial = get_store().get_statistics();
  get_store().split_pg(kTestPg, 1);
  EXPECT_THAT(get_store().list_pgs(), ElementsAre(kLowerChild, kUpperChild));
  check_objects();
  const std::array upper_index = {kUpperChild.index};
  EXPECT_EQ(list_keys({.pool = kTestPg.pool, .pg_indexes = upper_index}).size(),
            compute_digest(kUpperChild).version_count);
  ASSERT_TRUE(get_store().is_migrating(kLowerChild));

  ASSERT_TRUE(wait_for_migration(*this));
  check_objects();
  for (const PgId child : {kLowerChild, kUpperChild}) {
    EXPECT_EQ(get_store().get_contents(child).digest, compute_digest(child));
  }
  const StoreStatistics statistics = get_store().get_statistics();
  EXPECT_LE(statistics.log_written_bytes - initial.log_written_bytes, 2 * File::kSectorSize);
  EXPECT_EQ(statistics.location_entry_count, objects_.size());
}

TEST_F(StoreSplitTest, FindsRelativesAtAnyDepth) {
  const PgId grandchild = kUpperChild.get_lower_child();
  put_objects(1);
  EXPECT_EQ(get_store().find_ancestor(grandchild), kTestPg);
  EXPECT_FALSE(get_store().has_relative(kTestPg));
  get_store().split_pg(kTestPg, 1);
  get_store().split_pg(kUpperChild, 1);
  get_store().drop_pg(kLowerChild);
  get_store().drop_pg(kUpperChild.get_upper_child());
  force_checkpoint();
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(get_store().has_descendant(kTestPg));
  EXPECT_FALSE(get_store().has_relative(kLowerChild));
  EXPECT_FALSE(get_store().has_relative(grandchild));
  get_store().drop_pg(grandchild);
  EXPECT_FALSE(get_store().has_descendant(kTestPg));
}

TEST_F(StoreSplitTest, EstimatesAddUpToTheUsageOfTheParent) {
  put_objects(1000);
  get_store().split_pg(kTestPg, 1);
  for (; get_store().is_migrating(kLowerChild); run_for(1s)) {
    const PgContents lower = get_store().get_contents(kLowerChild);
    EXPECT_TRUE(lower.is_estimate);
    EXPECT_EQ(lower.usage.size_bytes + get_store().get_contents(kUpperChild).usage.size_bytes,
              100 * objects_.size());
    EXPECT_NEAR(lower.usage.object_count, compute_digest(kLowerChild).version_count, 50);
  }
}

TEST_F(StoreSplitTest, SequenceScansWaitOnlyForTheirRows) {
  put_objects(3000);
  get_store().split_pg(kTestPg, 1);
  const SequenceRange newest{2900, 3000};
  RangeSet expected;
  for (const StoredObject& object : objects_) {
    if (select_child(object.key) != kLowerChild) continue;
    expected.add(SequenceRange{object.info.sequence - 1, object.info.sequence});
  }
  EXPECT_EQ(run_task(get_store().list_verified_sequences(kLowerChild, newest)),
            expected.get_intersection({{newest}}));
  EXPECT_THAT(list_by_sequence(kLowerChild, kAllSequences, 10), testing::SizeIs(10));
  EXPECT_TRUE(get_store().is_migrating(kLowerChild));
  EXPECT_EQ(list_by_sequence(kLowerChild, kAllSequences, SIZE_MAX).size(),
            compute_digest(kLowerChild).version_count);
}

TEST_F(StoreSplitTest, AWaitingScanPrecedesOtherMigrations) {
  constexpr PgId kOtherPg{PoolId{2}, 0};
  put_objects(3000);
  get_store().insert_copy(kOtherPg, make_test_object(make_child_name(kLowerChild, "key"), 1, 10));
  get_store().split_pg(kTestPg, 1);
  get_store().split_pg(kOtherPg, 1);
  EXPECT_EQ(list_by_sequence(kOtherPg.get_lower_child(), kAllSequences, 10).size(), 1);
  EXPECT_TRUE(get_store().is_migrating(kLowerChild));
}

TEST_F(StoreSplitTest, AStoreThatNeverHadTheParentIgnoresTheEntriesOfASibling) {
  const StoredObject own = make_test_object(make_child_name(kUpperChild, "own"), 1, 10);
  const StoredObject foreign = make_test_object(make_child_name(kLowerChild, "foreign"), 2, 10);
  get_store().add_stage(kUpperChild, {.activation = {Epoch{1}, 1},
                                      .tail = {make_test_entry(own), make_test_entry(foreign)},
                                      .pool_pg_count = 1});
  force_checkpoint();
  ASSERT_TRUE(restart_store());
  get_store().install_stage(kUpperChild, {Epoch{1}, 1});
  EXPECT_EQ(get_store().get_replica(kUpperChild).committed, 2);
  EXPECT_THAT(list_keys({kTestPg.pool}), ElementsAre(testing::Field(&IndexedObject::key, own.key)));
}

TEST_F(StoreSplitTest, CorruptKeysAndPlaceholdersFollowTheirKeys) {
  put_objects(200);
  const std::string key = make_object_key(make_child_name(kUpperChild, "placeholder"));
  get_store().insert_placeholder(kTestPg, key, {.sequence = 500, .kind = ObjectKind::Inline},
                                 PlaceholderCause::Corruption);
  get_store().split_pg(kTestPg, 1);
  EXPECT_THAT(get_store().get_corrupt_keys(), ElementsAre(std::pair(kUpperChild, key)));
  EXPECT_TRUE(get_store().list_placeholders(kUpperChild).contains({499, 500}));
  ASSERT_TRUE(wait_for_migration(*this));
  EXPECT_TRUE(get_store().list_placeholders(kUpperChild).contains({499, 500}));
  EXPECT_TRUE(get_store().list_placeholders(kLowerChild).is_empty());
}

TEST_F(StoreSplitTest, AScrubMarksARecordOfTheParentInItsChild) {
  put_objects(1000);
  const uint64_t initial_count = get_event_counter("store_scrub_missed_records");
  get_store().split_pg(kTestPg, 1);
  corrupt_data(objects_[0]);
  get_store().start_scrub();
  ASSERT_TRUE(
      run_until([&] { return get_store().get_statistics().completed_scrub_count > 0; }, 1min));
  EXPECT_TRUE(get_store().is_migrating(kLowerChild));
  EXPECT_EQ(get_event_counter("store_scrub_missed_records"), initial_count);
  const PgId child = select_child(objects_[0].key);
  EXPECT_THAT(get_store().get_corrupt_keys(), ElementsAre(std::pair(child, objects_[0].key)));
  get_store().insert_copy(child, objects_[0]);
  EXPECT_THAT(get_store().get_corrupt_keys(), IsEmpty());
  check_objects();
}

TEST_F(StoreSplitTest, ChildrenPurgeTheTombstonesOfTheParent) {
  put_objects(300);
  for (const StoredObject& object : objects_) delete_object(object.key.substr(1));
  get_store().raise_purge_floor(kTestPg, 600);
  get_store().split_pg(kTestPg, 1);
  ASSERT_TRUE(wait_for_migration(*this));
  run_for(1s);
  EXPECT_THAT(list_keys({.pool = kTestPg.pool, .includes_tombstones = true}), IsEmpty());
}

TEST_F(StoreSplitTest, AChildThatIsDroppedAndCreatedAgainInheritsNothing) {
  put_objects(1000);
  get_store().split_pg(kTestPg, 1);
  get_store().drop_pg(kUpperChild);
  get_store().add_claim(kUpperChild, {0, 1});
  for (const StoredObject& object : objects_) {
    ASSERT_FALSE(try_read_object(kUpperChild, object.key).value().info.exists());
  }
  ASSERT_TRUE(wait_for_migration(*this));
  const uint64_t lower_count = compute_digest(kLowerChild).version_count;
  EXPECT_EQ(list_keys({kTestPg.pool}).size(), lower_count);
  EXPECT_EQ(get_store().get_usage().object_count, lower_count);
  EXPECT_EQ(get_store().get_statistics().data_bytes, 100 * lower_count);
}

// At feature level 2 the copies are in the log, as those of a full store are.
TEST_F(StoreSplitTest, ReplayOfRelocatedRecordsDoesNotCreateTheParent) {
  SimulatedStoreHarness harness;
  harness.feature_level = 2;
  harness.options.min_migration_pause = 1h;
  harness.options.checkpoint_interval_bytes = kGiB;
  ASSERT_TRUE(harness.restart_store());
  while (objects_.size() < 1000) {
    objects_.push_back(harness.put_object(std::to_string(objects_.size()), 100));
    harness.put_object("garbage", 20'000);
  }
  harness.get_store().split_pg(kTestPg, 1);
  ASSERT_TRUE(harness.run_until(
      [&] { return harness.get_store().get_statistics().relocated_bytes > 0; }, 1min));
  harness.sync_changes();
  ASSERT_TRUE(harness.restart_store());
  EXPECT_THAT(harness.get_store().list_pgs(), ElementsAre(kLowerChild, kUpperChild));
  for (const StoredObject& object : objects_) {
    ASSERT_EQ(harness.read_object(select_child(object.key), object.key), object);
  }
}

class ShardSplitTest : public StoreSplitTest {
 protected:
  ShardStore& get_shards() { return get_store().get_shards(); }

  static PgId select_set(const Shard& shard) {
    return select_child(shard.header.key).get_shard_set(kTestSet.get_shard_slot());
  }

  void write_shards(Sequence count, size_t size = 100) {
    for (Sequence version = 1; version <= count; ++version) {
      shards_.push_back(make_test_shard(kTestSet, {version, 7}, size));
      ASSERT_TRUE(run_task(get_shards().write_shard(kTestSet, shards_.back())));
    }
  }

  std::vector<Shard> shards_;
};

TEST_F(ShardSplitTest, EachChildReadsOnlyItsShardsAtOnce) {
  write_shards(500);
  get_shards().split_set(kTestSet, 1);
  for (const Shard& shard : shards_) {
    const PgId set = select_set(shard);
    const PgId sibling = set.get_relative(1 - set.get_hash_prefix(), 1);
    const ShardId id = shard.header.get_id();
    ASSERT_EQ(run_task(get_shards().read_shard(set, id)), shard);
    ASSERT_TRUE(
        has_error_code(run_task(get_shards().read_shard(sibling, id)), ErrorCode::NotFound));
  }
  EXPECT_EQ(list_shards(*this, kTestSet.get_lower_child()).size() +
                list_shards(*this, kTestSet.get_upper_child()).size(),
            shards_.size());
}

TEST_F(ShardSplitTest, DropOfAChildDuringCompactionIsNotTakenForDamage) {
  options.min_migration_pause = 1h;
  options.min_segment_bytes = options.max_segment_bytes;
  ASSERT_TRUE(restart_store());
  write_shards(400, 8 * kKiB);
  run_for(1min);
  get_shards().split_set(kTestSet, 1);
  const uint64_t damage_count = get_event_counter("store_damaged_segment_kept");
  const uint64_t relocated_bytes = get_store().get_statistics().relocated_bytes;
  TaskScope tasks;
  // The first step of the migration moves the rows of the lowest versions.
  for (size_t index = 150; index < shards_.size(); ++index) {
    const Shard& shard = shards_[index];
    if (index % 4 == 0) continue;
    tasks.spawn(get_shards().erase_shard(select_set(shard), shard.header.get_id()));
  }
  ASSERT_TRUE(run_until(
      [&] { return get_store().get_statistics().relocated_bytes > relocated_bytes; }, 1min));
  tasks.spawn(get_shards().drop_set(kTestSet.get_lower_child()));
  tasks.spawn(get_shards().drop_set(kTestSet.get_upper_child()));
  run_for(1min);
  EXPECT_EQ(get_event_counter("store_damaged_segment_kept"), damage_count);
}

TEST_F(ShardSplitTest, ASetWithARelativeIsUnavailable) {
  write_shards(1);
  const Shard& shard = shards_.front();
  const auto check_unavailable = [&](PgId set) {
    const ShardId id = shard.header.get_id();
    EXPECT_TRUE(has_error_code(run_task(get_shards().read_shard(set, id)), ErrorCode::Unavailable));
    EXPECT_TRUE(
        has_error_code(run_task(get_shards().write_shard(set, shard)), ErrorCode::Unavailable));
    EXPECT_EQ(run_task(get_shards().write_placeholder(set, id, 1)), 0);
  };
  check_unavailable(select_set(shard));
  get_shards().split_set(kTestSet, 1);
  check_unavailable(kTestSet);
  EXPECT_THAT(get_shards().list_sets(),
              ElementsAre(kTestSet.get_lower_child(), kTestSet.get_upper_child()));
}

// The parent has a committed version of the upper child's key, and a pending one.
class SplitExtractionTest : public StoreSplitTest {
 protected:
  void log_entries(StoreHarness& harness) {
    harness.commit_object(committed_);
    harness.get_store().append_entry(kTestPg, make_test_entry(pending_));
  }

  void add_log(SimulatedStoreHarness& harness) {
    harness.sync_changes();
    ASSERT_TRUE(extractor_.add_log(harness.machine.get_process().get_file_system()));
  }

  void activate_child(PgId child, Sequence end) {
    get_store().add_stage(child,
                          {.activation = {Epoch{2}, 1}, .committed = end, .pool_pg_count = 1});
    get_store().install_stage(child, {Epoch{2}, 1});
  }

  const std::string name_ = make_child_name(kUpperChild, "key");
  const StoredObject committed_ = make_test_object(name_, 1, 100);
  const StoredObject pending_ = make_test_object(name_, 2, 200);
  LogExtractor extractor_{kTestPg.pool};
};

TEST_F(SplitExtractionTest, OnlyTheChildWithTheKeyDecidesAPendingEntry) {
  log_entries(*this);
  get_store().split_pg(kTestPg, 1);
  activate_child(kLowerChild, 2);
  activate_child(kUpperChild, 1);
  add_log(*this);
  EXPECT_EQ(extractor_.read_object(committed_.key), committed_);
}

TEST_F(SplitExtractionTest, AChildDecidesTheEntriesOfAStoreThatHasNotSplit) {
  SimulatedStoreHarness old_store{2};
  ASSERT_TRUE(old_store.restart_store());
  log_entries(old_store);
  log_entries(*this);
  get_store().split_pg(kTestPg, 1);
  activate_child(kLowerChild, 2);
  activate_child(kUpperChild, 1);
  get_store().append_entry(
      kUpperChild, make_test_entry(make_test_object(make_child_name(kUpperChild, "other"), 2, 50)));
  get_store().commit_entries(kUpperChild, 2);
  add_log(old_store);
  add_log(*this);
  EXPECT_EQ(extractor_.read_object(committed_.key), committed_);
}

TEST_F(SplitExtractionTest, KeepsAnEntryThatOnlyTheSiblingHasDiscarded) {
  log_entries(*this);
  get_store().split_pg(kTestPg, 1);
  activate_child(kLowerChild, 1);
  add_log(*this);
  EXPECT_EQ(extractor_.read_object(pending_.key), pending_);
}

TEST_F(SplitExtractionTest, DecodesShardsOfAParentTogetherWithThoseOfItsChild) {
  const EncodedContent encoded = encode_content({2, 2}, pending_.data).value();
  for (const PgId set : {kTestPg.get_shard_set(0), kUpperChild.get_shard_set(3)}) {
    const auto slot = static_cast<SlotIndex>(set.get_shard_slot());
    const Shard shard{make_shard_header(pending_, encoded.locator, slot), encoded.shards[slot]};
    ASSERT_TRUE(run_task(get_store().get_shards().write_shard(set, shard)));
  }
  add_log(*this);
  EXPECT_THAT(extractor_.list_keys(), ElementsAre(pending_.key));
  EXPECT_EQ(extractor_.read_object(pending_.key), pending_);
}

}  // namespace
}  // namespace reckon
