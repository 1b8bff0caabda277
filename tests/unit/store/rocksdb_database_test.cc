// The checks that keep a defect of RocksDB or of the disk from changing rows silently.

#include "store/index/rocksdb_database.h"

#include <gtest/gtest.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>

#include <fstream>
#include <map>

#include "common/result.h"
#include "disk/posix_file_system.h"
#include "net/event_loop.h"
#include "store/index/change_buffer.h"
#include "store/index/damage_marker.h"
#include "unit/store/faulty_rocksdb_files.h"
#include "unit/temporary_directory.h"

namespace reckon {
namespace {

class RocksDbDatabaseTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(reopen_database());
    ASSERT_TRUE(ingest_value("old"));
  }

  Result<void> reopen_database() {
    database_.emplace(*file_system_, index_path_,
                      RocksDbOptions{.environment = environment_.get()});
    return database_->open_if_present();
  }

  Result<void> ingest_value(std::string_view value) {
    ChangeBuffer rows;
    for (const char* key : {"a", "b", "c"}) rows.add_change(key, value);
    rows.sort_last_run();
    return database_->ingest_rows(*rows.open_cursor(""));
  }

  // Replaces the database with one whose table file lists no checksums, as in release 0.3.
  void create_unprotected_database(const std::vector<std::string>& keys, const std::string& value) {
    database_.reset();
    remove_all(index_path_);
    rocksdb::Options options;
    options.create_if_missing = true;
    rocksdb::DB* handle = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, index_path_, &handle).ok());
    for (const std::string& key : keys) EXPECT_TRUE(handle->Put({}, key, value).ok());
    ASSERT_TRUE(std::unique_ptr<rocksdb::DB>(handle)->Flush({}).ok());
    ASSERT_TRUE(reopen_database());
  }

  std::filesystem::path find_table_file() const {
    for (const auto& entry : std::filesystem::directory_iterator(index_path_)) {
      if (entry.path().extension() == ".sst") return entry.path();
    }
    return {};
  }

  TemporaryDirectory directory_;
  std::filesystem::path index_path_ = directory_.get_path() / "index";
  EventLoop loop_;
  std::unique_ptr<FileSystem> file_system_ =
      open_posix_file_system(loop_, directory_.get_path()).value();
  std::shared_ptr<FaultyRocksDbFiles> files_ = std::make_shared<FaultyRocksDbFiles>();
  std::unique_ptr<rocksdb::Env> environment_ = rocksdb::NewCompositeEnv(files_);
  std::optional<RocksDbDatabase> database_;
};

// A truncation to the same size sets the modification time too.
TEST_F(RocksDbDatabaseTest, CheckpointDoesNotTruncateTheCurrentManifest) {
  std::string name;
  std::ifstream(index_path_ / "CURRENT") >> name;
  const std::filesystem::path link_path = directory_.get_path() / name;
  create_hard_link(index_path_ / name, link_path);
  const auto old_time = last_write_time(link_path) - 1h;
  last_write_time(link_path, old_time);
  ASSERT_TRUE(ingest_value("new"));
  EXPECT_TRUE(last_write_time(link_path) == old_time);
}

TEST_F(RocksDbDatabaseTest, ClosingRemovesNoFileFromADirectoryThatReplacedTheIndex) {
  rename(index_path_, directory_.get_path() / "moved");
  create_directory(index_path_);
  const std::filesystem::path other_file = index_path_ / "000001.sst";
  std::ofstream(other_file) << "table";
  database_.reset();
  EXPECT_TRUE(exists(other_file));
}

TEST_F(RocksDbDatabaseTest, CheckpointThatReadsBackWithOtherRowsIsNotIngested) {
  files_->substitute_file(".tmp", find_table_file());
  EXPECT_TRUE(has_error_code(ingest_value("new"), ErrorCode::IoError));
  EXPECT_FALSE(has_damage_marker(*file_system_));
}

TEST_F(RocksDbDatabaseTest, IngestedRowsThatLookupsDoNotReturnAreDamage) {
  const std::filesystem::path old_file = directory_.get_path() / "old";
  copy_file(find_table_file(), old_file);
  files_->substitute_file(".sst", old_file);
  EXPECT_TRUE(has_error_code(ingest_value("new"), ErrorCode::Corrupt));
  EXPECT_TRUE(has_damage_marker(*file_system_));
}

// As if RocksDB had placed the ingested file below an older row. Every file is intact.
TEST_F(RocksDbDatabaseTest, IngestedRowThatAnOlderOneHidesIsDamage) {
  files_->on_checkpoint_removal = [&] {
    EXPECT_TRUE(database_->get_handle()->Put({}, "a", "old").ok());
  };
  const Result<void> ingested = ingest_value("new");
  files_->on_checkpoint_removal = nullptr;
  EXPECT_TRUE(has_error_code(ingested, ErrorCode::Corrupt));
  EXPECT_TRUE(has_damage_marker(*file_system_));
}

TEST_F(RocksDbDatabaseTest, FailedSyncOfTheDirectoryIsNoDamage) {
  // An ingestion syncs it after it has reserved a file number, linked the file, and listed the
  // file.
  for (const int64_t sync_count : {0, 1, 2}) {
    files_->successful_directory_sync_count = sync_count;
    EXPECT_TRUE(has_error_code(ingest_value("new"), ErrorCode::IoError));
    files_->successful_directory_sync_count = INT64_MAX;
    ASSERT_TRUE(reopen_database());
    EXPECT_FALSE(has_damage_marker(*file_system_));
    EXPECT_EQ(database_->read_value("b"), sync_count < 2 ? "old" : "new");
  }
}

// A writable handle may start a merge before the read-only one that it replaces is closed.
TEST_F(RocksDbDatabaseTest, ClosingAReadOnlyHandleRemovesNoFile) {
  database_.emplace(*file_system_, index_path_, RocksDbOptions());
  ASSERT_TRUE(database_->open_read_only());
  const std::filesystem::path merge_output = index_path_ / "000099.sst";
  copy_file(find_table_file(), merge_output);
  database_.reset();
  EXPECT_TRUE(exists(merge_output));
}

// Returns a data block of `size_bytes` with a valid checksum and only the key "a".
std::string make_data_block(const rocksdb::Options& options, const std::string& path,
                            uint64_t size_bytes) {
  for (std::string value = "?"; value.size() < size_bytes;
       value += static_cast<char>(value.size())) {
    rocksdb::SstFileWriter writer({}, options);
    rocksdb::SstFileReader reader(options);
    EXPECT_TRUE(writer.Open(path).ok() && writer.Put("a", value).ok() && writer.Finish().ok() &&
                reader.Open(path).ok());
    if (reader.GetTableProperties()->data_size == size_bytes) break;
  }
  std::string block(size_bytes, '\0');
  std::ifstream(path).read(block.data(), block.size());
  return block;
}

TEST_F(RocksDbDatabaseTest, MergeThatMissesRowsIsNotCommitted) {
  create_unprotected_database({"a", "b", "c"}, "old");
  const std::filesystem::path first_file = find_table_file();
  const rocksdb::Options options;
  rocksdb::SstFileReader reader(options);
  ASSERT_TRUE(reader.Open(first_file).ok());
  // A misdirected write: a checksum of RocksDB 7.8 does not cover the position of its block.
  std::fstream(first_file, std::ios::in | std::ios::out) << make_data_block(
      options, directory_.get_path() / "other", reader.GetTableProperties()->data_size);
  ASSERT_TRUE(ingest_value("new"));
  EXPECT_TRUE(database_->get_handle()->VerifyChecksum().ok());

  EXPECT_TRUE(has_error_code(database_->merge_files(), ErrorCode::Corrupt));
  EXPECT_TRUE(exists(first_file));
}

// The disk returns valid bytes of another position, after a misdirected or lost write.
class MisplacedBlockTest : public RocksDbDatabaseTest {
 protected:
  // Returns the new table file. Each of its rows takes one data block, and all have the same size.
  std::filesystem::path ingest_blocks(char value_byte) {
    ChangeBuffer rows;
    for (const char* key : {"a", "b"}) rows.add_change(key, make_value(value_byte));
    rows.sort_last_run();
    EXPECT_TRUE(database_->ingest_rows(*rows.open_cursor("")));
    std::vector<rocksdb::LiveFileMetaData> files;
    database_->get_handle()->GetLiveFilesMetaData(&files);
    return index_path_ /
           std::ranges::max(files, {}, &rocksdb::LiveFileMetaData::file_number).relative_filename;
  }

  static std::string make_value(char value_byte) {
    std::string value(RocksDbOptions().block_bytes, value_byte);
    return value;
  }

  static std::string read_block(const std::filesystem::path& path, int64_t block_index) {
    rocksdb::SstFileReader reader({});
    EXPECT_TRUE(reader.Open(path).ok());
    std::string block(reader.GetTableProperties()->data_size / 2, '\0');
    std::ifstream(path).seekg(block_index * std::ssize(block)).read(block.data(), block.size());
    return block;
  }

  void expect_damage(const std::filesystem::path& path, const std::string& first_block) {
    std::fstream(path, std::ios::in | std::ios::out) << first_block;
    ASSERT_TRUE(reopen_database());
    rocksdb::SstFileReader reader({});
    ASSERT_TRUE(reader.Open(path).ok() && reader.VerifyChecksum().ok());

    EXPECT_TRUE(has_error_code(database_->read_value("a"), ErrorCode::Corrupt));
    EXPECT_TRUE(has_damage_marker(*file_system_));
    EXPECT_TRUE(has_error_code(database_->verify_files(), ErrorCode::Corrupt));
    EXPECT_TRUE(database_->read_value("b") == make_value('2'));
  }
};

TEST_F(MisplacedBlockTest, BlockOfAnOlderFileIsDamage) {
  const std::string old_block = read_block(ingest_blocks('1'), 0);
  expect_damage(ingest_blocks('2'), old_block);
}

TEST_F(MisplacedBlockTest, OtherBlockOfAMergedFileIsDamage) {
  ingest_blocks('2');
  ChangeBuffer erasure;
  erasure.add_change("c", "");
  erasure.sort_last_run();
  ASSERT_TRUE(database_->ingest_rows(*erasure.open_cursor("")));
  ASSERT_TRUE(database_->merge_files());
  ASSERT_TRUE(reopen_database());
  expect_damage(find_table_file(), read_block(find_table_file(), 1));
}

TEST_F(MisplacedBlockTest, WholeOlderFileIsDamage) {
  // The size of a file varies slightly with its id and its checksums.
  std::map<uint64_t, std::filesystem::path> copies_by_size;
  database_->get_handle()->PauseBackgroundWork().PermitUncheckedError();
  for (char value_byte = 'A';; ++value_byte) {
    const std::filesystem::path path = ingest_blocks(value_byte);
    const auto [copy, is_new] =
        copies_by_size.try_emplace(file_size(path), directory_.get_path() / path.filename());
    if (is_new) {
      copy_file(path, copy->second);
      continue;
    }
    copy_file(copy->second, path, std::filesystem::copy_options::overwrite_existing);
    break;
  }
  EXPECT_TRUE(has_error_code(reopen_database(), ErrorCode::Corrupt));
}

TEST_F(MisplacedBlockTest, ScrubProtectsTheFilesOfAnEarlierRelease) {
  create_unprotected_database({"a", "b"}, make_value('2'));
  ASSERT_TRUE(database_->verify_files());
  ASSERT_TRUE(reopen_database());
  expect_damage(find_table_file(), read_block(find_table_file(), 1));
}

// RocksDB logs "Stopping writes" from 36 files on, as when a full disk has no room for a merge.
TEST_F(RocksDbDatabaseTest, CheckpointsContinueWithoutMerges) {
  ASSERT_TRUE(database_->get_handle()->PauseBackgroundWork().ok());
  for (int index = 0; index < 40; ++index) ASSERT_TRUE(ingest_value(std::to_string(index)));
  uint64_t is_stopped = 0;
  ASSERT_TRUE(database_->get_handle()->GetIntProperty("rocksdb.is-write-stopped", &is_stopped));
  EXPECT_EQ(is_stopped, 1);
}

}  // namespace
}  // namespace reckon
