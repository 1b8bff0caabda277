#pragma once

// An empty file which records that a read found the index damaged, until the index is rebuilt.
// These functions block.

#include "runtime/file_system.h"

namespace reckon {

// Logs `cause`. A failure loses nothing, because a later read finds the damage again.
void create_damage_marker(FileSystem& file_system, const Error& cause);
bool has_damage_marker(FileSystem& file_system);
Result<void> remove_damage_marker(FileSystem& file_system);

}  // namespace reckon
