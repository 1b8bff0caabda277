#pragma once

// The subdirectory "quarantine" of a store's directory. It keeps the files that a repair would
// otherwise discard. The store must be closed or opening. All functions block.

#include <filesystem>
#include <vector>

#include "reckon/error.h"

namespace reckon {

inline constexpr std::string_view kQuarantineDirectoryName = "quarantine";

// Moves the store in `directory` to a new subdirectory of the quarantine, and returns its name.
Result<std::string> quarantine_store(const std::filesystem::path& directory);

// Returns the names of the quarantined stores, oldest first.
Result<std::vector<std::string>> list_quarantined_stores(const std::filesystem::path& directory);

// Moves the quarantined store `name` back. The present store takes its place in the quarantine.
Result<void> restore_store(const std::filesystem::path& directory, const std::string& name);

// Returns whether finish_store_moves() would complete a restore_store().
bool has_interrupted_restore(const std::filesystem::path& directory);

// Completes a quarantine_store() or restore_store() that a crash or an error has interrupted.
Result<void> finish_store_moves(const std::filesystem::path& directory);

// Adds hard links of the store's segments and identity to the quarantine, so that their objects
// outlast compaction. Has no effect if `directory` is empty.
Result<void> retain_log(const std::filesystem::path& directory, uint64_t store_id);

// Returns whether a store uses `name` for its identity, index or log.
bool is_store_file_name(const std::string& name);

// These two cover the quarantined stores and logs, and no file of another program.
Result<std::vector<std::filesystem::path>> list_quarantine_entries(
    const std::filesystem::path& directory);
Result<void> remove_quarantine_entries(const std::filesystem::path& directory);

}  // namespace reckon
