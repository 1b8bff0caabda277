#include "unit/store/faulty_rocksdb_files.h"

#include <thread>

namespace reckon {

class FaultyRocksDbFiles::FaultyFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  FaultyFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, FaultyRocksDbFiles& owner,
             std::string path)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), owner_(owner), path_(std::move(path)) {
    std::error_code removed_error;
    write_time_ = std::filesystem::last_write_time(path_, removed_error);
  }

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* context) const override {
    std::this_thread::sleep_for(owner_.read_delay.load());
    const ReadFault fault = owner_.get_read_fault();
    if (fault.path == path_ && fault.write_time == write_time_ && fault.offset >= offset &&
        fault.offset < offset + size) {
      return rocksdb::IOStatus::IOError("While pread: " + path_,
                                        std::generic_category().message(fault.error_number));
    }
    return target()->Read(offset, size, options, result, buffer, context);
  }

 private:
  FaultyRocksDbFiles& owner_;
  std::string path_;
  std::filesystem::file_time_type write_time_;
};

class FaultyRocksDbFiles::FaultyDirectory final : public rocksdb::FSDirectoryWrapper {
 public:
  FaultyDirectory(std::unique_ptr<rocksdb::FSDirectory> directory, FaultyRocksDbFiles& owner)
      : FSDirectoryWrapper(std::move(directory)), owner_(owner) {}

  rocksdb::IOStatus FsyncWithDirOptions(const rocksdb::IOOptions& options,
                                        rocksdb::IODebugContext* context,
                                        const rocksdb::DirFsyncOptions& sync_options) override {
    if (owner_.successful_directory_sync_count-- <= 0) {
      return rocksdb::IOStatus::IOError("While fsync: a directory",
                                        std::generic_category().message(EIO));
    }
    return FSDirectoryWrapper::FsyncWithDirOptions(options, context, sync_options);
  }

 private:
  FaultyRocksDbFiles& owner_;
};

void FaultyRocksDbFiles::fail_reads(const std::filesystem::path& path, uint64_t offset,
                                    int error_number) {
  set_read_fault({path, last_write_time(path), offset, error_number});
}

void FaultyRocksDbFiles::set_read_fault(ReadFault fault) {
  const std::lock_guard lock(mutex_);
  read_fault_ = std::move(fault);
}

FaultyRocksDbFiles::ReadFault FaultyRocksDbFiles::get_read_fault() {
  const std::lock_guard lock(mutex_);
  return read_fault_;
}

rocksdb::IOStatus FaultyRocksDbFiles::NewRandomAccessFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSRandomAccessFile>* file, rocksdb::IODebugContext* context) {
  if (substitution_ && path.ends_with(substitution_->first)) {
    return target()->NewRandomAccessFile(substitution_->second, options, file, context);
  }
  rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
  if (status.ok()) *file = std::make_unique<FaultyFile>(std::move(*file), *this, path);
  return status;
}

rocksdb::IOStatus FaultyRocksDbFiles::NewWritableFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSWritableFile>* file, rocksdb::IODebugContext* context) {
  if (creatable_file_count-- <= 0) return rocksdb::IOStatus::NoSpace(path);
  return target()->NewWritableFile(path, options, file, context);
}

rocksdb::IOStatus FaultyRocksDbFiles::NewDirectory(const std::string& path,
                                                   const rocksdb::IOOptions& options,
                                                   std::unique_ptr<rocksdb::FSDirectory>* directory,
                                                   rocksdb::IODebugContext* context) {
  rocksdb::IOStatus status = target()->NewDirectory(path, options, directory, context);
  if (status.ok()) *directory = std::make_unique<FaultyDirectory>(std::move(*directory), *this);
  return status;
}

}  // namespace reckon
