#include "store/index/rocksdb_database.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include "common/result.h"
#include "common/units.h"

namespace reckon {
namespace {

constexpr size_t kBlockCacheBytes = 640 * kMiB;
constexpr double kFilterBitsPerKey = 12;

// Replaces RocksDB's log file, whose writer fails an assertion after ENOSPC.
class WarningLogger final : public rocksdb::Logger {
 public:
  WarningLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    spdlog::warn("RocksDB index: {:?}", std::string_view(message.data()));
  }

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::Options make_database_options() {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(kBlockCacheBytes);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kFilterBitsPerKey));
  table.checksum = rocksdb::kXXH3;
  table.data_block_index_type = rocksdb::BlockBasedTableOptions::kDataBlockBinaryAndHash;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.compaction_options_universal.size_ratio = 20;
  options.compaction_options_universal.min_merge_width = 3;
  options.level0_file_num_compaction_trigger = 6;
  // One thread for compactions and one for flushes; none for opening files or for statistics.
  options.max_background_jobs = 1;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  // Releasing an iterator on the loop must not delete files.
  options.avoid_unnecessary_blocking_io = true;
  // Memtables are unused. After NoSpace, RocksDB resumes once this many bytes are free.
  options.write_buffer_size = kMiB;
  options.allow_fallocate = false;
  options.bytes_per_sync = kMiB;
  options.max_manifest_file_size = 4 * kMiB;
  // Ingested files have no id in the manifest, about which the check would warn in every process.
  options.verify_sst_unique_id_in_manifest = false;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.info_log = std::make_shared<WarningLogger>();
  return options;
}

}  // namespace

Result<void> convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  ErrorCode code = ErrorCode::IoError;
  if (status.IsNoSpace()) code = ErrorCode::NoSpace;
  if (status.IsCorruption() || status.IsPathNotFound()) code = ErrorCode::Corrupt;
  return make_error(code, "RocksDB index: {}", status.ToString());
}

Result<void> RocksDbDatabase::open_if_present() {
  const rocksdb::Status status = rocksdb::Env::Default()->FileExists(directory_ / "CURRENT");
  if (status.IsNotFound()) return {};
  RECKON_RETURN_IF_ERROR(convert_status(status));
  return open_handle();
}

Result<void> RocksDbDatabase::open_handle() {
  // RocksDB would create it too, but only after it has logged an error.
  RECKON_RETURN_IF_ERROR(convert_status(rocksdb::Env::Default()->CreateDirIfMissing(directory_)));
  rocksdb::DB* handle = nullptr;
  RECKON_RETURN_IF_ERROR(
      convert_status(rocksdb::DB::Open(make_database_options(), directory_, &handle)));
  handle_.reset(handle);
  handle_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &disk_bytes_);
  return file_system_.sync_directory();
}

Result<void> RocksDbDatabase::ingest_rows(IndexCursor& rows) {
  if (!handle_) RECKON_RETURN_IF_ERROR(open_handle());
  const std::string path = directory_ / "checkpoint.tmp";
  RECKON_RETURN_IF_ERROR(write_table_file(path, rows));
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  RECKON_RETURN_IF_ERROR(convert_status(handle_->IngestExternalFile({path}, options)));
  handle_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &disk_bytes_);
  return {};
}

Result<void> RocksDbDatabase::write_table_file(const std::string& path, IndexCursor& rows) {
  // After a crash, `path` may be a hard link to a file that the database uses.
  if (const auto removed = handle_->GetEnv()->DeleteFile(path); !removed.IsPathNotFound()) {
    RECKON_RETURN_IF_ERROR(convert_status(removed));
  }
  rocksdb::SstFileWriter writer({}, handle_->GetOptions(), /*column_family=*/nullptr,
                                /*invalidate_page_cache=*/false);
  RECKON_RETURN_IF_ERROR(convert_status(writer.Open(path)));
  for (rows.seek_key(""); rows.has_row(); rows.advance_key()) {
    RECKON_RETURN_IF_ERROR(convert_status(rows.get_value().empty()
                                              ? writer.Delete(rows.get_key())
                                              : writer.Put(rows.get_key(), rows.get_value())));
  }
  return convert_status(writer.Finish());
}

}  // namespace reckon
