#pragma once

#include <array>

#include "runtime/file_system.h"
#include "runtime/scheduler.h"
#include "store/store_options.h"

namespace reckon {

// The log is unreadable without the checksum salt, so the identity has two copies.
inline constexpr std::array kIdentityFileNames = {"store-identity", "store-identity-copy"};
// Its name beside a retained log, which shares blocks with a running store and must not open as
// one.
inline constexpr const char* kRetainedIdentityFileName = "log-identity";

struct StoreIdentity {
  static constexpr size_t kVersion1FieldCount = 6;
  ClusterId cluster_id;
  NodeId node_id;
  StoreId store_id;
  IndexKind index_kind{};
  WallTime creation_time;
  // Seeds the checksums of log records. Unlike `store_id`, it never leaves the node.
  uint64_t checksum_salt = 0;
};

// Reads the identity and checks it against `options`, or creates one if there is no store. Blocks.
Result<StoreIdentity> load_identity(Scheduler& scheduler, FileSystem& file_system,
                                    const StoreOptions& options);
// Reads the identity of a store or of a retained log, and changes nothing. Blocks.
Result<StoreIdentity> read_any_identity(FileSystem& file_system);
// Gives the identity the current format version, which load_identity() omits on a full disk. An
// earlier release would take this release's log records for a torn write and truncate them, so this
// must succeed before any other file gets that version. Blocks.
Result<void> upgrade_identity(FileSystem& file_system, const StoreIdentity& identity);
// Durably replaces both copies of the identity. Blocks.
Result<void> save_identity(FileSystem& file_system, const StoreIdentity& identity);

}  // namespace reckon
