#include "disk/posix_file_system.h"

#include <absl/hash/hash.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "disk/directory_quota.h"
#include "disk/disk_descriptor.h"
#include "disk/disk_queue.h"
#include "disk/large_read_queue.h"
#include "disk/page_cache_admission.h"
#include "net/descriptor_limit.h"

namespace reckon {
namespace {

class PosixFile final : public File {
 public:
  PosixFile(DiskQueue& queue, LargeReadQueue& large_reads, PageCacheAdmission& admission,
            std::shared_ptr<DiskDescriptor> descriptor)
      : queue_(queue),
        large_reads_(large_reads),
        admission_(admission),
        descriptor_(std::move(descriptor)) {}
  ~PosixFile() override { retained_descriptor_count -= retained_direct_descriptor_ != nullptr; }

  Result<uint64_t> get_size() override {
    struct stat attributes{};
    RECKON_RETURN_IF_ERROR(
        descriptor_->check_status(::fstat(descriptor_->get_number(), &attributes), "fstat"));
    return attributes.st_size;
  }

  Result<Bytes> read(uint64_t offset, size_t size) override {
    return descriptor_->read_range(offset, size);
  }

  Result<void> write(uint64_t offset, std::string_view data) override {
    return descriptor_->write_range(offset, data, 0);
  }

  Result<void> resize(uint64_t size) override {
    const auto old_size = get_size();
    RECKON_RETURN_IF_ERROR(old_size);
    const int number = descriptor_->get_number();
    if (size <= *old_size) return descriptor_->check_status(::ftruncate(number, size), "ftruncate");
    const int error_number = ::posix_fallocate(number, *old_size, size - *old_size);
    if (error_number == 0) return {};
    return make_file_error(error_number, "fallocate", descriptor_->get_path());
  }

  Result<void> sync() override {
    return descriptor_->check_status(::fdatasync(descriptor_->get_number()), "fdatasync");
  }

  Result<void> evict_cached_pages() override {
    const int error_number = ::posix_fadvise(descriptor_->get_number(), 0, 0, POSIX_FADV_DONTNEED);
    if (error_number == 0) return {};
    return make_file_error(error_number, "fadvise", descriptor_->get_path());
  }

  uint64_t count_links() override { return descriptor_->count_links(); }

  void read_async(uint64_t offset, size_t size, Callback<Result<Bytes>> on_done) override {
    read_and_inspect_async(offset, size, nullptr, std::move(on_done));
  }

  void read_and_inspect_async(uint64_t offset, size_t size, Callback<const Bytes&> inspect,
                              Callback<Result<Bytes>> on_done) override {
    if (size >= kMinLargeReadSize && !should_use_page_cache(offset, size)) {
      return start_direct_read(offset, size, std::move(inspect), std::move(on_done));
    }
    start_read({descriptor_, offset, size, std::move(inspect), std::move(on_done)});
  }

  void read_uncached_async(uint64_t offset, size_t size, Callback<Result<Bytes>> on_done) override {
    start_direct_read(offset, size, nullptr, std::move(on_done));
  }

  void write_durably_async(uint64_t offset, Bytes data, Callback<Result<void>> on_done) override {
    queue_.start_durable_write(descriptor_, offset, {std::move(data)}, std::move(on_done));
  }

  void write_uncached_async(uint64_t offset, std::vector<Bytes> parts,
                            Callback<Result<void>> on_done) override {
    uint64_t alignment_bits = offset;
    for (const Bytes& part : parts) {
      alignment_bits |= part.size() | reinterpret_cast<uintptr_t>(part.data());
    }
    queue_.start_durable_write(
        alignment_bits % kSectorSize == 0 ? open_direct_descriptor() : descriptor_, offset,
        std::move(parts), std::move(on_done));
  }

 private:
  bool should_use_page_cache(uint64_t offset, size_t size) {
    if (descriptor_->has_uncached_pages(offset, size)) {
      return admission_.record_miss(absl::HashOf(descriptor_->get_path(), offset));
    }
    admission_.record_hit();
    return true;
  }

  void start_read(LargeReadQueue::Read read) {
    if (read.size >= kMinLargeReadSize) return large_reads_.start_read(std::move(read));
    queue_.start_read(std::move(read.file), read.offset, read.size, std::move(read.on_done));
  }

  void start_direct_read(uint64_t offset, size_t size, Callback<const Bytes&> inspect,
                         Callback<Result<Bytes>> on_done) {
    const size_t prefix_size = offset % kSectorSize;
    start_read(
        {open_direct_descriptor(), offset - prefix_size, round_up_to_sector(prefix_size + size),
         [prefix_size, size, inspect = std::move(inspect)](const Bytes& sectors) mutable {
           if (inspect) inspect(sectors.slice(prefix_size, size));
         },
         [prefix_size, size, on_done = std::move(on_done)](const Result<Bytes>& sectors) mutable {
           on_done(sectors ? sectors->slice(prefix_size, size) : sectors);
         }});
  }

  // Reads nothing from the disk, because `descriptor_` keeps the path and the inode in memory.
  std::shared_ptr<DiskDescriptor> open_direct_descriptor() {
    if (auto descriptor = direct_descriptor_.lock()) return descriptor;
    auto descriptor = DiskDescriptor::open_path(descriptor_->get_path(), O_RDWR | O_DIRECT);
    if (!descriptor || count_links() == 0) return descriptor_;
    direct_descriptor_ = *descriptor;
    if (retained_descriptor_count < get_direct_descriptor_limit()) {
      ++retained_descriptor_count;
      retained_direct_descriptor_ = *descriptor;
    }
    return std::move(*descriptor);
  }

  // Over all files of the process.
  static inline std::atomic<size_t> retained_descriptor_count = 0;

  DiskQueue& queue_;
  LargeReadQueue& large_reads_;
  PageCacheAdmission& admission_;
  std::shared_ptr<DiskDescriptor> descriptor_;
  // Shared by the direct operations in progress, so that a backlog cannot exhaust the descriptors.
  std::weak_ptr<DiskDescriptor> direct_descriptor_;
  // Keeps it open between them, unless the process is at get_direct_descriptor_limit().
  std::shared_ptr<DiskDescriptor> retained_direct_descriptor_;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(PollingScheduler& scheduler, std::shared_ptr<DiskDescriptor> directory,
                  std::unique_ptr<DiskQueue> queue)
      : directory_(std::move(directory)), large_reads_(scheduler), queue_(std::move(queue)) {}

  Result<std::shared_ptr<File>> open_file(const std::string& name, OpenMode mode) override {
    const int flags = O_RDWR | (mode == OpenMode::CreateIfAbsent ? O_CREAT : 0);
    RECKON_RETURN_IF_ERROR(check_path());
    auto descriptor = directory_->open_entry(name, flags);
    RECKON_RETURN_IF_ERROR(check_path());
    RECKON_RETURN_IF_ERROR(descriptor);
    // Callers read exactly what they need, so readahead would waste disk bandwidth.
    ::posix_fadvise((*descriptor)->get_number(), 0, 0, POSIX_FADV_RANDOM);
    // A cached read on the loop would otherwise wait for the journal to record its access time.
    ::fcntl((*descriptor)->get_number(), F_SETFL, O_NOATIME);
    return std::make_shared<PosixFile>(*queue_, large_reads_, admission_, std::move(*descriptor));
  }

  Result<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory_->get_path())) {
        if (entry.is_regular_file()) names.push_back(entry.path().filename());
      }
    } catch (const std::filesystem::filesystem_error& error) {
      return make_file_error(error.code().value(), "readdir", directory_->get_path());
    }
    RECKON_RETURN_IF_ERROR(check_path());
    std::ranges::sort(names);
    return names;
  }

  Result<void> rename_file(const std::string& old_name, const std::string& new_name) override {
    RECKON_RETURN_IF_ERROR(check_path());
    const std::string old_path = get_path(old_name);
    const int number = directory_->get_number();
    if (::renameat(number, old_name.c_str(), number, new_name.c_str()) == 0) return {};
    return make_file_error(errno, "rename", old_path);
  }

  Result<void> remove_file(const std::string& name) override {
    RECKON_RETURN_IF_ERROR(check_path());
    const std::string path = get_path(name);
    if (::unlinkat(directory_->get_number(), name.c_str(), /*flags=*/0) == 0) return {};
    return make_file_error(errno, "unlink", path);
  }

  Result<void> sync_directory() override {
    RECKON_RETURN_IF_ERROR(check_path());
    return directory_->check_status(::fsync(directory_->get_number()), "fsync");
  }

  Result<DiskSpace> get_space() override {
    struct statvfs volume{};
    RECKON_RETURN_IF_ERROR(
        directory_->check_status(::fstatvfs(directory_->get_number(), &volume), "fstatvfs"));
    return DiskSpace{volume.f_blocks * volume.f_frsize,
                     quota_.measure_available_bytes(volume.f_bavail * volume.f_frsize)};
  }

 private:
  // Otherwise the state of the process would be split between two directories.
  Result<void> check_path() const {
    if (directory_->count_links() > 0) return {};
    return make_error(ErrorCode::IoError,
                      "data directory {} was removed or replaced while in use; restore or mount it",
                      directory_->get_path());
  }

  std::string get_path(const std::string& name) const {
    return directory_->get_path() + "/" + name;
  }

  std::shared_ptr<DiskDescriptor> directory_;
  PageCacheAdmission admission_;
  DirectoryQuota quota_{*directory_};
  LargeReadQueue large_reads_;
  // Destroyed first, so that no write is in flight when the lock is released.
  std::unique_ptr<DiskQueue> queue_;
};

// Creates the absolute path `directory` and its missing ancestors, durably.
Result<void> create_directory_durably(const std::filesystem::path& directory) {
  if (::access(directory.c_str(), F_OK) == 0) return {};
  RECKON_RETURN_IF_ERROR(create_directory_durably(directory.parent_path()));
  if (::mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_file_error(errno, "mkdir", directory.native());
  }
  const auto parent = DiskDescriptor::open_path(directory.parent_path(), O_DIRECTORY);
  RECKON_RETURN_IF_ERROR(parent);
  return (*parent)->check_status(::fsync((*parent)->get_number()), "fsync");
}

}  // namespace

Result<std::shared_ptr<DiskDescriptor>> lock_directory(const std::filesystem::path& directory) {
  RECKON_RETURN_IF_ERROR(create_directory_durably(std::filesystem::current_path() / directory));
  auto descriptor = DiskDescriptor::open_path(directory, O_DIRECTORY);
  RECKON_RETURN_IF_ERROR(descriptor);
  const int status = ::flock((*descriptor)->get_number(), LOCK_EX | LOCK_NB);
  if (status != 0 && errno == EWOULDBLOCK) {
    return make_error(ErrorCode::AlreadyExists,
                      "data directory {} is locked by another process; stop that process first",
                      directory.native());
  }
  RECKON_RETURN_IF_ERROR((*descriptor)->check_status(status, "flock"));
  // A store would take an unreachable index for a lost one.
  if (const std::string path = (*descriptor)->get_stable_path();
      ::access(path.c_str(), F_OK) != 0) {
    return make_error(ErrorCode::IoError,
                      "cannot reach data directory {} through /proc; mount /proc",
                      directory.native());
  }
  return descriptor;
}

Result<std::unique_ptr<FileSystem>> open_posix_file_system(
    PollingScheduler& scheduler, std::shared_ptr<DiskDescriptor> directory,
    const PosixFileSystemOptions& options) {
  auto queue = options.backend == DiskBackend::IoUring ? create_uring_queue(scheduler)
                                                       : create_thread_queue(scheduler);
  RECKON_RETURN_IF_ERROR(queue);
  return std::make_unique<PosixFileSystem>(scheduler, std::move(directory), std::move(*queue));
}

Result<std::unique_ptr<FileSystem>> open_posix_file_system(PollingScheduler& scheduler,
                                                           const std::filesystem::path& directory,
                                                           const PosixFileSystemOptions& options) {
  auto descriptor = lock_directory(directory);
  RECKON_RETURN_IF_ERROR(descriptor);
  return open_posix_file_system(scheduler, std::move(*descriptor), options);
}

}  // namespace reckon
