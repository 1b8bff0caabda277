#pragma once

#include "runtime/file_system.h"

namespace reckon {

// Returns `prefix` followed by `number`, such that names sort by number.
std::string make_numbered_name(std::string_view prefix, uint64_t number);
// Returns the ascending numbers of the files that make_numbered_name() names. Blocks.
Result<std::vector<uint64_t>> list_file_numbers(FileSystem& file_system, std::string_view prefix);

}  // namespace reckon
