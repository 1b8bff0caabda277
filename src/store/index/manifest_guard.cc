#include "store/index/manifest_guard.h"

#include <fcntl.h>

#include <filesystem>

namespace reckon {
namespace {

bool is_manifest(const std::filesystem::path& path) {
  return path.filename().native().starts_with("MANIFEST-");
}

}  // namespace

class ManifestGuard::GuardedDirectory final : public rocksdb::FSDirectoryWrapper {
 public:
  GuardedDirectory(std::unique_ptr<rocksdb::FSDirectory> directory, ManifestGuard& guard)
      : FSDirectoryWrapper(std::move(directory)), guard_(guard) {}

  rocksdb::IOStatus FsyncWithDirOptions(const rocksdb::IOOptions& options,
                                        rocksdb::IODebugContext* context,
                                        const rocksdb::DirFsyncOptions& sync_options) override {
    return guard_.record_directory_change(
        FSDirectoryWrapper::FsyncWithDirOptions(options, context, sync_options));
  }

 private:
  ManifestGuard& guard_;
};

rocksdb::IOStatus ManifestGuard::record_directory_change(rocksdb::IOStatus status) {
  if (!status.ok()) is_manifest_unknown_ = true;
  return status;
}

Result<void> ManifestGuard::open_directory(const std::string& path) {
  if (directory_) return {};
  auto directory = DiskDescriptor::open_path(path, O_PATH);
  RECKON_RETURN_IF_ERROR(directory);
  directory_ = std::move(*directory);
  return {};
}

rocksdb::IOStatus ManifestGuard::check_path() const {
  if (directory_ && directory_->count_links() > 0) return rocksdb::IOStatus::OK();
  return rocksdb::IOStatus::IOError("the index directory was removed or replaced while in use");
}

rocksdb::IOStatus ManifestGuard::NewWritableFile(const std::string& path,
                                                 const rocksdb::FileOptions& options,
                                                 std::unique_ptr<rocksdb::FSWritableFile>* file,
                                                 rocksdb::IODebugContext* context) {
  if (rocksdb::IOStatus status = check_path(); !status.ok()) return status;
  if (rejects_edits_ && is_manifest(path)) {
    return rocksdb::IOStatus::Corruption("the result of a merge is not verified");
  }
  return target()->NewWritableFile(path, options, file, context);
}

rocksdb::IOStatus ManifestGuard::NewDirectory(const std::string& path,
                                              const rocksdb::IOOptions& options,
                                              std::unique_ptr<rocksdb::FSDirectory>* directory,
                                              rocksdb::IODebugContext* context) {
  rocksdb::IOStatus status = target()->NewDirectory(path, options, directory, context);
  if (status.ok()) *directory = std::make_unique<GuardedDirectory>(std::move(*directory), *this);
  return status;
}

rocksdb::IOStatus ManifestGuard::RenameFile(const std::string& old_path,
                                            const std::string& new_path,
                                            const rocksdb::IOOptions& options,
                                            rocksdb::IODebugContext* context) {
  if (rocksdb::IOStatus status = check_path(); !status.ok()) return status;
  return record_directory_change(target()->RenameFile(old_path, new_path, options, context));
}

rocksdb::IOStatus ManifestGuard::LinkFile(const std::string& old_path, const std::string& new_path,
                                          const rocksdb::IOOptions& options,
                                          rocksdb::IODebugContext* context) {
  if (rocksdb::IOStatus status = check_path(); !status.ok()) return status;
  return target()->LinkFile(old_path, new_path, options, context);
}

rocksdb::IOStatus ManifestGuard::DeleteFile(const std::string& path,
                                            const rocksdb::IOOptions& options,
                                            rocksdb::IODebugContext* context) {
  if (is_manifest_unknown_) return rocksdb::IOStatus::OK();
  if (rocksdb::IOStatus status = check_path(); !status.ok()) return status;
  if (is_manifest(path)) {
    const std::string name = std::filesystem::path(path).filename();
    std::string current_name;
    rocksdb::IOStatus status = rocksdb::ReadFileToString(
        target(), std::filesystem::path(path).replace_filename("CURRENT"), &current_name);
    if (!status.ok() || current_name == name + '\n') return status;
  }
  return target()->DeleteFile(path, options, context);
}

}  // namespace reckon
