#pragma once

#include "common/result.h"
#include "runtime/numbered_files.h"

namespace reckon {

// Durably replaces file `name` with a checksum, the format version and `contents`. Blocks.
Result<void> write_checksummed_file(FileSystem& file_system, const std::string& name,
                                    std::string_view contents);
// Bypasses the page cache. Returns Corrupt if a sector is unreadable or the checksum does not
// match, and InvalidArgument for a later version. Blocks.
Result<Bytes> read_checksummed_file(FileSystem& file_system, const std::string& name);

}  // namespace reckon
