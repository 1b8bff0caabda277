#include "store/store_identity.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "store/log/segment_table.h"
#include "store/store_files.h"

namespace reckon {
namespace {

std::string_view get_index_name(IndexKind kind) {
  return kind == IndexKind::RocksDb ? "rocksdb" : "memory";
}

Result<StoreIdentity> create_identity(Scheduler& scheduler, FileSystem& file_system,
                                      const StoreOptions& options) {
  const auto segments = list_file_numbers(file_system, kSegmentFilePrefix);
  RECKON_RETURN_IF_ERROR(segments);
  if (!segments->empty()) {
    return make_error(ErrorCode::Corrupt, "file {} is missing", kIdentityFileNames[0]);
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

// Returns the contents of the intact copies. Fails with NotFound only if no copy exists.
Result<std::vector<Bytes>> read_intact_copies(FileSystem& file_system) {
  std::vector<Bytes> copies;
  Error error{ErrorCode::NotFound};
  for (const char* name : kIdentityFileNames) {
    const Result<Bytes> contents = read_checksummed_file(file_system, name);
    if (contents) {
      copies.push_back(*contents);
    } else if (has_error_code(contents, ErrorCode::Corrupt)) {
      RECKON_COUNT_EVENT("store_identity_copy_corrupt");
      error = contents.error();
      spdlog::warn("{}", error.message);
    } else if (!has_error_code(contents, ErrorCode::NotFound)) {
      return forward_error(contents);
    }
  }
  if (copies.empty()) return tl::unexpected(error);
  return copies;
}

bool is_outdated(const Bytes& contents) {
  return get_stored_version(contents.view()) < kStoredValueVersion;
}

}  // namespace

Result<StoreIdentity> load_identity(Scheduler& scheduler, FileSystem& file_system,
                                    const StoreOptions& options) {
  const auto copies = read_intact_copies(file_system);
  if (has_error_code(copies, ErrorCode::NotFound)) {
    return create_identity(scheduler, file_system, options);
  }
  RECKON_RETURN_IF_ERROR(copies);
  // A killed process may have left directory changes that are visible but not durable.
  RECKON_RETURN_IF_ERROR(file_system.sync_directory());
  auto identity = decode_identity(copies->front(), options);
  RECKON_RETURN_IF_ERROR(identity);
  if (is_outdated(copies->front()) || copies->size() < kIdentityFileNames.size()) {
    // On a full disk, upgrade_identity() and the next scrub do the rest.
    const Result<void> saved = save_identity(file_system, *identity);
    if (!has_error_code(saved, ErrorCode::NoSpace)) RECKON_RETURN_IF_ERROR(saved);
  }
  return identity;
}

Result<StoreIdentity> read_any_identity(FileSystem& file_system) {
  Result<Bytes> contents = read_checksummed_file(file_system, kRetainedIdentityFileName);
  if (has_error_code(contents, ErrorCode::NotFound)) {
    contents = read_intact_copies(file_system).map([](const auto& copies) { return copies[0]; });
  }
  if (has_error_code(contents, ErrorCode::NotFound)) {
    return make_error(ErrorCode::NotFound, "file {} is missing", kIdentityFileNames[0]);
  }
  RECKON_RETURN_IF_ERROR(contents);
  return decode_stored<StoreIdentity>(*contents);
}

Result<void> upgrade_identity(FileSystem& file_system, const StoreIdentity& identity) {
  // Release 0.1 reads only the first copy.
  const Result<Bytes> contents = read_checksummed_file(file_system, kIdentityFileNames[0]);
  if (has_error_code(contents, ErrorCode::IoError)) return forward_error(contents);
  if (!contents || !is_outdated(*contents)) return {};
  return write_checksummed_file(file_system, kIdentityFileNames[0], encode_stored(identity).view());
}

Result<void> save_identity(FileSystem& file_system, const StoreIdentity& identity) {
  for (const char* name : kIdentityFileNames) {
    RECKON_RETURN_IF_ERROR(
        write_checksummed_file(file_system, name, encode_stored(identity).view()));
  }
  return {};
}

}  // namespace reckon
