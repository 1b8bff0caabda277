#include "store/log/repair_file.h"

#include "common/stored_value.h"
#include "store/store_files.h"
#include "store/store_identity.h"

namespace reckon {
namespace {

// LogRepair::next_segment follows.
constexpr std::string_view kRepairFilePrefix = "store-repair-";

// Returns the end of the last sector of `file` that is unreadable or not zero, at least `min_size`.
uint64_t find_used_size(File& file, uint64_t size, uint64_t min_size) {
  while (size > min_size) {
    const uint64_t offset = size - std::min<uint64_t>(size - min_size, kMiB);
    const Result<Bytes> contents = file.read(offset, size - offset);
    if (!contents) break;
    if (const size_t last = contents->view().find_last_not_of('\0'); last != std::string::npos) {
      return std::min(size, round_up_to_sector(offset + last + 1));
    }
    size = offset;
  }
  return size;
}

// Removes only zeros, and so no evidence of damage.
Result<void> free_unused_log_end(const SegmentTable& segments, LogPosition end) {
  for (const auto& [number, segment] : segments.get_log_segments()) {
    if (number < end.segment || !segment.file) continue;
    const uint64_t min_size = number == end.segment ? round_up_to_sector(end.offset) : 0;
    const uint64_t size = find_used_size(*segment.file, segment.size_bytes, min_size);
    if (size == segment.size_bytes) continue;
    RECKON_RETURN_IF_ERROR(segment.file->resize(size));
    RECKON_RETURN_IF_ERROR(segment.file->sync());
  }
  return {};
}

}  // namespace

Result<void> write_repair_files(FileSystem& file_system, const SegmentTable& segments,
                                LogPosition end, absl::FunctionRef<Result<void>()> write_files) {
  Result<void> written = write_files();
  if (has_error_code(written, ErrorCode::NoSpace)) {
    written = free_unused_log_end(segments, end).and_then(write_files);
  }
  // A start or a scrub writes the second copy again once there is room.
  if (has_error_code(written, ErrorCode::NoSpace) &&
      read_checksummed_file(file_system, kIdentityFileNames[0]) &&
      file_system.remove_file(kIdentityFileNames[1])) {
    written = file_system.sync_directory().and_then(write_files);
  }
  return written;
}

Result<void> save_log_repair(FileSystem& file_system, const LogRepair& repair) {
  return write_checksummed_file(file_system,
                                make_numbered_name(kRepairFilePrefix, repair.next_segment),
                                encode_stored(repair).view());
}

Result<std::map<LogPosition, LogRepair>> load_log_repairs(FileSystem& file_system,
                                                          LogPosition checkpoint_position) {
  const auto numbers = list_file_numbers(file_system, kRepairFilePrefix);
  RECKON_RETURN_IF_ERROR(numbers);
  std::map<LogPosition, LogRepair> repairs;
  for (const SegmentNumber number : *numbers) {
    const std::string name = make_numbered_name(kRepairFilePrefix, number);
    if (number <= checkpoint_position.segment) {
      RECKON_RETURN_IF_ERROR(file_system.remove_file(name));
      continue;
    }
    const Result<Bytes> contents = read_checksummed_file(file_system, name);
    RECKON_RETURN_IF_ERROR(contents);
    const Result<LogRepair> repair = decode_stored<LogRepair>(*contents);
    RECKON_RETURN_IF_ERROR(repair);
    repairs[repair->position] = *repair;
  }
  return repairs;
}

}  // namespace reckon
