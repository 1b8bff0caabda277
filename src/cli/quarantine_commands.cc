#include "cli/quarantine_commands.h"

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
};

struct ExtractArguments {
  ConnectionArguments connection;
  std::vector<std::string> directories;
  std::string source_pool;
  std::string destination_pool;
};

// Also locks the directory, so it fails while a node runs there.
Result<std::unique_ptr<FileSystem>> open_existing_directory(EventLoop& loop, const fs::path& path) {
  if (std::error_code error; !is_directory(path, error)) {
    return make_error(ErrorCode::NotFound, "{} is not a directory", path.string());
  }
  return open_posix_file_system(loop, path, {DiskBackend::Threads});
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

Result<void> check_store_opens(const fs::path& path) {
  EventLoop loop;
  const auto file_system = open_existing_directory(loop, path);
  RECKON_RETURN_IF_ERROR(file_system);
  const Result<StoreIdentity> identity = read_any_identity(**file_system);
  RECKON_RETURN_IF_ERROR(identity);
  const auto store = open_store(
      loop, **file_system, {identity->cluster_id, identity->node_id, identity->index_kind, path});
  if (store) return {};
  return make_error(store.error().code,
                    "the store in {} does not open: {}; see `reckon node extract --help`",
                    path.string(), store.error().message);
}

Result<void> run_restore(const QuarantineRestoreArguments& arguments) {
  EventLoop loop;
  const auto lock = open_existing_directory(loop, arguments.directory);
  RECKON_RETURN_IF_ERROR(lock);
  RECKON_RETURN_IF_ERROR(finish_store_moves(arguments.directory));
  const Result<std::string> name = select_store(arguments);
  RECKON_RETURN_IF_ERROR(name);
  RECKON_RETURN_IF_ERROR(
      check_store_opens(fs::path(arguments.directory) / kQuarantineDirectoryName / *name));
  RECKON_RETURN_IF_ERROR(restore_store(arguments.directory, *name));
  fmt::print(
      "restored store {}, and quarantined the one that replaced it; start the node, and wait for "
      "recovery before restoring another\n",
      *name);
  return {};
}

Result<void> write_chunks(LogExtractor& extractor, const StoredObject& object,
                          ObjectWriter& writer) {
  const Result<Manifest> manifest = decode_manifest(object.data, object.info.size_bytes);
  RECKON_RETURN_IF_ERROR(manifest);
  const UploadKeys keys{get_key_hash(object.key), manifest->upload_id};
  for (const Extent& extent : manifest->extents) {
    for (uint64_t index = 0; index * extent.chunk_size < extent.size_bytes; ++index) {
      const Result<StoredObject> chunk =
          extractor.read_object(keys.make_chunk_key(extent.id, index));
      RECKON_RETURN_IF_ERROR(chunk);
      RECKON_RETURN_IF_ERROR(writer.write(chunk->data));
    }
  }
  return {};
}

Result<Version> copy_object(LogExtractor& extractor, const std::string& key, Client& client,
                            const ExtractArguments& arguments) {
  const Result<StoredObject> object = extractor.read_object(key);
  RECKON_RETURN_IF_ERROR(object);
  const Result<Metadata> metadata = decode_metadata(object->metadata);
  RECKON_RETURN_IF_ERROR(metadata);
  const std::unique_ptr<ObjectWriter> writer =
      client.open_writer(arguments.destination_pool, key.substr(1),
                         {.metadata = *metadata,
                          .tag = object->info.tag,
                          .if_absent = true,
                          .timeout = arguments.connection.timeout});
  RECKON_RETURN_IF_ERROR(object->info.kind == ObjectKind::Manifest
                             ? write_chunks(extractor, *object, *writer)
                             : writer->write(object->data));
  return writer->finish();
}

Result<void> copy_objects(LogExtractor& extractor, const ExtractArguments& arguments) {
  const auto client = Client::open(arguments.connection.config_path);
  RECKON_RETURN_IF_ERROR(client);
  uint64_t copied_count = 0;
  uint64_t existing_count = 0;
  uint64_t corrupt_count = 0;
  for (const std::string& key : extractor.list_keys()) {
    if (get_key_space(key) != KeySpace::Object) continue;
    const Result<Version> version = copy_object(extractor, key, **client, arguments);
    if (version) {
      ++copied_count;
    } else if (has_error_code(version, ErrorCode::ConditionFailed)) {
      ++existing_count;
    } else if (has_error_code(version, ErrorCode::Corrupt)) {
      ++corrupt_count;
      fmt::print(stderr, "{:?}: {}\n", key.substr(1), version.error().message);
    } else {
      return forward_error(version);
    }
  }
  fmt::print("copied {} objects and skipped {} that exist; some may have been deleted earlier\n",
             copied_count, existing_count);
  if (corrupt_count == 0) return {};
  return make_error(ErrorCode::Corrupt, "{} objects have no intact copy", corrupt_count);
}

Result<PoolId> find_source_pool(const ExtractArguments& arguments) {
  const auto admin = AdminConnection::open(arguments.connection);
  RECKON_RETURN_IF_ERROR(admin);
  const Result<MapPointer> map = (*admin)->read_map();
  RECKON_RETURN_IF_ERROR(map);
  for (const std::string& name : {arguments.source_pool, arguments.destination_pool}) {
    if ((*map)->find_pool(name) == nullptr) {
      return make_error(ErrorCode::PoolNotFound, "pool {:?} does not exist", name);
    }
  }
  return (*map)->find_pool(arguments.source_pool)->id;
}

Result<void> run_extract(const ExtractArguments& arguments) {
  if (arguments.source_pool == arguments.destination_pool) {
    return make_error(ErrorCode::InvalidArgument,
                      "--into must differ from --pool, because the logs may hold deleted objects");
  }
  const Result<PoolId> pool = find_source_pool(arguments);
  RECKON_RETURN_IF_ERROR(pool);
  EventLoop loop;
  std::vector<std::unique_ptr<FileSystem>> file_systems;
  LogExtractor extractor(*pool);
  for (const std::string& directory : arguments.directories) {
    auto file_system = open_existing_directory(loop, directory);
    RECKON_RETURN_IF_ERROR(file_system);
    const Result<void> added =
        extractor.add_log(*file_systems.emplace_back(std::move(*file_system)));
    if (!added) return make_error(added.error().code, "{}: {}", directory, added.error().message);
  }
  return copy_objects(extractor, arguments);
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
}

}  // namespace reckon
