#include "gateway/payload/spill_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <system_error>

#include "common/assertion.h"
#include "common/event_counter.h"
#include "gateway/s3/reflected_crc.h"

namespace reckon::gateway {

struct SpillFile::Content {
  Reservation reservation;
  uint64_t file_offset = 0;
  uint64_t size_bytes = 0;
  std::vector<uint32_t> block_checksums;
};

Result<std::unique_ptr<SpillFile>> SpillFile::create(const std::string& directory,
                                                     uint64_t limit_bytes) {
  FileDescriptor file(::open(directory.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  struct statvfs status{};
  if (!file.is_open() || ::fstatvfs(file.get(), &status) != 0) {
    return make_error(ErrorCode::IoError,
                      "cannot create a file in gateway.spill_directory={:?}: {}", directory,
                      std::generic_category().message(errno));
  }
  const uint64_t free_bytes = status.f_bavail * status.f_frsize;
  return std::unique_ptr<SpillFile>(
      new SpillFile(std::move(file), std::min(limit_bytes, free_bytes / 2)));
}

void SpillFile::write_content(const Account& account, Bytes data,
                              Callback<ContentPointer> on_done) {
  RECKON_ASSERT(data.size() <= kMaxContentSize);
  threads_.submit([this, account, data = std::move(data), on_done = std::move(on_done)]() mutable {
    on_done(store_content(account, data.view()));
  });
}

void SpillFile::read_block(ContentPointer content, uint64_t offset,
                           Callback<Result<Bytes>> on_done) {
  RECKON_ASSERT(offset % kBlockSize == 0 && offset < content->size_bytes);
  threads_.submit(
      [this, content = std::move(content), offset, on_done = std::move(on_done)]() mutable {
        on_done(load_block(*content, offset));
      });
}

uint64_t SpillFile::allocate_slot() {
  const std::lock_guard lock(mutex_);
  if (free_offsets_.empty()) return std::exchange(end_offset_, end_offset_ + kMaxContentSize);
  const uint64_t offset = free_offsets_.back();
  free_offsets_.pop_back();
  return offset;
}

void SpillFile::free_slot(uint64_t offset) {
  // After a failure the space stays allocated, until the slot's next content replaces it.
  ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
              kMaxContentSize);
  const std::lock_guard lock(mutex_);
  free_offsets_.push_back(offset);
}

SpillFile::ContentPointer SpillFile::store_content(const Account& account, std::string_view data) {
  Reservation reservation(space_, account);
  if (!reservation.grow_to(data.size())) {
    RECKON_COUNT_EVENT("gateway_spill_refused");
    return nullptr;
  }
  const std::shared_ptr<Content> content(
      new Content{std::move(reservation), allocate_slot(), data.size()}, [this](Content* unused) {
        threads_.submit(
            [this, owned = std::unique_ptr<Content>(unused)] { free_slot(owned->file_offset); });
      });
  for (uint64_t offset = 0; offset < data.size(); offset += kBlockSize) {
    content->block_checksums.push_back(Crc32c::extend_crc(0, data.substr(offset, kBlockSize)));
  }
  if (::pwrite(file_.get(), data.data(), data.size(), static_cast<off_t>(content->file_offset)) !=
      std::ssize(data)) {
    RECKON_COUNT_EVENT("gateway_spill_failed");
    return nullptr;
  }
  return content;
}

Result<Bytes> SpillFile::load_block(const Content& content, uint64_t offset) const {
  std::string block(std::min(kBlockSize, content.size_bytes - offset), 0);
  const auto file_offset = static_cast<off_t>(content.file_offset + offset);
  if (::pread(file_.get(), block.data(), block.size(), file_offset) != std::ssize(block) ||
      Crc32c::extend_crc(0, block) != content.block_checksums[offset / kBlockSize]) {
    RECKON_COUNT_EVENT("gateway_spill_failed");
    return make_error(ErrorCode::IoError,
                      "the file in gateway.spill_directory is unreadable or damaged at offset {}",
                      file_offset);
  }
  return Bytes::from_string(std::move(block));
}

}  // namespace reckon::gateway
