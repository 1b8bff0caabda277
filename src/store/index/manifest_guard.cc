#include "store/index/manifest_guard.h"

#include <rocksdb/file_system.h>

#include <filesystem>

namespace reckon {
namespace {

class ManifestGuard final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "ManifestGuard"; }

  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    const std::string name = std::filesystem::path(path).filename();
    if (name.starts_with("MANIFEST-")) {
      std::string current_name;
      rocksdb::IOStatus status = rocksdb::ReadFileToString(
          target(), std::filesystem::path(path).replace_filename("CURRENT"), &current_name);
      if (!status.ok() || current_name == name + '\n') return status;
    }
    return target()->DeleteFile(path, options, context);
  }
};

}  // namespace

std::unique_ptr<rocksdb::Env> create_manifest_guard(const rocksdb::Env& base) {
  return rocksdb::NewCompositeEnv(std::make_shared<ManifestGuard>(base.GetFileSystem()));
}

}  // namespace reckon
