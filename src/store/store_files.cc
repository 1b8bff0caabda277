#include "store/store_files.h"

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

}  // namespace reckon
