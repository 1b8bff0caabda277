// The production store against a reference map: RocksDB with tiny table files, real files, and
// injected errors.

#include <gtest/gtest.h>

#include <fstream>

#include "common/event_counter.h"
#include "unit/store/disk_store_harness.h"
#include "unit/store/faulty_rocksdb_files.h"

namespace reckon {
namespace {

constexpr uint64_t kRealDiskSeedCount = 12;
constexpr uint32_t kPgCount = 3;

uint64_t count_events(const std::string& name) { return get_event_counter(name); }

// To run further seeds, add --gtest_shuffle --gtest_repeat=N.
class RealStoreTest : public testing::TestWithParam<uint64_t> {
 protected:
  using Objects = std::map<std::string, StoredObject>;

  static uint64_t get_seed() {
    const int repetition = testing::UnitTest::GetInstance()->random_seed();
    return GetParam() + (GTEST_FLAG_GET(shuffle) ? repetition * kRealDiskSeedCount : 0);
  }

  void SetUp() override {
    StoreOptions& options = harness_.options;
    options.rocksdb = {random_.draw_element({1, 4}) * kKiB, 2 * kKiB, environment_.get()};
    options.min_segment_bytes = options.max_segment_bytes = 256 * kKiB;
    options.checkpoint_interval_bytes = 32 * kKiB;
    options.max_scan_row_count = random_.draw_element({7, 1024});
    // The background scans that deletions start would fill the block cache.
    options.deletion_sample_interval = SIZE_MAX;
    ASSERT_TRUE(harness_.restart_store());
  }

  void TearDown() override {
    EXPECT_TRUE(harness_.loop_status) << harness_.loop_status.error().message;
  }

  Store& get_store() { return harness_.get_store(); }

  LogEntry append_random_entry(PgId pg) {
    const Sequence sequence = get_store().get_replica(pg).get_end() + 1;
    const std::string name = fmt::format("{}/{}", random_.draw_integer(0, 1500), pg.index);
    StoredObject object = make_test_object(name, sequence, random_.draw_integer(0, 100));
    if (random_.draw_bool(0.25)) object = {object.key, {.sequence = sequence}};
    // The request rows expire at once, so that the table files consist of objects.
    get_store().raise_request_floor(get_store().get_request_floor() + ClusterTime::duration(1));
    const LogEntry entry = make_test_entry(object);
    get_store().append_entry(pg, entry);
    return entry;
  }

  // Commits a batch of puts and deletes as a node does: after their sync.
  void apply_random_batch() {
    const PgId pg{kTestPg.pool, static_cast<uint32_t>(random_.draw_integer(0, kPgCount - 1))};
    Sequence end = 0;
    for (int count = 0; count < 150; ++count) {
      const StoredObject object = append_random_entry(pg).object;
      expected_[pg][object.key] = object;
      if (!object.info.exists()) expected_[pg].erase(object.key);
      end = object.info.sequence;
    }
    get_store().sync_changes([&] { get_store().commit_entries(pg, end); });
    harness_.sync_changes();
    if (random_.draw_bool(0.3)) get_store().raise_purge_floor(pg, random_.draw_integer(1, end));
    if (random_.draw_bool(0.02)) {
      get_store().drop_pg(pg);
      expected_.erase(pg);
    }
  }

  void apply_random_batches(int count) {
    for (; count > 0; --count) apply_random_batch();
    harness_.sync_changes();
  }

  static std::map<std::string, ObjectInfo> collect_existing(
      const std::vector<IndexedObject>& objects) {
    std::map<std::string, ObjectInfo> infos;
    for (const IndexedObject& object : objects) {
      if (object.info.exists()) infos[object.key] = object.info;
    }
    return infos;
  }

  static std::map<std::string, ObjectInfo> collect_infos(const Objects& objects,
                                                         const std::string& start_key = "") {
    std::map<std::string, ObjectInfo> infos;
    for (const auto& [key, object] : objects) {
      if (key >= start_key) infos[key] = object.info;
    }
    return infos;
  }

  void check_listing(const std::string& start_key) {
    std::map<std::string, ObjectInfo> expected;
    for (const auto& [pg, objects] : expected_) expected.merge(collect_infos(objects, start_key));
    const auto listed = collect_existing(harness_.list_keys({kTestPg.pool, {"", start_key}}));
    EXPECT_EQ(listed.size(), expected.size());
    EXPECT_TRUE(listed == expected);
  }

  void check_sequences(PgId pg, const Objects& objects) {
    EXPECT_TRUE(collect_existing(harness_.list_by_sequence(pg, kAllSequences, SIZE_MAX)) ==
                collect_infos(objects));
    const RangeSet verified =
        harness_.run_task(get_store().list_verified_sequences(pg, kAllSequences));
    PgContents contents;
    for (const auto& [key, object] : objects) {
      EXPECT_TRUE(verified.contains(get_range(object)));
      contents.digest += VersionDigest::from_version(key, object.info.sequence);
      contents.usage += {1, object.info.size_bytes};
    }
    EXPECT_TRUE(get_store().get_contents(pg).digest == contents.digest);
    EXPECT_TRUE(get_store().get_contents(pg).usage == contents.usage);
  }

  // Returns false if the store stopped instead of answering.
  bool check_scans() {
    // Leaves some blocks cached, so that scans meet uncached ones at every kind of position.
    for (const auto& [pg, objects] : expected_) {
      for (const auto& [key, object] : objects) {
        if (random_.draw_bool(prefetch_rate_)) get_store().prefetch_object(pg, key, [] {});
      }
    }
    harness_.run_for(1ms);
    try {
      check_listing(make_object_key(std::to_string(random_.draw_integer(0, 200))));
      for (const char* start_key : start_keys_) check_listing(make_object_key(start_key));
      check_listing("");
      for (const auto& [pg, objects] : expected_) check_sequences(pg, objects);
    } catch (const std::bad_optional_access&) {
      EXPECT_FALSE(harness_.loop_status);
    }
    return harness_.loop_status.has_value();
  }

  void check_objects() {
    for (const auto& [pg, objects] : expected_) {
      for (const auto& [key, object] : objects) {
        ASSERT_TRUE(harness_.read_object(pg, key).value() == object) << key;
      }
    }
  }

  void check_scans_after_restarts() {
    for (int round = 0; round < 6 && !HasFailure(); ++round) {
      apply_random_batches(round == 0 ? 30 : 4);
      ASSERT_TRUE(harness_.restart_store());
      ASSERT_TRUE(check_scans());
    }
    check_objects();
  }

  // Returns false if the store stopped.
  bool run_scrub() {
    get_store().start_scrub();
    return harness_.run_until([&] { return !get_store().get_statistics().is_scrubbing; }, 1min);
  }

  std::filesystem::path draw_table_file() {
    std::set<std::filesystem::path> paths;
    for (const auto& entry :
         std::filesystem::directory_iterator(harness_.options.directory / "index")) {
      if (entry.path().extension() == ".sst" && entry.file_size() > 0) paths.insert(entry.path());
    }
    return random_.draw_element(paths);
  }

  static void invert_byte(const std::filesystem::path& path, uint64_t offset) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(~byte));
  }

  static SequenceRange get_range(const StoredObject& object) {
    return {object.info.sequence - 1, object.info.sequence};
  }

  // Does what recovery does, and returns the number of copied objects.
  size_t copy_unclaimed_objects() {
    size_t copied_count = 0;
    for (const auto& [pg, objects] : expected_) {
      for (const auto& [key, object] : objects) {
        if (get_store().get_replica(pg).claims.contains(get_range(object))) continue;
        get_store().insert_copy(pg, object);
        get_store().add_claim(pg, get_range(object));
        ++copied_count;
      }
      const ReplicaState& state = get_store().get_replica(pg);
      get_store().add_claim(pg, {0, state.committed});
    }
    return copied_count;
  }

  std::shared_ptr<FaultyRocksDbFiles> files_ = std::make_shared<FaultyRocksDbFiles>();
  std::unique_ptr<rocksdb::Env> environment_ = rocksdb::NewCompositeEnv(files_);
  DiskStoreHarness harness_{DiskBackend::IoUring};
  SeededRandom random_{get_seed()};
  std::map<PgId, Objects> expected_;
  double prefetch_rate_ = 0.05;
  std::vector<const char*> start_keys_{"9", "7", "5", "3", "1"};
};

TEST_P(RealStoreTest, ScansReturnEveryRowFromAPartlyCachedIndex) { check_scans_after_restarts(); }

TEST_P(RealStoreTest, ScansReturnEveryRowFromAMostlyUncachedIndex) {
  prefetch_rate_ = 0.005;
  // Each further listing would fill the block cache.
  start_keys_.clear();
  check_scans_after_restarts();
}

TEST_P(RealStoreTest, DamagedIndexGivesNoWrongAnswerAndIsRebuilt) {
  const uint64_t initial_rebuild_count = count_events("store_index_rebuilt");
  while (count_events("store_index_rebuilt") < initial_rebuild_count + 2 && !HasFailure()) {
    apply_random_batches(25);
    harness_.close_store();
    const std::filesystem::path path = draw_table_file();
    // The data blocks come first.
    const uint64_t offset = random_.draw_integer(0, file_size(path) / 2);
    const bool is_corruption = random_.draw_bool();
    is_corruption ? invert_byte(path, offset) : files_->fail_reads(path, offset, EIO);

    Result<void> opened = harness_.restart_store();
    if (opened) copy_unclaimed_objects();
    if (opened && !(check_scans() && run_scrub())) {
      ASSERT_TRUE(has_error_code(harness_.loop_status, ErrorCode::Corrupt));
      opened = harness_.restart_store();
    }
    if (!opened) {
      // The damage is in the checkpoint, the request rows or the metadata of a file.
      ASSERT_EQ(opened.error().code, ErrorCode::Corrupt) << opened.error().message;
      is_corruption ? invert_byte(path, offset) : files_->stop_failing_reads();
      ASSERT_TRUE(harness_.restart_store());
    }
    EXPECT_LT(copy_unclaimed_objects(), 100);
    ASSERT_TRUE(check_scans());
    check_objects();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RealStoreTest, testing::Range<uint64_t>(0, kRealDiskSeedCount));

// Cases whose outcome does not depend on the seed.
class RealStoreFaultTest : public RealStoreTest {};

TEST_P(RealStoreFaultTest, NoLookupWaitsForTheDiskOnTheLoop) {
  apply_random_batches(30);
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(harness_.restart_store());
    const uint64_t initial_count = count_events("store_index_lookup_blocked");
    files_->read_delay = 1ms;
    apply_random_batches(3);
    files_->read_delay = 0ms;
    ASSERT_TRUE(run_scrub());
    EXPECT_EQ(count_events("store_index_lookup_blocked"), initial_count);
  }
}

TEST_P(RealStoreFaultTest, OpensAndServesWhileTheIndexCannotCreateAFile) {
  apply_random_batches(20);
  harness_.close_store();
  files_->creatable_file_count = 0;
  ASSERT_TRUE(harness_.restart_store());
  apply_random_batches(5);
  ASSERT_TRUE(check_scans());
  EXPECT_EQ(get_store().get_statistics().checkpoint_count, 0);

  files_->creatable_file_count = INT64_MAX;
  ASSERT_TRUE(
      harness_.run_until([&] { return get_store().get_statistics().checkpoint_count > 0; }, 1min));
  apply_random_batches(10);
  ASSERT_TRUE(check_scans());
  ASSERT_TRUE(harness_.restart_store());
  check_objects();
}

TEST_P(RealStoreFaultTest, CheckpointsResumeWhicheverFileFoundTheDiskFull) {
  apply_random_batches(10);
  for (int64_t file_count = 0; file_count < 6; ++file_count) {
    files_->creatable_file_count = file_count;
    while (files_->creatable_file_count >= 0) apply_random_batches(1);
    ASSERT_TRUE(check_scans());
    files_->creatable_file_count = INT64_MAX;
    const uint64_t initial_count = get_store().get_statistics().checkpoint_count;
    apply_random_batches(3);
    ASSERT_TRUE(harness_.run_until(
        [&] { return get_store().get_statistics().checkpoint_count > initial_count; }, 1min));
  }
  ASSERT_TRUE(harness_.restart_store());
  check_objects();
}

TEST_P(RealStoreFaultTest, ErrorThatIsNotDamageCausesNoRebuild) {
  apply_random_batches(20);
  const uint64_t initial_rebuild_count = count_events("store_index_rebuilt");
  Result<void> result;
  // A file that a merge removes is never read.
  while (result) {
    harness_.close_store();
    files_->fail_reads(draw_table_file(), 0, ENOMEM);
    result = harness_.restart_store();
    if (result && !run_scrub()) result = harness_.loop_status;
  }
  EXPECT_EQ(result.error().code, ErrorCode::IoError);
  files_->stop_failing_reads();
  ASSERT_TRUE(harness_.restart_store());
  check_objects();
  EXPECT_EQ(count_events("store_index_rebuilt"), initial_rebuild_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RealStoreFaultTest, testing::Values(0));

}  // namespace
}  // namespace reckon
