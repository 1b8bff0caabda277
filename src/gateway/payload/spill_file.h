#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/file_descriptor.h"
#include "common/result.h"
#include "gateway/fair_budget.h"
#include "net/thread_pool.h"
#include "reckon/bytes.h"

namespace reckon::gateway {

// One unnamed temporary file that holds the unsent content of stalled downloads. Thread-safe, and
// every callback runs on one of its threads. See journal/slow-downloads.md.
class SpillFile {
 public:
  static constexpr uint64_t kMaxContentSize = kMiB;
  // The unit of reads and checksums.
  static constexpr uint64_t kBlockSize = kMaxUncountedMemorySize;

  // Frees its space when the last pointer is destroyed, which must be before the file is.
  struct Content;
  using ContentPointer = std::shared_ptr<const Content>;

  // The limit is also at most half of the space that is free in `directory` now.
  static Result<std::unique_ptr<SpillFile>> create(const std::string& directory,
                                                   uint64_t limit_bytes);
  ~SpillFile() { wait_until_idle(); }

  // `data` has at most kMaxContentSize bytes. The result is null if `account` has used up its
  // share, or if the write fails.
  void write_content(const Account& account, Bytes data, Callback<ContentPointer> on_done);
  // Returns the block at `offset`, which is a multiple of kBlockSize below the content's size.
  void read_block(ContentPointer content, uint64_t offset, Callback<Result<Bytes>> on_done);

  uint64_t get_used_size() const { return space_.get_used_amount(); }
  void wait_until_idle() { threads_.wait_until_idle(); }

 private:
  static constexpr size_t kThreadCount = 8;

  SpillFile(FileDescriptor file, uint64_t limit_bytes)
      : file_(std::move(file)), space_("gateway.spill_limit", limit_bytes) {}

  // A slot has kMaxContentSize bytes, of which the unused ones are a hole. Returns its offset.
  uint64_t allocate_slot();
  void free_slot(uint64_t offset);
  ContentPointer store_content(const Account& account, std::string_view data);
  Result<Bytes> load_block(const Content& content, uint64_t offset) const;

  const FileDescriptor file_;
  FairBudget space_;
  std::mutex mutex_;
  std::vector<uint64_t> free_offsets_;
  uint64_t end_offset_ = 0;
  net::ThreadPool threads_{kThreadCount};
};

}  // namespace reckon::gateway
