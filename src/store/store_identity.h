#pragma once

#include "runtime/file_system.h"
#include "runtime/scheduler.h"
#include "store/store_options.h"

namespace reckon {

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
// Durably replaces both copies of the identity. Blocks.
Result<void> save_identity(FileSystem& file_system, const StoreIdentity& identity);

}  // namespace reckon
