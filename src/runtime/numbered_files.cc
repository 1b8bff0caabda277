#include "runtime/numbered_files.h"

#include <absl/strings/numbers.h>

#include "common/result.h"

namespace reckon {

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
