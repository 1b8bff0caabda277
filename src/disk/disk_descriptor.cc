#include "disk/disk_descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <filesystem>
#include <system_error>

#include "runtime/file_system.h"

namespace reckon {
namespace {

constexpr std::string_view kStablePathPrefix = "/proc/self/fd/";

std::atomic<uint64_t> quota_error_count = 0;

Result<std::shared_ptr<DiskDescriptor>> open_relative_path(int directory_number, const char* name,
                                                           const std::string& path, int flags) {
  const int number = ::openat(directory_number, name, flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (number < 0) return make_file_error(errno, "open", path);
  return std::make_shared<DiskDescriptor>(number, path, (flags & O_DIRECT) != 0);
}

}  // namespace

uint64_t count_quota_errors() { return quota_error_count; }

tl::unexpected<Error> make_file_error(int error_number, std::string_view operation,
                                      std::string_view path) {
  ErrorCode code = ErrorCode::IoError;
  if (error_number == ENOENT) code = ErrorCode::NotFound;
  if (error_number == EDQUOT) ++quota_error_count;
  // A lack of descriptors also changes nothing and can end, so writers wait for it in the same way.
  for (const int shortage : {ENOSPC, EDQUOT, EMFILE, ENFILE}) {
    if (error_number == shortage) code = ErrorCode::NoSpace;
  }
  return make_error(code, "{} failed on {}: {} (errno {})", operation, path,
                    std::generic_category().message(error_number), error_number);
}

std::string resolve_stable_paths(std::string text) {
  for (size_t start = 0; (start = text.find(kStablePathPrefix, start)) != std::string::npos;
       ++start) {
    const size_t size =
        text.find_first_not_of("0123456789", start + kStablePathPrefix.size()) - start;
    std::error_code error;
    const std::string path = std::filesystem::read_symlink(text.substr(start, size), error);
    if (!error) text.replace(start, size, path);
  }
  return text;
}

Error resolve_stable_paths(Error error) {
  error.message = resolve_stable_paths(std::move(error.message));
  return error;
}

std::vector<iovec> make_io_vectors(std::span<const Bytes> parts, size_t skipped_size) {
  std::vector<iovec> vectors;
  for (const Bytes& part : parts) {
    const size_t offset = std::min(skipped_size, part.size());
    skipped_size -= offset;
    if (offset < part.size() && vectors.size() < IOV_MAX) {
      vectors.push_back({const_cast<char*>(part.data()) + offset, part.size() - offset});
    }
  }
  return vectors;
}

Result<std::shared_ptr<DiskDescriptor>> DiskDescriptor::open_path(const std::string& path,
                                                                  int flags) {
  return open_relative_path(AT_FDCWD, path.c_str(), path, flags);
}

Result<std::shared_ptr<DiskDescriptor>> DiskDescriptor::open_entry(const std::string& name,
                                                                   int flags) const {
  return open_relative_path(get_number(), name.c_str(), path_ + "/" + name, flags);
}

std::string DiskDescriptor::get_stable_path() const {
  return fmt::format("{}{}", kStablePathPrefix, get_number());
}

Result<void> DiskDescriptor::check_status(int64_t status, std::string_view operation) const {
  if (status < 0) return make_file_error(errno, operation, path_);
  return {};
}

uint64_t DiskDescriptor::count_links() const {
  struct stat named{};
  struct stat opened{};
  if (::stat(path_.c_str(), &named) != 0 || ::fstat(get_number(), &opened) != 0) {
    return errno == ENOENT ? 0 : 1;
  }
  return opened.st_dev == named.st_dev && opened.st_ino == named.st_ino ? opened.st_nlink : 0;
}

Bytes DiskDescriptor::allocate_read_buffer(size_t size) const {
  const auto skip_initialization = [](char* /*filled_by_kernel*/) {};
  if (!is_direct_) return Bytes::create(size, skip_initialization);
  const Bytes buffer = Bytes::create(size + File::kSectorSize, skip_initialization);
  const auto address = reinterpret_cast<uintptr_t>(buffer.data());
  return buffer.slice(round_up_to_sector(address) - address, size);
}

Result<Bytes> DiskDescriptor::read_range(uint64_t offset, size_t size) const {
  return fill_buffer(offset, allocate_read_buffer(size));
}

Result<Bytes> DiskDescriptor::fill_buffer(uint64_t offset, const Bytes& buffer) const {
  const size_t size = buffer.size();
  size_t read_size = 0;
  while (read_size < size) {
    const ssize_t status = ::pread(get_number(), const_cast<char*>(buffer.data()) + read_size,
                                   size - read_size, offset + read_size);
    RECKON_RETURN_IF_ERROR(check_status(status, "read"));
    if (status == 0) break;
    read_size += status;
  }
  return buffer.slice(0, read_size);
}

// Uses cachestat(2), which the C library does not wrap.
bool DiskDescriptor::has_uncached_pages(uint64_t offset, uint64_t size) const {
  constexpr int kCachestatNumber = 451;
  static const uint64_t page_size = ::getpagesize();
  const std::array range{offset, size};
  // The first is the number of cached pages.
  std::array<uint64_t, 5> page_counts{};
  return ::syscall(kCachestatNumber, get_number(), range.data(), page_counts.data(), 0) == 0 &&
         page_counts[0] * page_size < offset % page_size + size;
}

std::optional<Bytes> DiskDescriptor::read_cached_range(uint64_t offset, size_t size) const {
  // Even with RWF_NOWAIT, a miss starts a disk read and waits for room in the device's queue.
  if (is_direct_ || has_uncached_pages(offset, size)) return std::nullopt;
  ssize_t read_size = 0;
  Bytes buffer = Bytes::create(size, [&](char* data) {
    const iovec vector{data, size};
    read_size = ::preadv2(get_number(), &vector, 1, offset, RWF_NOWAIT);
  });
  if (std::cmp_not_equal(read_size, size)) return std::nullopt;
  return buffer;
}

Result<void> DiskDescriptor::write_parts(uint64_t offset, std::span<const Bytes> parts,
                                         int flags) const {
  for (size_t written_size = 0;;) {
    const std::vector<iovec> vectors = make_io_vectors(parts, written_size);
    if (vectors.empty()) return {};
    const ssize_t status =
        ::pwritev2(get_number(), vectors.data(), vectors.size(), offset + written_size, flags);
    RECKON_RETURN_IF_ERROR(check_status(status, "write"));
    written_size += status;
  }
}

}  // namespace reckon
