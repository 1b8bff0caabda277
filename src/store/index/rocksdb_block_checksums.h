#pragma once

#include <rocksdb/file_system.h>
#include <rocksdb/options.h>
#include <rocksdb/table_properties.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

namespace reckon {

// Binds each block of a table file to that file and its offset. A checksum of RocksDB 7.8 covers
// only the contents of its block, so it accepts the result of a misdirected or lost write.
//
// A table property lists the offset and the checksum of every earlier block. Reads through this
// file system return the listed checksums instead of those on the disk, so RocksDB rejects any
// other block. The property shares its block with the file's id, which RocksDB compares with the
// manifest. Earlier releases ignore it. Thread-safe.
class BlockChecksumFiles final : public rocksdb::FileSystemWrapper {
 public:
  explicit BlockChecksumFiles(const std::shared_ptr<rocksdb::FileSystem>& base);

  // Makes table files get the property. `options.env` must use this file system.
  static void configure_options(rocksdb::Options& options);
  // Counts each opening of a table file without the property, which 0.3 or earlier wrote.
  uint64_t get_unprotected_open_count() const { return unprotected_open_count_; }

  const char* Name() const override { return "BlockChecksumFiles"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override;

 private:
  std::unique_ptr<rocksdb::Env> base_environment_;
  rocksdb::Options reader_options_;
  std::atomic<uint64_t> unprotected_open_count_ = 0;
};

}  // namespace reckon
