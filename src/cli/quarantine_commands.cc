#include "cli/quarantine_commands.h"

#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/admin_connection.h"
#include "cli/output.h"
#include "client/object_requests.h"
#include "client/upload.h"
#include "disk/posix_file_system.h"
#include "reckon/client.h"
#include "store/log_extractor.h"
#include "store/open_store.h"
#include "store/quarantine_files.h"
#include "store/store_identity.h"

namespace reckon {
namespace {

namespace fs = std::filesystem;

struct QuarantineRestoreArguments {
  std::string directory;
  std::optional<std::string> name;
  bool prints_json = false;
};

struct ExtractArguments {
  ConnectionArguments connection;
  std::vector<std::string> directories;
  std::string source_pool;
  std::string destination_pool;
  bool prints_json = false;
};

// Also locks the directory, so it fails while a node runs there.
Result<std::shared_ptr<DiskDescriptor>> lock_existing_directory(const fs::path& path) {
  if (std::error_code error; !is_directory(path, error)) {
    return make_error(ErrorCode::NotFound, "{} is not a directory", path.string());
  }
  return lock_directory(path);
}

Result<std::unique_ptr<FileSystem>> open_existing_directory(EventLoop& loop, const fs::path& path) {
  const auto directory = lock_existing_directory(path);
  RECKON_RETURN_IF_ERROR(directory);
  return open_posix_file_system(loop, *directory, {DiskBackend::Threads});
}

Result<std::string> select_store(const QuarantineRestoreArguments& arguments) {
  const auto names = list_quarantined_stores(arguments.directory);
  RECKON_RETURN_IF_ERROR(names);
  if (names->empty()) {
    return make_error(ErrorCode::NotFound, "{} has no quarantined store", arguments.directory);
  }
  if (!arguments.name && names->size() == 1) return names->front();
  if (std::ranges::count(*names, arguments.name) > 0) return *arguments.name;
  return make_error(ErrorCode::InvalidArgument, "NAME must be one of these, oldest first: {}",
                    fmt::join(*names, ", "));
}

// `current` is the directory of the store that `path` would replace.
Result<void> check_store_opens(const fs::path& path, FileSystem& current) {
  EventLoop loop;
  const auto file_system = open_existing_directory(loop, path);
  RECKON_RETURN_IF_ERROR(file_system);
  const Result<StoreIdentity> identity = read_any_identity(**file_system);
  RECKON_RETURN_IF_ERROR(identity);
  if (const Result<StoreIdentity> own = read_any_identity(current);
      own && (own->cluster_id != identity->cluster_id || own->node_id != identity->node_id)) {
    return make_error(ErrorCode::InvalidArgument,
                      "the store in {} belongs to node {} of cluster {:016x}, and not to this node",
                      path.string(), identity->node_id, identity->cluster_id);
  }
  const auto store = open_store(
      loop, **file_system, {identity->cluster_id, identity->node_id, identity->index_kind, path});
  if (store) return {};
  return make_error(store.error().code,
                    "the store in {} does not open: {}; see `reckon node extract --help`",
                    path.string(), store.error().message);
}

// Opening a store creates files, which its daemon must be able to open.
Result<void> check_quarantine_owner(const fs::path& directory) {
  struct stat status{};
  if (::stat((directory / kQuarantineDirectoryName).c_str(), &status) != 0 ||
      status.st_uid == ::geteuid()) {
    return {};
  }
  return make_error(ErrorCode::InvalidArgument,
                    "the quarantine of {} belongs to user id {}; run this command as that user",
                    directory.string(), status.st_uid);
}

Result<void> exchange_stores(QuarantineRestoreArguments arguments,
                             const std::shared_ptr<DiskDescriptor>& directory) {
  arguments.directory = directory->get_stable_path();
  EventLoop loop;
  const auto current = open_posix_file_system(loop, directory, {DiskBackend::Threads});
  RECKON_RETURN_IF_ERROR(current);
  const bool is_interrupted = has_interrupted_restore(arguments.directory);
  RECKON_RETURN_IF_ERROR(finish_store_moves(arguments.directory));
  Result<std::string> name;
  if (!is_interrupted) {
    name = select_store(arguments);
    RECKON_RETURN_IF_ERROR(name);
    RECKON_RETURN_IF_ERROR(check_store_opens(
        fs::path(arguments.directory) / kQuarantineDirectoryName / *name, **current));
    RECKON_RETURN_IF_ERROR(restore_store(arguments.directory, *name));
  }
  if (arguments.prints_json) {
    print_json({{"store", is_interrupted ? Json() : Json(*name)}});
    return {};
  }
  fmt::print(
      "restored {}, and quarantined the one that replaced it; start the node, and wait for "
      "recovery before restoring another\n",
      is_interrupted ? "the store of the interrupted command" : "store " + *name);
  return {};
}

Result<void> run_restore(const QuarantineRestoreArguments& arguments) {
  RECKON_RETURN_IF_ERROR(check_quarantine_owner(arguments.directory));
  const auto directory = lock_existing_directory(arguments.directory);
  RECKON_RETURN_IF_ERROR(directory);
  const Result<void> exchanged = exchange_stores(arguments, *directory);
  if (!exchanged) return tl::unexpected(resolve_stable_paths(exchanged.error()));
  return {};
}

Result<void> write_chunks(LogExtractor& extractor, const UploadKeys& keys, const Extent& extent,
                          ObjectWriter& writer) {
  for (uint64_t index = 0; index * extent.chunk_size < extent.size_bytes; ++index) {
    const Result<StoredObject> chunk = extractor.read_object(keys.make_chunk_key(extent.id, index));
    RECKON_RETURN_IF_ERROR(chunk);
    RECKON_RETURN_IF_ERROR(writer.write(chunk->data));
  }
  return {};
}

Result<Version> copy_parts(LogExtractor& extractor, const UploadKeys& keys,
                           const Manifest& manifest, Client& client, const MultipartUpload& upload,
                           const PutOptions& options) {
  std::vector<SelectedPart> parts;
  for (const Extent& extent : manifest.extents) {
    const uint32_t number = parts.size() + 1;
    const auto writer = client.open_part_writer(upload, number, {.timeout = options.timeout});
    RECKON_RETURN_IF_ERROR(write_chunks(extractor, keys, extent, *writer));
    RECKON_RETURN_IF_ERROR(writer->finish());
    parts.push_back({number});
  }
  return client.complete_upload(upload, std::move(parts), options);
}

Result<Version> copy_object(LogExtractor& extractor, const std::string& key, Client& client,
                            const ExtractArguments& arguments) {
  const Result<StoredObject> object = extractor.read_object(key);
  RECKON_RETURN_IF_ERROR(object);
  const Result<Metadata> metadata = decode_metadata(object->metadata);
  RECKON_RETURN_IF_ERROR(metadata);
  const std::string& pool = arguments.destination_pool;
  const std::string name = key.substr(1);
  const PutOptions options{.metadata = *metadata,
                           .tag = object->info.tag,
                           .if_absent = true,
                           .timeout = arguments.connection.timeout,
                           .expires_in = object->info.get_lifetime()};
  if (object->info.kind != ObjectKind::Manifest)
    return client.put(pool, name, object->data, options);

  const Result<Manifest> manifest = decode_manifest(object->data, object->info.size_bytes);
  RECKON_RETURN_IF_ERROR(manifest);
  const UploadKeys keys{get_key_hash(key), manifest->upload_id};
  if (manifest->extents.size() == 1) {
    const auto writer = client.open_writer(pool, name, options);
    RECKON_RETURN_IF_ERROR(write_chunks(extractor, keys, manifest->extents.front(), *writer));
    return writer->finish();
  }
  const auto upload = client.create_upload(pool, name, {.timeout = options.timeout});
  RECKON_RETURN_IF_ERROR(upload);
  Result<Version> version = copy_parts(extractor, keys, *manifest, client, *upload, options);
  if (!version) std::ignore = client.abort_upload(*upload, {.timeout = options.timeout});
  return version;
}

Result<void> copy_objects(LogExtractor& extractor, const ExtractArguments& arguments,
                          size_t gap_count) {
  const auto client = Client::open(arguments.connection.config_path);
  RECKON_RETURN_IF_ERROR(client);
  uint64_t copied_count = 0;
  uint64_t existing_count = 0;
  uint64_t corrupt_count = 0;
  uint64_t ambiguous_count = 0;
  for (const std::string& key : extractor.list_keys()) {
    if (get_key_space(key) != KeySpace::Object) continue;
    if (extractor.is_ambiguous(key)) {
      ++ambiguous_count;
      fmt::print(stderr, "{:?}: the logs end with different writes of this key\n", key.substr(1));
    }
    const Result<Version> version = copy_object(extractor, key, **client, arguments);
    if (version) {
      ++copied_count;
    } else if (has_error_code(version, ErrorCode::ConditionFailed)) {
      ++existing_count;
    } else if (has_error_code(version, ErrorCode::Corrupt) ||
               has_error_code(version, ErrorCode::InvalidArgument)) {
      ++corrupt_count;
      fmt::print(stderr, "{:?}: {}\n", key.substr(1), version.error().message);
    } else {
      return make_error(version.error().code, "{:?}: {}", key.substr(1), version.error().message);
    }
  }
  if (arguments.prints_json) {
    print_json({{"copied_count", copied_count},
                {"existing_count", existing_count},
                {"corrupt_count", corrupt_count},
                {"ambiguous_count", ambiguous_count},
                {"log_gap_count", gap_count}});
  } else {
    fmt::print("copied {} objects and skipped {} that exist; some may have been deleted earlier\n",
               copied_count, existing_count);
  }
  if (corrupt_count > 0) {
    return make_error(ErrorCode::Corrupt, "{} objects have no intact copy", corrupt_count);
  }
  if (ambiguous_count > 0) {
    return make_error(ErrorCode::Corrupt,
                      "{} objects may have a write that a failover discarded; check them, or omit "
                      "the directory of the node that failed first",
                      ambiguous_count);
  }
  if (gap_count == 0) return {};
  return make_error(ErrorCode::Corrupt,
                    "the logs have {} parts that are unreadable or may be missing; an object is "
                    "missing or outdated if no other log has its last write",
                    gap_count);
}

Result<void> run_extract(const ExtractArguments& arguments) {
  if (arguments.source_pool == arguments.destination_pool) {
    return make_error(ErrorCode::InvalidArgument,
                      "--into must differ from --pool, because the logs may hold deleted objects");
  }
  const Result<MapPointer> map =
      AdminConnection::open(arguments.connection).and_then([](const auto& admin) {
        return admin->read_map();
      });
  RECKON_RETURN_IF_ERROR(map);
  for (const std::string& name : {arguments.source_pool, arguments.destination_pool}) {
    if ((*map)->find_pool(name) == nullptr) {
      return make_error(ErrorCode::PoolNotFound, "pool {:?} does not exist", name);
    }
  }
  EventLoop loop;
  std::vector<std::unique_ptr<FileSystem>> file_systems;
  LogExtractor extractor((*map)->find_pool(arguments.source_pool)->id);
  size_t gap_count = 0;
  for (const std::string& directory : arguments.directories) {
    auto file_system = open_existing_directory(loop, directory);
    RECKON_RETURN_IF_ERROR(file_system);
    if (const Result<StoreIdentity> identity = read_any_identity(**file_system);
        identity && identity->cluster_id != (*map)->get_cluster_id()) {
      return make_error(ErrorCode::InvalidArgument,
                        "{} belongs to cluster {:016x}, and not to {:016x}", directory,
                        identity->cluster_id, (*map)->get_cluster_id());
    }
    const auto gaps = extractor.add_log(*file_systems.emplace_back(std::move(*file_system)));
    if (!gaps) return make_error(gaps.error().code, "{}: {}", directory, gaps.error().message);
    for (const LogPosition& gap : *gaps) {
      fmt::print(stderr,
                 "{}: records are unreadable or may be missing from offset {} of segment {}\n",
                 directory, gap.offset, gap.segment);
    }
    gap_count += gaps->size();
  }
  return copy_objects(extractor, arguments, gap_count);
}

}  // namespace

void add_quarantine_commands(Command node) {
  const Command restore = node.add_subcommand(
      "restore", "Exchange a stopped node's store with a quarantined one that still opens",
      "reckon node restore --dir /srv/disk0");
  QuarantineRestoreArguments& restore_arguments = restore.set_action(run_restore);
  restore.add_option("--dir", restore_arguments.directory, "The node's data directory")
      .set_value_name("DIR")
      .set_required();
  restore.add_option("NAME", restore_arguments.name,
                     "A subdirectory of DIR/quarantine, if it has several");
  restore.add_json_flag(restore_arguments.prints_json);

  const Command extract = node.add_subcommand(
      "extract", "Copy a pool's objects from quarantined logs to another pool",
      "reckon node extract /srv/disk0/quarantine/* --pool videos --into recovered");
  ExtractArguments& arguments = extract.set_action(run_extract);
  extract.add_option("DIR", arguments.directories, "Directories with segments and an identity")
      .set_required();
  extract.add_option("--pool", arguments.source_pool, "The pool that had the objects")
      .set_value_name("POOL")
      .set_required();
  extract.add_option("--into", arguments.destination_pool, "The pool that gets them")
      .set_value_name("POOL")
      .set_required();
  extract.add_connection_options(arguments.connection);
  extract.add_json_flag(arguments.prints_json);
}

}  // namespace reckon
