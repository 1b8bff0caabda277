#pragma once

#include "common/result.h"
#include "map/feature_level.h"
#include "runtime/numbered_files.h"
#include "runtime/task.h"

namespace reckon {

// Durably replaces file `name` with a checksum, the format version and `contents`. Blocks.
Result<void> write_checksummed_file(FileSystem& file_system, const std::string& name,
                                    std::string_view contents);
// Bypasses the page cache. Returns Corrupt if a sector is unreadable or the checksum does not
// match, and InvalidArgument for a later version. Blocks.
Result<Bytes> read_checksummed_file(FileSystem& file_system, const std::string& name);

// An empty file "feature-level-N" means that the store may use level N. An earlier release, which
// would drop the fields of that level or take its records for damage, refuses the directory. Both
// functions block.
Result<FeatureLevel> read_feature_level(FileSystem& file_system);
Result<void> record_feature_level(FileSystem& file_system, FeatureLevel level);

// Returns whether the directory has at least `level`. Reads its level in the background, unless
// `known_level`, the last result, suffices.
Task<bool> has_feature_level(Scheduler& scheduler, FileSystem& file_system,
                             FeatureLevel& known_level, FeatureLevel level);

}  // namespace reckon
