#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <filesystem>
#include <mutex>

#include "runtime/file_system.h"
#include "store/index/index.h"
#include "store/store_options.h"

namespace reckon {

class BlockChecksumFiles;
class CheckpointFile;
class ManifestGuard;

// A RocksDB database that is written only by ingesting sorted files. Its methods block.
class RocksDbDatabase {
 public:
  // `directory` is a subdirectory of `file_system`.
  RocksDbDatabase(FileSystem& file_system, std::filesystem::path directory,
                  const RocksDbOptions& options);
  ~RocksDbDatabase();

  // Succeeds on a full disk too, by leaving the writes of an open to the next ingest_rows().
  Result<void> open_if_present();
  Result<void> open_read_only();
  // Applies `rows` atomically and durably, creating the database if necessary, and verifies them.
  // An empty value erases its key.
  Result<void> ingest_rows(IndexCursor& rows);

  // The remaining methods are thread-safe.

  // Null until the database exists. Hold it for one operation, because reopening waits for that.
  std::shared_ptr<rocksdb::DB> get_handle() const;
  // Returns an empty value if `key` is absent.
  Result<std::string> read_value(std::string_view key);
  // Rewrites the files without their replaced and erased rows.
  Result<void> merge_files();
  // Reads every file from the disk, not from the page cache. Then merges the files if one lacks
  // the protection of BlockChecksumFiles.
  Result<void> verify_files();
  // Leaves `buffered_bytes` at zero.
  IndexSize get_size() const { return {disk_bytes_, unmerged_bytes_}; }
  // Returns Corrupt, and creates the damage marker, if a file is corrupt, unreadable or missing.
  Result<void> check_status(const rocksdb::Status& status);

 private:
  class ErrorListener;

  Result<void> set_handle(rocksdb::DB* handle);
  Result<void> open_writable(OpenMode mode);
  Result<void> close_failed_handle();
  void remove_unused_files();
  void measure_size(rocksdb::DB& handle);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  std::shared_ptr<CheckpointFile> checkpoint_file_;
  std::shared_ptr<BlockChecksumFiles> block_checksum_files_;
  std::shared_ptr<ManifestGuard> manifest_guard_;
  std::unique_ptr<rocksdb::Env> environment_;
  RocksDbOptions options_;
  // Guards `handle_` against readers on other threads than the one that opens or ingests.
  mutable std::mutex mutex_;
  std::shared_ptr<rocksdb::DB> handle_;
  // Null unless `handle_` is writable.
  std::shared_ptr<ErrorListener> error_listener_;
  std::atomic<uint64_t> disk_bytes_ = 0;
  std::atomic<uint64_t> unmerged_bytes_ = 0;
};

}  // namespace reckon
