#pragma once

#include <rocksdb/db.h>
#include <rocksdb/file_system.h>

#include "store/index/index.h"
#include "store/index/index_row.h"

namespace reckon {

// The table file that a checkpoint ingests.
//
// RocksDB 7.8 ignores a failed read of the first key of an ingested file, and then places that file
// below older rows (RocksDB pull request 11969). So the file is read from the disk once, and this
// file system serves RocksDB's reads of it from that verified copy.
class CheckpointFile final : public rocksdb::FileSystemWrapper {
 public:
  CheckpointFile(const std::shared_ptr<rocksdb::FileSystem>& base, std::string path)
      : FileSystemWrapper(base), path_(std::move(path)) {}

  const std::string& get_path() const { return path_; }
  // Writes `rows`, reads them back and compares them. `options.env` must use this file system.
  rocksdb::Status write_rows(const rocksdb::Options& options, IndexCursor& rows);
  // Returns Corruption unless lookups in `database`, which has just ingested the file, return its
  // rows. A misplaced file affects all of them, so this reads about one per block.
  rocksdb::Status verify_ingested_rows(rocksdb::DB& database);
  // Removes the file, if it exists, and the copy.
  rocksdb::Status remove_file();

  const char* Name() const override { return "CheckpointFile"; }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override;

 private:
  rocksdb::Status load_contents(uint64_t size_bytes);

  const std::string path_;
  // Only the thread that ingests opens `path_`.
  std::shared_ptr<const std::string> contents_;
  std::vector<IndexRow> sampled_rows_;
};

}  // namespace reckon
