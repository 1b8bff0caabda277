#include "store/store_identity.h"

#include "common/stored_value.h"
#include "store/log/segment_table.h"
#include "store/store_files.h"

namespace reckon {
namespace {

constexpr char kIdentityFileName[] = "store-identity";

std::string_view get_index_name(IndexKind kind) {
  return kind == IndexKind::RocksDb ? "rocksdb" : "memory";
}

Result<StoreIdentity> create_identity(Scheduler& scheduler, FileSystem& file_system,
                                      const StoreOptions& options) {
  const auto segments = list_file_numbers(file_system, kSegmentFilePrefix);
  RECKON_RETURN_IF_ERROR(segments);
  if (!segments->empty()) {
    return make_error(ErrorCode::Corrupt, "file {} is missing", kIdentityFileName);
  }
  const StoreIdentity identity{.cluster_id = options.cluster_id,
                               .node_id = options.node_id,
                               .store_id = {std::max<uint64_t>(scheduler.generate_random(), 1)},
                               .index_kind = options.index_kind,
                               .creation_time = scheduler.get_wall_time(),
                               .checksum_salt = scheduler.generate_random()};
  RECKON_RETURN_IF_ERROR(save_identity(file_system, identity));
  return identity;
}

Result<StoreIdentity> decode_identity(const Bytes& contents, const StoreOptions& options) {
  auto identity = decode_stored<StoreIdentity>(contents);
  RECKON_RETURN_IF_ERROR(identity);
  if (identity->cluster_id != options.cluster_id || identity->node_id != options.node_id) {
    return make_error(ErrorCode::InvalidArgument,
                      "the data directory belongs to node {} of cluster {:016x}, but the "
                      "configuration names node {} of cluster {:016x}",
                      identity->node_id, identity->cluster_id, options.node_id, options.cluster_id);
  }
  if (identity->index_kind != options.index_kind) {
    return make_error(ErrorCode::InvalidArgument,
                      R"(the store was created with index "{}", but the configuration names "{}")",
                      get_index_name(identity->index_kind), get_index_name(options.index_kind));
  }
  return identity;
}

}  // namespace

Result<StoreIdentity> load_identity(Scheduler& scheduler, FileSystem& file_system,
                                    const StoreOptions& options) {
  const auto contents = read_checksummed_file(file_system, kIdentityFileName);
  if (has_error_code(contents, ErrorCode::NotFound)) {
    return create_identity(scheduler, file_system, options);
  }
  RECKON_RETURN_IF_ERROR(contents);
  // A killed process may have left directory changes that are visible but not durable.
  RECKON_RETURN_IF_ERROR(file_system.sync_directory());
  auto identity = decode_identity(*contents, options);
  RECKON_RETURN_IF_ERROR(identity);
  // An earlier release would take this release's log records for a torn write and truncate them, so
  // the identity gets the new version, which that release refuses, before any other file does.
  if (get_stored_version(contents->view()) < kStoredValueVersion) {
    RECKON_RETURN_IF_ERROR(save_identity(file_system, *identity));
  }
  return identity;
}

Result<void> save_identity(FileSystem& file_system, const StoreIdentity& identity) {
  return write_checksummed_file(file_system, kIdentityFileName, encode_stored(identity).view());
}

}  // namespace reckon
