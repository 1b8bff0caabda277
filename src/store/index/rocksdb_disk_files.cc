#include "store/index/rocksdb_disk_files.h"

#include <fcntl.h>

#include <utility>

#include "common/units.h"
#include "disk/disk_descriptor.h"

namespace reckon {
namespace {

constexpr size_t kWriteBufferBytes = kMiB;

rocksdb::IOStatus make_io_status(const Result<void>& result) {
  if (result) return rocksdb::IOStatus::OK();
  const Error& error = result.error();
  if (error.code == ErrorCode::NoSpace) return rocksdb::IOStatus::NoSpace(error.message);
  if (error.code == ErrorCode::NotFound) return rocksdb::IOStatus::PathNotFound(error.message);
  return rocksdb::IOStatus::IOError(error.message);
}

class BufferedDiskFile final : public rocksdb::FSWritableFile {
 public:
  BufferedDiskFile(std::shared_ptr<DiskDescriptor> descriptor, uint64_t size_bytes)
      : descriptor_(std::move(descriptor)), buffer_offset_(size_bytes) {}

  using FSWritableFile::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& /*options*/,
                           rocksdb::IODebugContext* /*context*/) override {
    buffer_ += data.ToStringView();
    if (buffer_.size() < kWriteBufferBytes) return rocksdb::IOStatus::OK();
    // Starts the writeback, because one large sync would delay those of the log.
    return make_io_status(write_buffer().and_then([&] {
      return descriptor_->check_status(
          ::sync_file_range(descriptor_->get_number(), 0, 0, SYNC_FILE_RANGE_WRITE),
          "sync_file_range");
    }));
  }

  rocksdb::IOStatus Flush(const rocksdb::IOOptions& /*options*/,
                          rocksdb::IODebugContext* /*context*/) override {
    return make_io_status(write_buffer());
  }

  rocksdb::IOStatus Sync(const rocksdb::IOOptions& /*options*/,
                         rocksdb::IODebugContext* /*context*/) override {
    return make_io_status(write_buffer().and_then([&] {
      return descriptor_->check_status(::fdatasync(descriptor_->get_number()), "fdatasync");
    }));
  }

  // The destructor closes the descriptor.
  rocksdb::IOStatus Close(const rocksdb::IOOptions& options,
                          rocksdb::IODebugContext* context) override {
    return Flush(options, context);
  }

  uint64_t GetFileSize(const rocksdb::IOOptions& /*options*/,
                       rocksdb::IODebugContext* /*context*/) override {
    return buffer_offset_ + buffer_.size();
  }

 private:
  Result<void> write_buffer() {
    RECKON_RETURN_IF_ERROR(descriptor_->write_range(buffer_offset_, buffer_, /*flags=*/0));
    buffer_offset_ += buffer_.size();
    buffer_.clear();
    return {};
  }

  std::shared_ptr<DiskDescriptor> descriptor_;
  uint64_t buffer_offset_;
  std::string buffer_;
};

rocksdb::IOStatus open_disk_file(const std::string& path, int flags, uint64_t size_bytes,
                                 std::unique_ptr<rocksdb::FSWritableFile>& file) {
  return make_io_status(DiskDescriptor::open_path(path, O_WRONLY | flags)
                            .map([&](std::shared_ptr<DiskDescriptor> descriptor) {
                              file = std::make_unique<BufferedDiskFile>(std::move(descriptor),
                                                                        size_bytes);
                            }));
}

}  // namespace

rocksdb::IOStatus RocksDbDiskFiles::NewWritableFile(const std::string& path,
                                                    const rocksdb::FileOptions& /*options*/,
                                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                                    rocksdb::IODebugContext* /*context*/) {
  return open_disk_file(path, O_CREAT | O_TRUNC, /*size_bytes=*/0, *file);
}

rocksdb::IOStatus RocksDbDiskFiles::ReopenWritableFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSWritableFile>* file, rocksdb::IODebugContext* context) {
  uint64_t size_bytes = 0;
  rocksdb::IOStatus status = GetFileSize(path, options.io_options, &size_bytes, context);
  if (!status.ok()) return status;
  return open_disk_file(path, /*flags=*/0, size_bytes, *file);
}

}  // namespace reckon
