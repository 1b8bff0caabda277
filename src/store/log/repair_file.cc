#include "store/log/repair_file.h"

#include "common/stored_value.h"
#include "store/store_files.h"

namespace reckon {
namespace {

// LogRepair::next_segment follows.
constexpr std::string_view kRepairFilePrefix = "store-repair-";

}  // namespace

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
