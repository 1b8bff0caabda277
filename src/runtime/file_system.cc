#include "runtime/file_system.h"

#include "common/result.h"

namespace reckon {
namespace {

Result<void> write_file(FileSystem& file_system, const std::string& name,
                        std::string_view contents) {
  const auto file = file_system.open_file(name, OpenMode::CreateIfAbsent);
  RECKON_RETURN_IF_ERROR(file);
  RECKON_RETURN_IF_ERROR((*file)->resize(0));
  RECKON_RETURN_IF_ERROR((*file)->write(0, contents));
  return (*file)->sync();
}

}  // namespace

void File::write_uncached_async(uint64_t offset, std::vector<Bytes> parts,
                                Callback<Result<void>> on_done) {
  if (parts.size() == 1) return write_durably_async(offset, parts[0], std::move(on_done));
  std::string contents;
  for (const Bytes& part : parts) contents += part.view();
  write_durably_async(offset, Bytes::from_string(std::move(contents)), std::move(on_done));
}

Result<void> replace_file(FileSystem& file_system, const std::string& name,
                          std::string_view contents) {
  const std::string temporary_name = name + ".tmp";
  const Result<void> renamed = write_file(file_system, temporary_name, contents).and_then([&] {
    return file_system.rename_file(temporary_name, name);
  });
  // A partial file would keep the disk full.
  if (has_error_code(renamed, ErrorCode::NoSpace)) {
    std::ignore = file_system.remove_file(temporary_name);
  }
  RECKON_RETURN_IF_ERROR(renamed);
  Result<void> synced = file_system.sync_directory();
  // NoSpace would tell the caller that the old file is still in place.
  if (!synced) synced.error().code = ErrorCode::IoError;
  return synced;
}

}  // namespace reckon
