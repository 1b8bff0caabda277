#include "store/store_files.h"

#include <absl/strings/numbers.h>

#include "common/checksummed_record.h"
#include "runtime/file_salvage.h"

namespace reckon {
namespace {

// Covers the identity file, the log and the index.
constexpr uint32_t kStoreFormatVersion = 2;

}  // namespace

Result<void> write_checksummed_file(FileSystem& file_system, const std::string& name,
                                    std::string_view contents) {
  return replace_file(file_system, name,
                      make_checksummed_record(kStoreFormatVersion, contents).view());
}

Result<Bytes> read_checksummed_file(FileSystem& file_system, const std::string& name) {
  Result<Bytes> file = salvage_file(file_system, name);
  RECKON_RETURN_IF_ERROR(file);
  return take_checksummed_record(*file, kStoreFormatVersion, name);
}

std::string make_numbered_name(std::string_view prefix, uint64_t number) {
  return fmt::format("{}{:012}", prefix, number);
}

Result<std::vector<uint64_t>> list_file_numbers(FileSystem& file_system, std::string_view prefix) {
  const auto names = file_system.list_files();
  RECKON_RETURN_IF_ERROR(names);
  std::vector<uint64_t> numbers;
  for (const std::string& name : *names) {
    uint64_t number = 0;
    if (name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &number) &&
        name == make_numbered_name(prefix, number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

}  // namespace reckon
