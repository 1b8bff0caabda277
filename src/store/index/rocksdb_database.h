#pragma once

#include <rocksdb/db.h>

#include <filesystem>

#include "runtime/file_system.h"
#include "store/index/index.h"

namespace reckon {

Result<void> convert_status(const rocksdb::Status& status);

// A RocksDB database that is written only by ingesting sorted files. Its methods block.
class RocksDbDatabase {
 public:
  // `directory` is a subdirectory of `file_system`.
  RocksDbDatabase(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  Result<void> open_if_present();
  // Applies `rows` atomically and durably, creating the database if necessary. An empty value
  // erases its key.
  Result<void> ingest_rows(IndexCursor& rows);

  // Null until the database exists. These two must not run concurrently with ingest_rows().
  rocksdb::DB* get_handle() const { return handle_.get(); }
  uint64_t get_disk_bytes() const { return disk_bytes_; }

 private:
  Result<void> open_handle();
  Result<void> write_table_file(const std::string& path, IndexCursor& rows);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  std::unique_ptr<rocksdb::DB> handle_;
  uint64_t disk_bytes_ = 0;
};

}  // namespace reckon
