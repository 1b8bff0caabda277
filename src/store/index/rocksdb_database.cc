#include "store/index/rocksdb_database.h"

#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <latch>
#include <optional>
#include <set>
#include <thread>

#include "common/result.h"
#include "common/units.h"
#include "disk/disk_descriptor.h"
#include "store/index/damage_marker.h"
#include "store/index/manifest_guard.h"
#include "store/index/rocksdb_block_checksums.h"
#include "store/index/rocksdb_checkpoint_file.h"
#include "store/index/rocksdb_disk_files.h"
#include "store/index/rocksdb_merge_verifier.h"

namespace reckon {
namespace {

constexpr size_t kBlockCacheBytes = 192 * kMiB;
constexpr double kFilterBitsPerKey = 12;
constexpr char kIngestedFileName[] = "checkpoint.tmp";

// Replaces RocksDB's log file, whose writer fails an assertion after ENOSPC.
class WarningLogger final : public rocksdb::Logger {
 public:
  WarningLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    // An ingestion opens its file once before the manifest has the id.
    if (std::string_view(format).find("opened without unique ID") != std::string_view::npos) return;
    std::array<char, 1024> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    spdlog::warn("RocksDB index: {:?}", resolve_stable_paths(message.data()));
  }

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::Options make_database_options(const RocksDbOptions& index_options) {
  rocksdb::BlockBasedTableOptions table;
  table.block_size = index_options.block_bytes;
  table.block_cache = rocksdb::NewLRUCache(kBlockCacheBytes);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kFilterBitsPerKey));
  table.checksum = rocksdb::kXXH3;
  table.data_block_index_type = rocksdb::BlockBasedTableOptions::kDataBlockBinaryAndHash;

  rocksdb::Options options;
  options.env = index_options.environment;
  options.target_file_size_base = index_options.table_file_bytes;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.compaction_options_universal.size_ratio = 20;
  options.compaction_options_universal.min_merge_width = 3;
  options.level0_file_num_compaction_trigger = 6;
  // One thread for compactions and one for flushes; none for opening files or for statistics.
  options.max_background_jobs = 1;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  // A background purge fails an assertion unless the handle was opened for writing successfully.
  options.avoid_unnecessary_blocking_io = false;
  // Memtables are unused.
  options.write_buffer_size = kMiB;
  options.allow_fallocate = false;
  // Reads the output of a merge back, and compares it with the rows that were written.
  options.paranoid_file_checks = true;
  // Each edit writes a new manifest, because an append could tear the sector of an earlier edit.
  options.max_manifest_file_size = 1;
  BlockChecksumFiles::configure_options(options);
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.info_log = std::make_shared<WarningLogger>();
  return options;
}

// Returns the errno with which the disk or the file system reported damage. A status has only its
// text. Other errors, such as EACCES or EMFILE, say nothing about the files, and neither does a
// failed write or sync, because RocksDB commits no file that it has not synced.
std::optional<int> find_damage_errno(const rocksdb::Status& status) {
  constexpr std::array kReadOperations{
      "While pread", "While reading file sequentially", "While open a file for random read",
      "While opening a file for sequentially reading", "while stat a file for size"};
  const std::string text = status.ToString();
  const auto is_named = [&](const char* name) { return text.find(name) != std::string::npos; };
  if (std::ranges::none_of(kReadOperations, is_named)) return std::nullopt;
  for (const int number : {EIO, EBADMSG, EUCLEAN}) {
    if (text.ends_with(std::generic_category().message(number))) return number;
  }
  return std::nullopt;
}

Result<void> convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  // As in make_file_error(). RocksDB has a code only for ENOSPC.
  const bool is_shortage = std::ranges::any_of(std::array{EDQUOT, EMFILE, ENFILE}, [&](int number) {
    return status.ToString().ends_with(std::generic_category().message(number));
  });
  return make_error(status.IsNoSpace() || is_shortage ? ErrorCode::NoSpace : ErrorCode::IoError,
                    "RocksDB index: {}", resolve_stable_paths(status.ToString()));
}

// A writable open starts threads for merges, flushes and timers. If that fails, RocksDB throws an
// exception after which it cannot be used again.
Result<void> check_thread_limit() {
  std::latch all_started(1);
  std::array<std::jthread, 3> threads;
  Result<void> result;
  try {
    for (std::jthread& thread : threads) thread = std::jthread([&] { all_started.wait(); });
  } catch (const std::system_error& error) {
    result =
        make_error(ErrorCode::NoSpace, "RocksDB index: cannot start a thread: {}", error.what());
  }
  all_started.count_down();
  return result;
}

std::set<std::filesystem::path> list_table_files(rocksdb::DB& handle) {
  std::vector<rocksdb::LiveFileMetaData> files;
  handle.GetLiveFilesMetaData(&files);
  std::set<std::filesystem::path> names;
  for (const rocksdb::LiveFileMetaData& file : files) names.emplace(file.relative_filename);
  return names;
}

// After a failed read, releases 0.1 and 0.2 recorded an ingested file with an empty key range.
// Lookups miss its rows and cursors fail an assertion, so the index cannot be rebuilt either.
Result<void> check_key_ranges(rocksdb::DB& handle) {
  std::vector<rocksdb::LiveFileMetaData> files;
  handle.GetLiveFilesMetaData(&files);
  for (const rocksdb::LiveFileMetaData& file : files) {
    if (file.largestkey.empty()) {
      return make_error(ErrorCode::Corrupt, "index file {} was ingested without its key range",
                        file.relative_filename);
    }
  }
  return {};
}

}  // namespace

// Keeps the error after which a handle refuses writes, and prevents RocksDB from resuming that
// handle: in version 7.8, the next ingestion can then fail an assertion.
class RocksDbDatabase::ErrorListener final : public rocksdb::EventListener {
 public:
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/,
                         rocksdb::Status* status) override {
    const std::lock_guard lock(mutex_);
    if (status_.ok()) status_ = *status;
  }

  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*status*/,
                            bool* resumes_handle) override {
    *resumes_handle = false;
  }

  rocksdb::Status get_status() {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  std::mutex mutex_;
  rocksdb::Status status_;
};

RocksDbDatabase::RocksDbDatabase(FileSystem& file_system, std::filesystem::path directory,
                                 const RocksDbOptions& options)
    : file_system_(file_system),
      directory_(std::move(directory)),
      checkpoint_file_(std::make_shared<CheckpointFile>(options.environment != nullptr
                                                            ? options.environment->GetFileSystem()
                                                            : std::make_shared<RocksDbDiskFiles>(),
                                                        directory_ / kIngestedFileName)),
      block_checksum_files_(std::make_shared<BlockChecksumFiles>(checkpoint_file_)),
      manifest_guard_(std::make_shared<ManifestGuard>(block_checksum_files_)),
      environment_(rocksdb::NewCompositeEnv(manifest_guard_)),
      options_(options) {
  options_.environment = environment_.get();
}

// A handle that is being closed does not call MergeVerifier.
RocksDbDatabase::~RocksDbDatabase() { manifest_guard_->reject_edits(); }

std::shared_ptr<rocksdb::DB> RocksDbDatabase::get_handle() const {
  const std::lock_guard lock(mutex_);
  return handle_;
}

Result<void> RocksDbDatabase::set_handle(rocksdb::DB* handle) {
  std::shared_ptr<rocksdb::DB> other(handle);
  RECKON_RETURN_IF_ERROR(check_key_ranges(*handle));
  measure_size(*handle);
  {
    const std::lock_guard lock(mutex_);
    handle_.swap(other);
  }
  // This thread closes the previous handle, so that has finished on return.
  while (other.use_count() > 1) std::this_thread::sleep_for(1ms);
  return {};
}

Result<void> RocksDbDatabase::check_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  Error error = convert_status(status).error();
  const std::optional<int> damage_errno = find_damage_errno(status);
  if (damage_errno) error.message += fmt::format(" (errno {})", *damage_errno);
  if (damage_errno || status.IsCorruption() || status.IsPathNotFound()) {
    error.code = ErrorCode::Corrupt;
    create_damage_marker(file_system_, error);
  }
  return tl::unexpected(std::move(error));
}

Result<void> RocksDbDatabase::open_if_present() {
  // RocksDB's own test takes EACCES for an absent file.
  std::error_code error;
  const bool is_present = exists(directory_ / "CURRENT", error);
  if (error) {
    return make_error(ErrorCode::IoError, "cannot open {}: {}", directory_.native(),
                      error.message());
  }
  if (!is_present) return {};
  if (Result<void> opened = open_writable(OpenMode::Existing);
      !has_error_code(opened, ErrorCode::NoSpace)) {
    return opened;
  }
  RECKON_RETURN_IF_ERROR(open_read_only());
  remove_unused_files();
  return {};
}

Result<void> RocksDbDatabase::open_read_only() {
  rocksdb::DB* handle = nullptr;
  RECKON_RETURN_IF_ERROR(check_status(
      rocksdb::DB::OpenForReadOnly(make_database_options(options_), directory_, &handle)));
  return set_handle(handle);
}

Result<void> RocksDbDatabase::open_writable(OpenMode mode) {
  RECKON_RETURN_IF_ERROR(check_thread_limit());
  // RocksDB would create it too, but only after it has logged an error.
  RECKON_RETURN_IF_ERROR(check_status(rocksdb::Env::Default()->CreateDirIfMissing(directory_)));
  RECKON_RETURN_IF_ERROR(manifest_guard_->open_directory(directory_));
  // The files contain object keys, and earlier releases created them with mode 0644.
  std::error_code ignored_error;
  permissions(directory_, std::filesystem::perms::owner_all, ignored_error);
  const auto error_listener = std::make_shared<ErrorListener>();
  rocksdb::Options options = make_database_options(options_);
  options.create_if_missing = mode == OpenMode::CreateIfAbsent;
  options.listeners = {error_listener, std::make_shared<MergeVerifier>(manifest_guard_)};
  manifest_guard_->resume_removals();
  rocksdb::DB* handle = nullptr;
  RECKON_RETURN_IF_ERROR(check_status(rocksdb::DB::Open(options, directory_, &handle)));
  RECKON_RETURN_IF_ERROR(set_handle(handle));
  error_listener_ = error_listener;
  return file_system_.sync_directory();
}

// If a merge or a manifest write has failed, replaces the handle with a read-only one.
Result<void> RocksDbDatabase::close_failed_handle() {
  if (!error_listener_) return {};
  Result<void> status = check_status(error_listener_->get_status());
  if (!has_error_code(status, ErrorCode::NoSpace)) return status;
  rocksdb::CancelAllBackgroundWork(handle_.get(), /*wait=*/true);
  RECKON_RETURN_IF_ERROR(open_read_only());
  error_listener_.reset();
  remove_unused_files();
  return {};
}

// A writable open removes the output of an interrupted merge too, but only after it has written.
void RocksDbDatabase::remove_unused_files() {
  // Until then, a power loss can restore an earlier manifest, which lists other files.
  std::unique_ptr<rocksdb::Directory> directory;
  if (!environment_->NewDirectory(directory_, &directory).ok() || !directory->Fsync().ok()) return;
  const std::set<std::filesystem::path> used_names = list_table_files(*handle_);
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, ignored_error)) {
    const std::filesystem::path name = entry.path().filename();
    if (name == kIngestedFileName || (name.extension() == ".sst" && !used_names.contains(name))) {
      remove(entry.path(), ignored_error);
    }
  }
}

Result<void> RocksDbDatabase::ingest_rows(IndexCursor& rows) {
  // Fails if the data directory was removed or replaced.
  RECKON_RETURN_IF_ERROR(file_system_.list_files());
  RECKON_RETURN_IF_ERROR(close_failed_handle());
  if (!error_listener_) {
    RECKON_RETURN_IF_ERROR(open_writable(handle_ ? OpenMode::Existing : OpenMode::CreateIfAbsent));
  }
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  rocksdb::Status written = checkpoint_file_->write_rows(handle_->GetOptions(), rows);
  // The database is unchanged and the second attempt writes a new file, so the node need not stop.
  if (!written.ok() && !written.IsNoSpace()) {
    spdlog::warn("RocksDB index: {}; writing the checkpoint again",
                 resolve_stable_paths(written.ToString()));
    written = checkpoint_file_->write_rows(handle_->GetOptions(), rows);
  }
  Result<void> ingested = convert_status(written).and_then([&] {
    return check_status(handle_->IngestExternalFile({checkpoint_file_->get_path()}, options));
  });
  // A partial file would keep the disk full until the next attempt.
  checkpoint_file_->remove_file().PermitUncheckedError();
  measure_size(*handle_);
  RECKON_RETURN_IF_ERROR(ingested);
  return check_status(checkpoint_file_->verify_ingested_rows(*handle_));
}

Result<std::string> RocksDbDatabase::read_value(std::string_view key) {
  const std::shared_ptr<rocksdb::DB> handle = get_handle();
  std::string value;
  if (!handle) return value;
  const rocksdb::Status status = handle->Get({}, key, &value);
  if (!status.IsNotFound()) RECKON_RETURN_IF_ERROR(check_status(status));
  return value;
}

Result<void> RocksDbDatabase::merge_files() {
  const std::shared_ptr<rocksdb::DB> handle = get_handle();
  const rocksdb::Status status = handle->CompactRange({}, nullptr, nullptr);
  // The handle is read-only or is being closed.
  if (status.IsNotSupported() || status.IsShutdownInProgress()) return {};
  measure_size(*handle);
  return check_status(status);
}

Result<void> RocksDbDatabase::verify_files() {
  const std::shared_ptr<rocksdb::DB> handle = get_handle();
  if (!handle) return {};
  for (const std::filesystem::path& name : list_table_files(*handle)) {
    std::unique_ptr<rocksdb::FSRandomAccessFile> file;
    // A concurrent merge removes files.
    if (checkpoint_file_->NewRandomAccessFile(directory_ / name, {}, &file, nullptr).ok()) {
      file->InvalidateCache(0, 0).PermitUncheckedError();
    }
  }
  const uint64_t initial_count = block_checksum_files_->get_unprotected_open_count();
  // This opens every table file again.
  RECKON_RETURN_IF_ERROR(check_status(handle->VerifyChecksum()));
  if (block_checksum_files_->get_unprotected_open_count() != initial_count) return merge_files();
  return {};
}

void RocksDbDatabase::measure_size(rocksdb::DB& handle) {
  rocksdb::ColumnFamilyMetaData metadata;
  handle.GetColumnFamilyMetaData(&metadata);
  disk_bytes_ = metadata.size;
  // The first ingested file and the output of a full merge are in the last level.
  unmerged_bytes_ = metadata.size - metadata.levels.back().size;
}

}  // namespace reckon
