#pragma once

#include <memory>
#include <string>
#include <vector>

#include "reckon/bytes.h"
#include "reckon/error.h"
#include "runtime/callback.h"

namespace reckon {

// An open file. A power loss may revert or destroy each whole sector that was written or partly
// truncated since the last completed sync. After a failed sync, the page cache may hold data that
// no later sync will write. Blocking methods are for start-up and Scheduler::run_in_background();
// they are thread-safe. Asynchronous methods keep the file open until they complete, in any order.
class File {
 public:
  virtual ~File() = default;

  // Blocking. A read returns fewer than `size` bytes only at the end of the file.
  virtual Result<uint64_t> get_size() = 0;
  virtual Result<Bytes> read(uint64_t offset, size_t size) = 0;
  virtual Result<void> write(uint64_t offset, std::string_view data) = 0;
  // Truncates the file, or extends it with allocated space that reads as zeros.
  virtual Result<void> resize(uint64_t size) = 0;
  virtual Result<void> sync() = 0;
  // Drops the clean pages from the page cache, so that reads return what the disk holds.
  virtual Result<void> evict_cached_pages() = 0;
  // Returns the number of hard links, or 0 if the name of the file no longer refers to it.
  virtual uint64_t count_links() { return 1; }

  // If the data is cached, `on_done` may run before the call returns.
  virtual void read_async(uint64_t offset, size_t size, Callback<Result<Bytes>> on_done) = 0;
  // As above. If another thread has read the data, it first passes that to `inspect`, while the
  // data is in its CPU cache and in a buffer of a BufferPool that no other thread uses.
  virtual void read_and_inspect_async(uint64_t offset, size_t size,
                                      Callback<const Bytes&> /*inspect*/,
                                      Callback<Result<Bytes>> on_done) {
    read_async(offset, size, std::move(on_done));
  }
  // As read_async(), but may bypass the page cache.
  virtual void read_uncached_async(uint64_t offset, size_t size,
                                   Callback<Result<Bytes>> on_done) = 0;
  // Calls `on_done`, never before the call returns, once `data` is durable.
  virtual void write_durably_async(uint64_t offset, Bytes data, Callback<Result<void>> on_done) = 0;
  // As above for the concatenation of `parts`, but may bypass the page cache if `offset` and the
  // address and size of each part are multiples of kSectorSize.
  virtual void write_uncached_async(uint64_t offset, std::vector<Bytes> parts,
                                    Callback<Result<void>> on_done);

  // The largest supported physical sector, and the alignment of uncached I/O.
  static constexpr size_t kSectorSize = 4096;
};

constexpr uint64_t round_down_to_sector(uint64_t offset) {
  return offset - offset % File::kSectorSize;
}

constexpr uint64_t round_up_to_sector(uint64_t offset) {
  return round_down_to_sector(offset + File::kSectorSize - 1);
}

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
};

enum class OpenMode : uint8_t { Existing, CreateIfAbsent };

// The data directory of one process, which holds an exclusive lock on it. All methods block and are
// thread-safe. Errors are NotFound, NoSpace or IoError.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::shared_ptr<File>> open_file(const std::string& name, OpenMode mode) = 0;
  // Returns the names of the regular files, sorted.
  virtual Result<std::vector<std::string>> list_files() = 0;
  // Atomically replaces `new_name`.
  virtual Result<void> rename_file(const std::string& old_name, const std::string& new_name) = 0;
  virtual Result<void> remove_file(const std::string& name) = 0;
  // Makes earlier creations, renames and removals durable.
  virtual Result<void> sync_directory() = 0;
  virtual Result<DiskSpace> get_space() = 0;
};

// Durably replaces the contents of file `name`. A crash leaves the old or the new contents, and
// NoSpace leaves the old file. Blocks.
Result<void> replace_file(FileSystem& file_system, const std::string& name,
                          std::string_view contents);

}  // namespace reckon
