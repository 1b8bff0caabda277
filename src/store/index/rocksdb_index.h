#pragma once

#include <filesystem>

#include "runtime/file_system.h"
#include "runtime/scheduler.h"
#include "store/index/index.h"
#include "store/store_options.h"

namespace reckon {

inline constexpr std::string_view kIndexDirectoryName = "index";

// Opens the RocksDB index in `directory`, a subdirectory of `file_system`. The database is created
// by the first checkpoint, so a small store pays nothing for it. Blocks.
Result<std::unique_ptr<Index>> open_rocksdb_index(Scheduler& scheduler, FileSystem& file_system,
                                                  const std::filesystem::path& directory,
                                                  const RocksDbOptions& options);

}  // namespace reckon
