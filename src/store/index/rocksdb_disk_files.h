#pragma once

#include <rocksdb/file_system.h>

#include <memory>
#include <string>

namespace reckon {

// RocksDB's POSIX file system, with other writable files. Those of RocksDB fail an assertion if
// fstatfs() or sync_file_range() fails. They also truncate a synced file to its own size, for which
// ext4 writes the last block again, and a power loss can destroy that.
class RocksDbDiskFiles final : public rocksdb::FileSystemWrapper {
 public:
  RocksDbDiskFiles() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "RocksDbDiskFiles"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus ReopenWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                       std::unique_ptr<rocksdb::FSWritableFile>* file,
                                       rocksdb::IODebugContext* context) override;
};

}  // namespace reckon
