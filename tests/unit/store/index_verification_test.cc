// An index that release 0.2 wrote may have lost the overwrites and erasures of one checkpoint.

#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>

#include "common/event_counter.h"
#include "common/result.h"
#include "common/stored_value.h"
#include "store/maintenance/checkpoint.h"
#include "unit/store/disk_store_harness.h"
#include "unit/store/faulty_rocksdb_files.h"

namespace reckon {
namespace {

class IndexVerificationTest : public testing::Test {
 protected:
  using Rows = std::map<std::string, std::string>;

  void SetUp() override {
    ASSERT_TRUE(harness_.restart_store());
    harness_.put_object("overwritten", 10);
    harness_.put_object("deleted", 10);
    moved_ = harness_.put_object("moved", 10);
    old_rows_ = write_checkpoint();
    ASSERT_TRUE(harness_.restart_store());
    expected_ = harness_.put_object("overwritten", 10);
    harness_.delete_object("deleted");
    rows_ = write_checkpoint();
  }

  std::unique_ptr<rocksdb::DB> open_database() const {
    rocksdb::Options options;
    options.env = environment_.get();
    options.create_if_missing = true;
    options.compaction_style = rocksdb::kCompactionStyleUniversal;
    rocksdb::DB* database = nullptr;
    EXPECT_TRUE(rocksdb::DB::Open(options, index_path_, &database).ok());
    return std::unique_ptr<rocksdb::DB>(database);
  }

  // Closes the store and returns the rows of its index.
  Rows write_checkpoint() {
    Store& store = harness_.get_store();
    const uint64_t initial_count = store.get_statistics().checkpoint_count;
    store.start_scrub();
    EXPECT_TRUE(harness_.run_until(
        [&] { return store.get_statistics().checkpoint_count > initial_count; }, 1min));
    harness_.close_store();
    Rows rows;
    const auto database = open_database();
    const std::unique_ptr<rocksdb::Iterator> row(database->NewIterator({}));
    for (row->SeekToFirst(); row->Valid(); row->Next()) {
      rows[row->key().ToString()] = row->value().ToString();
    }
    return rows;
  }

  void ingest_rows(const Rows& rows, bool fails_first_read = false) {
    const auto database = open_database();
    const std::string path = index_path_ / "rows";
    rocksdb::SstFileWriter writer({}, database->GetOptions());
    ASSERT_TRUE(writer.Open(path).ok());
    for (const auto& [key, value] : rows) ASSERT_TRUE(writer.Put(key, value).ok());
    ASSERT_TRUE(writer.Finish().ok());
    if (fails_first_read) files_->fail_reads(path, 0, EIO);
    ASSERT_TRUE(database->IngestExternalFile({path}, {}).ok());
  }

  // Rewrites the checkpoint as release 0.2 would have, after `change`.
  void downgrade_checkpoint(const std::function<void(Checkpoint&)>& change = [](Checkpoint&) {}) {
    Checkpoint checkpoint = decode_stored<Checkpoint>(rows_.at("c")).value();
    checkpoint.has_verified_rows = false;
    change(checkpoint);
    ingest_rows({{"c", std::string(encode_stored(checkpoint).view())}});
  }

  void expect_current_objects() {
    ASSERT_TRUE(harness_.restart_store());
    EXPECT_TRUE(harness_.read_object(kTestPg, expected_.key).value() == expected_);
    EXPECT_EQ(harness_.list_keys({kTestPg.pool}).size(), 2);
  }

  std::shared_ptr<FaultyRocksDbFiles> files_ = std::make_shared<FaultyRocksDbFiles>();
  std::unique_ptr<rocksdb::Env> environment_ = rocksdb::NewCompositeEnv(files_);
  DiskStoreHarness harness_{DiskBackend::Threads};
  const std::filesystem::path index_path_ = harness_.options.directory / "index";
  StoredObject expected_;
  StoredObject moved_;
  Rows old_rows_;
  Rows rows_;
};

TEST_F(IndexVerificationTest, IntactIndexIsReadWholeOnlyAfterAnEarlierRelease) {
  const std::atomic<uint64_t>& verification_count = get_event_counter("store_index_rows_verified");
  const uint64_t initial_count = verification_count;
  downgrade_checkpoint();
  expect_current_objects();
  write_checkpoint();
  expect_current_objects();
  EXPECT_EQ(verification_count, initial_count + 1);
}

TEST_F(IndexVerificationTest, OutdatedRowsAreRefused) {
  ingest_rows(old_rows_);
  downgrade_checkpoint();
  EXPECT_TRUE(has_error_code(harness_.restart_store(), ErrorCode::Corrupt));
}

TEST_F(IndexVerificationTest, OutdatedRowsAreRefusedIfTheDigestsWereComputedFromThem) {
  ingest_rows(old_rows_);
  downgrade_checkpoint([&](Checkpoint& checkpoint) {
    const Checkpoint old_checkpoint = decode_stored<Checkpoint>(old_rows_.at("c")).value();
    checkpoint.objects = old_checkpoint.objects;
    checkpoint.live_bytes = old_checkpoint.live_bytes;
  });
  EXPECT_TRUE(has_error_code(harness_.restart_store(), ErrorCode::Corrupt));
}

TEST_F(IndexVerificationTest, OutdatedLocationCausesARebuild) {
  const std::atomic<uint64_t>& rebuild_count = get_event_counter("store_index_rebuilt");
  const uint64_t initial_count = rebuild_count;
  const std::string row_key(make_object_row_key(kTestPg.pool, moved_.key));
  ObjectRow row = decode_object_row(rows_.at(row_key));
  row.location.position.segment = 0;
  ingest_rows({{row_key, std::string(encode_stored(row).view())}});
  downgrade_checkpoint();
  expect_current_objects();
  EXPECT_EQ(rebuild_count, initial_count + 1);
  EXPECT_TRUE(has_error_code(harness_.read_object(kTestPg, moved_.key), ErrorCode::Corrupt));
}

TEST_F(IndexVerificationTest, FileThatWasIngestedAfterAFailedReadIsRefused) {
  remove_all(index_path_);
  ingest_rows(old_rows_);
  ingest_rows(rows_, /*fails_first_read=*/true);
  EXPECT_TRUE(has_error_code(harness_.restart_store(), ErrorCode::Corrupt));
}

}  // namespace
}  // namespace reckon
