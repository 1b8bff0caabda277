#pragma once

#include <sys/uio.h>

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "common/result.h"
#include "reckon/bytes.h"

namespace reckon {

// Returns the NotFound, NoSpace or IoError that corresponds to `error_number`.
tl::unexpected<Error> make_file_error(int error_number, std::string_view operation,
                                      std::string_view path);

// Returns how often this process has passed EDQUOT to make_file_error().
uint64_t count_quota_errors();

// Replaces each DiskDescriptor::get_stable_path() in `text` with the current path of that
// directory.
std::string resolve_stable_paths(std::string text);
Error resolve_stable_paths(Error error);

// Describes the next bytes of `parts` after the first `skipped_size`, for one system call.
std::vector<iovec> make_io_vectors(std::span<const Bytes> parts, size_t skipped_size);

// Owns an open file or directory. All methods block and are thread-safe.
class DiskDescriptor {
 public:
  // `flags` are those of open(2). A created file is accessible to its owner alone.
  static Result<std::shared_ptr<DiskDescriptor>> open_path(const std::string& path, int flags);

  DiskDescriptor(int number, std::string path, bool is_direct)
      : descriptor_(number), path_(std::move(path)), is_direct_(is_direct) {}

  // As open_path(), for the entry `name` of this directory.
  Result<std::shared_ptr<DiskDescriptor>> open_entry(const std::string& name, int flags) const;

  int get_number() const { return descriptor_.get(); }
  const std::string& get_path() const { return path_; }
  // Returns a path in /proc that leads to this directory for as long as this object exists, even
  // after a mount or a rename has put another directory at get_path().
  std::string get_stable_path() const;
  // Returns whether the file was opened with O_DIRECT.
  bool is_direct() const { return is_direct_; }

  // Returns the error in errno if `status`, the result of system call `operation`, is negative.
  Result<void> check_status(int64_t status, std::string_view operation) const;

  // As File::count_links().
  uint64_t count_links() const;

  // Returns uninitialized memory with the alignment that a read of this file needs.
  Bytes allocate_read_buffer(size_t size) const;
  // Returns fewer than `size` bytes only at the end of the file.
  Result<Bytes> read_range(uint64_t offset, size_t size) const;
  // As above, into `buffer`, which has the alignment of allocate_read_buffer().
  Result<Bytes> fill_buffer(uint64_t offset, const Bytes& buffer) const;
  // Does not block. Returns false before Linux 6.5.
  bool has_uncached_pages(uint64_t offset, uint64_t size) const;
  // Does not block. Returns nothing unless the whole range is in the page cache.
  std::optional<Bytes> read_cached_range(uint64_t offset, size_t size) const;
  // `flags` are those of pwritev2(2).
  Result<void> write_parts(uint64_t offset, std::span<const Bytes> parts, int flags) const;
  Result<void> write_range(uint64_t offset, std::string_view data, int flags) const {
    return write_parts(offset, std::array{Bytes(nullptr, data)}, flags);
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
  bool is_direct_;
};

}  // namespace reckon
