#include "runtime/file_salvage.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "common/event_counter.h"
#include "common/result.h"

namespace reckon {
namespace {

// Not zero, so that an unreadable sector of an object full of zeros still fails its checksum.
constexpr char kFillerByte = '\xDB';
constexpr const char* kProbeFileName = "disk-probe";

// Succeeds if the disk completes a durable write, or is merely full.
Result<void> probe_disk(FileSystem& file_system) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const Result<void> written = replace_file(file_system, kProbeFileName, "probe");
  if (has_error_code(written, ErrorCode::NoSpace)) return {};
  RECKON_RETURN_IF_ERROR(written);
  return file_system.remove_file(kProbeFileName);
}

Result<Bytes> read_by_sector(File& file, uint64_t offset, size_t size) {
  const Result<uint64_t> file_size = file.get_size();
  RECKON_RETURN_IF_ERROR(file_size);
  const uint64_t end_offset = std::min(offset + size, *file_size);
  std::string contents;
  size_t failed_count = 0;
  std::string first_failure;
  while (offset < end_offset) {
    const size_t part_size = std::min(round_up_to_sector(offset + 1), end_offset) - offset;
    if (const Result<Bytes> part = file.read(offset, part_size)) {
      contents += part->view();
    } else {
      RECKON_COUNT_EVENT("disk_unreadable_sector_found");
      contents.append(part_size, kFillerByte);
      if (failed_count++ == 0) {
        first_failure = fmt::format("{} at offset {}", part.error().message, offset);
      }
    }
    offset += part_size;
  }
  if (failed_count > 0) {
    spdlog::error("{}; treating sector_count={} as corrupt", first_failure, failed_count);
  }
  return Bytes::from_string(std::move(contents));
}

}  // namespace

Result<Bytes> salvage_range(FileSystem& file_system, File& file, uint64_t offset, size_t size) {
  Result<Bytes> contents = file.read(offset, size);
  if (contents) return contents;
  // If the outage has ended by the time of the probe, the second read succeeds.
  if (const Result<void> probed = probe_disk(file_system); !probed) {
    return make_error(ErrorCode::IoError, "{}, and the disk accepts no writes: {}",
                      contents.error().message, probed.error().message);
  }
  return read_by_sector(file, offset, size);
}

Result<Bytes> salvage_file(FileSystem& file_system, const std::string& name) {
  const auto file = file_system.open_file(name, OpenMode::Existing);
  RECKON_RETURN_IF_ERROR(file);
  RECKON_RETURN_IF_ERROR((*file)->sync());
  RECKON_RETURN_IF_ERROR((*file)->evict_cached_pages());
  const auto size = (*file)->get_size();
  RECKON_RETURN_IF_ERROR(size);
  return salvage_range(file_system, **file, 0, *size);
}

}  // namespace reckon
