#pragma once

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>

#include "store/index/rocksdb_disk_files.h"

namespace reckon {

// Passes RocksDB's file operations to the real file system, and fails some as a disk would.
class FaultyRocksDbFiles final : public rocksdb::FileSystemWrapper {
 public:
  FaultyRocksDbFiles() : FileSystemWrapper(std::make_shared<RocksDbDiskFiles>()) {}

  // Reads of that byte fail with `error_number`, until the next call. A later file of the same
  // name is not affected.
  void fail_reads(const std::filesystem::path& path, uint64_t offset, int error_number);
  void stop_failing_reads() { set_read_fault({}); }
  // Reads of each file with that extension that is opened from now on return those of `path`.
  void substitute_file(std::string extension, std::filesystem::path path) {
    substitution_ = {std::move(extension), std::move(path)};
  }
  // After this many further syncs of a directory, each fails with EIO.
  std::atomic<int64_t> successful_directory_sync_count = INT64_MAX;
  // After this many further files, creating one fails with ENOSPC.
  std::atomic<int64_t> creatable_file_count = INT64_MAX;
  std::atomic<std::chrono::milliseconds> read_delay{};
  // Runs before each removal of a checkpoint's temporary file.
  std::function<void()> on_checkpoint_removal;

  const char* Name() const override { return "FaultyRocksDbFiles"; }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus NewDirectory(const std::string& path, const rocksdb::IOOptions& options,
                                 std::unique_ptr<rocksdb::FSDirectory>* directory,
                                 rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    if (path.ends_with(".tmp") && on_checkpoint_removal) on_checkpoint_removal();
    return target()->DeleteFile(path, options, context);
  }

 private:
  class FaultyDirectory;
  class FaultyFile;

  struct ReadFault {
    std::string path;
    std::filesystem::file_time_type write_time;
    uint64_t offset = 0;
    int error_number = 0;
  };

  void set_read_fault(ReadFault fault);
  ReadFault get_read_fault();

  std::mutex mutex_;
  ReadFault read_fault_;
  std::optional<std::pair<std::string, std::filesystem::path>> substitution_;
};

}  // namespace reckon
