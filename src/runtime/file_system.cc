#include "runtime/file_system.h"

#include "common/result.h"

namespace reckon {

Result<void> replace_file(FileSystem& file_system, const std::string& name,
                          std::string_view contents) {
  const std::string temporary_name = name + ".tmp";
  const auto file = file_system.open_file(temporary_name, OpenMode::CreateIfAbsent);
  RECKON_RETURN_IF_ERROR(file);
  RECKON_RETURN_IF_ERROR((*file)->resize(0));
  RECKON_RETURN_IF_ERROR((*file)->write(0, contents));
  RECKON_RETURN_IF_ERROR((*file)->sync());
  RECKON_RETURN_IF_ERROR(file_system.rename_file(temporary_name, name));
  return file_system.sync_directory();
}

}  // namespace reckon
