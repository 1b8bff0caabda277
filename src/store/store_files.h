#pragma once

#include "common/result.h"
#include "runtime/file_system.h"

namespace reckon {

// Durably replaces file `name` with a checksum, the format version and `contents`. Blocks.
Result<void> write_checksummed_file(FileSystem& file_system, const std::string& name,
                                    std::string_view contents);
// Bypasses the page cache. Returns Corrupt if a sector is unreadable or the checksum does not
// match, and InvalidArgument for a later version. Blocks.
Result<Bytes> read_checksummed_file(FileSystem& file_system, const std::string& name);

// Returns `prefix` followed by `number`, such that names sort by number.
std::string make_numbered_name(std::string_view prefix, uint64_t number);
// Returns the ascending numbers of the files that make_numbered_name() names. Blocks.
Result<std::vector<uint64_t>> list_file_numbers(FileSystem& file_system, std::string_view prefix);

}  // namespace reckon
