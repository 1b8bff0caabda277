#include "store/open_store.h"

#include "store/local_store.h"
#include "store/memory_index.h"
#include "store/recovery.h"
#include "store/rocksdb_index.h"
#include "store/store_files.h"

namespace reckon {
namespace {

constexpr char kIdentityFileName[] = "store-identity";
// Covers the identity file, the log and the index. It is the first byte of the identity.
constexpr uint8_t kFormatVersion = 1;

struct StoreIdentity {
  uint8_t format_version = kFormatVersion;
  ClusterId cluster_id;
  NodeId node_id;
  StoreId store_id;
  IndexKind index_kind{};
  WallTime creation_time;
};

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
                               .creation_time = scheduler.get_wall_time()};
  RECKON_RETURN_IF_ERROR(
      write_checksummed_file(file_system, kIdentityFileName, encode(identity).view()));
  return identity;
}

Result<StoreIdentity> decode_identity(const Bytes& contents, const StoreOptions& options) {
  const uint8_t version = contents.empty() ? 0 : contents.view().front();
  if (version != kFormatVersion) {
    return make_error(ErrorCode::InvalidArgument,
                      "the store has format version {}, but this release reads only version {}",
                      version, kFormatVersion);
  }
  auto identity = decode<StoreIdentity>(contents);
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

Result<StoreIdentity> load_identity(Scheduler& scheduler, FileSystem& file_system,
                                    const StoreOptions& options) {
  const auto contents = read_checksummed_file(file_system, kIdentityFileName);
  if (has_error_code(contents, ErrorCode::NotFound)) {
    return create_identity(scheduler, file_system, options);
  }
  RECKON_RETURN_IF_ERROR(contents);
  // A killed process may have left directory changes that are visible but not durable.
  RECKON_RETURN_IF_ERROR(file_system.sync_directory());
  return decode_identity(*contents, options);
}

Result<std::unique_ptr<Store>> load_store(Scheduler& scheduler, FileSystem& file_system,
                                          const StoreOptions& options) {
  const auto identity = load_identity(scheduler, file_system, options);
  RECKON_RETURN_IF_ERROR(identity);
  auto index = options.index_kind == IndexKind::RocksDb
                   ? open_rocksdb_index(scheduler, file_system, options.directory / "index")
                   : open_memory_index(file_system);
  RECKON_RETURN_IF_ERROR(index);
  auto state = std::make_unique<StoreState>(scheduler, file_system, options, identity->store_id,
                                            std::move(*index));
  state->scrub.completion_time = identity->creation_time;
  const auto log_end = recover_state(*state);
  RECKON_RETURN_IF_ERROR(log_end);
  return create_local_store(scheduler, std::move(state), *log_end);
}

}  // namespace

Result<std::unique_ptr<Store>> open_store(Scheduler& scheduler, FileSystem& file_system,
                                          const StoreOptions& options) {
  auto store = load_store(scheduler, file_system, options);
  if (!has_error_code(store, ErrorCode::Corrupt)) return store;
  return make_error(ErrorCode::Corrupt,
                    "the store is damaged: {}; move the data directory away and restart the node, "
                    "which then copies its objects from the other holders",
                    store.error().message);
}

}  // namespace reckon
