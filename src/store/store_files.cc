#include "store/store_files.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

namespace reckon {
namespace {

constexpr size_t kChecksumSize = 16;

std::string format_checksum(std::string_view contents) {
  return fmt::format("{:0{}x}", XXH3_64bits(contents.data(), contents.size()), kChecksumSize);
}

}  // namespace

Result<void> write_checksummed_file(FileSystem& file_system, const std::string& name,
                                    std::string_view contents) {
  return replace_file(file_system, name, format_checksum(contents).append(contents));
}

Result<Bytes> read_checksummed_file(FileSystem& file_system, const std::string& name) {
  const auto file = read_file(file_system, name);
  RECKON_RETURN_IF_ERROR(file);
  Bytes contents = file->slice(kChecksumSize);
  if (file->view().starts_with(format_checksum(contents.view()))) return contents;
  return make_error(ErrorCode::Corrupt, "file {} has an invalid checksum", name);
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
