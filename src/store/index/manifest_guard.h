#pragma once

#include <rocksdb/file_system.h>

#include <atomic>

#include "disk/disk_descriptor.h"

namespace reckon {

// Passes RocksDB's file operations to `base`, except those after which the database could not be
// opened or would lack rows. Thread-safe.
//
// It never removes the manifest that file CURRENT names. RocksDB 7.8 does so if an ingestion wrote
// a new manifest but then failed to replace CURRENT, as on a full disk.
//
// After a failed rename or directory sync, CURRENT may name the old or the new manifest, but
// RocksDB removes the files that only the new one lists. So it then removes no file at all.
//
// It changes no file once the path of the database leads to another directory. A daemon's stable
// path ends at its data directory, so a mount on `index` or a replacement of it still does that.
// RocksDB would take the files of the index there for obsolete ones of its own.
class ManifestGuard final : public rocksdb::FileSystemWrapper {
 public:
  explicit ManifestGuard(const std::shared_ptr<rocksdb::FileSystem>& base)
      : FileSystemWrapper(base) {}

  // Must precede a writable open of the database in `path`. A repetition has no effect.
  Result<void> open_directory(const std::string& path);
  // Call once no handle is left whose edit has failed.
  void resume_removals() { is_manifest_unknown_ = false; }
  // Makes each later edit fail with Corruption. Requires that every edit creates a manifest.
  void reject_edits() { rejects_edits_ = true; }

  const char* Name() const override { return "ManifestGuard"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus NewDirectory(const std::string& path, const rocksdb::IOOptions& options,
                                 std::unique_ptr<rocksdb::FSDirectory>* directory,
                                 rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus RenameFile(const std::string& old_path, const std::string& new_path,
                               const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus LinkFile(const std::string& old_path, const std::string& new_path,
                             const rocksdb::IOOptions& options,
                             rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override;

 private:
  class GuardedDirectory;

  rocksdb::IOStatus record_directory_change(rocksdb::IOStatus status);
  rocksdb::IOStatus check_path() const;

  std::shared_ptr<DiskDescriptor> directory_;
  std::atomic<bool> is_manifest_unknown_ = false;
  std::atomic<bool> rejects_edits_ = false;
};

}  // namespace reckon
