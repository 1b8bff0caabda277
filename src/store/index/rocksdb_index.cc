#include "store/index/rocksdb_index.h"

#include <absl/container/flat_hash_set.h>

#include "common/result.h"
#include "common/units.h"
#include "runtime/background.h"
#include "store/index/change_buffer.h"
#include "store/index/index_key.h"
#include "store/index/merging_cursor.h"
#include "store/index/rocksdb_cursor.h"
#include "store/index/rocksdb_database.h"
#include "store/index/row_cache.h"

namespace reckon {
namespace {

constexpr size_t kRowCacheBytes = 192 * kMiB;
// One step of a scan, and about 16 blocks.
constexpr size_t kPrefetchedRowCount = 1024;

rocksdb::Status load_into_block_cache(rocksdb::DB& database, std::string_view prefix,
                                      std::string_view key) {
  rocksdb::Status status;
  RocksDbCursor cursor(database, prefix, CursorMode::Blocking,
                       [&](const rocksdb::Status& error) { status = error; });
  cursor.seek_key(key);
  for (size_t count = 0; count < kPrefetchedRowCount && cursor.has_row(); ++count) {
    cursor.advance_key();
  }
  return status;
}

using KeySet = absl::flat_hash_set<std::string>;

// Also fills the block cache. An error recurs in find_value(), which reports it.
KeySet find_absent_keys(rocksdb::DB* database, std::vector<std::string> keys) {
  KeySet absent_keys(keys.size());
  std::string value;
  for (std::string& key : keys) {
    if (database == nullptr || database->Get({}, key, &value).IsNotFound()) {
      absent_keys.insert(std::move(key));
    }
  }
  return absent_keys;
}

// Changes collect in a buffer of this class instead of a RocksDB memtable. The loop therefore never
// meets a write stall, and the database never holds a change whose log record is not durable.
class RocksDbIndex final : public Index {
 public:
  RocksDbIndex(Scheduler& scheduler, std::shared_ptr<RocksDbDatabase> database)
      : scheduler_(scheduler), database_(std::move(database)) {
    finish_checkpoint();
  }

  std::string_view find_value(std::string_view key) override {
    return load_value(key, rocksdb::kReadAllTier).value_or("");
  }

  bool is_value_cached(std::string_view key) override {
    return load_value(key, rocksdb::kBlockCacheTier).has_value();
  }

  void prefetch_value(std::string_view key, Callback<> on_ready) override {
    if (is_value_cached(key)) return on_ready();
    // Fills the block cache. An error recurs in find_value(), which reports it.
    scheduler_.run_in_background(
        [owner = database_, handle = handle_, key = std::string(key)] {
          std::string value;
          handle->Get({}, key, &value).PermitUncheckedError();
        },
        guard_.bind(std::move(on_ready)));
  }

  void prefetch_batch(std::vector<std::string> keys, Callback<> on_ready) override {
    compute_in_background(
        scheduler_,
        [owner = database_, handle = handle_, keys = std::move(keys)]() mutable {
          return find_absent_keys(handle, std::move(keys));
        },
        guard_.bind([this, checkpoint_count = checkpoint_count_,
                     on_ready = std::move(on_ready)](KeySet absent_keys) mutable {
          if (checkpoint_count == checkpoint_count_) absent_batch_keys_ = std::move(absent_keys);
          on_ready();
          absent_batch_keys_.clear();
        }));
  }

  std::unique_ptr<IndexCursor> open_cursor(std::string prefix, CursorMode mode) override {
    std::vector<std::unique_ptr<IndexCursor>> sources;
    changes_->sort_last_run();
    sources.push_back(changes_->open_cursor(prefix));
    if (checkpoint_changes_) sources.push_back(checkpoint_changes_->open_cursor(prefix));
    if (handle_ != nullptr) {
      sources.push_back(std::make_unique<RocksDbCursor>(
          *handle_, prefix, mode, [this](const rocksdb::Status& status) { check_status(status); }));
    }
    return std::make_unique<MergingCursor>(std::move(sources));
  }

  void prefetch_rows(std::string prefix, std::string key, Callback<> on_ready) override {
    compute_in_background(
        scheduler_,
        [owner = database_, handle = handle_, prefix = std::move(prefix), key = std::move(key)] {
          return load_into_block_cache(*handle, prefix, key);
        },
        guard_.bind([this, on_ready = std::move(on_ready)](const rocksdb::Status& status) mutable {
          check_status(status);
          if (status.ok()) on_ready();
        }));
  }

  Result<void> get_status() const override { return status_; }

  void put_value(std::string_view key, std::string_view value) override {
    changes_->add_change(key, value);
    if (!supports_lookup(key)) return;
    const HashedKey hashed_key = HashedKey::from_text(key);
    if (is_absent_batch_key(key) && !cache_.find_value(hashed_key)) return;
    cache_.put_value(hashed_key, value);
  }

  uint64_t get_change_count() const override { return changes_->get_change_count(); }

  BlockingWork begin_checkpoint() override {
    changes_->sort_last_run();
    checkpoint_changes_ = std::exchange(changes_, std::make_shared<ChangeBuffer>());
    return [database = database_, changes = checkpoint_changes_] {
      return database->ingest_rows(*changes->open_cursor(""));
    };
  }

  void finish_checkpoint() override {
    handle_ = database_->get_handle();
    disk_bytes_ = database_->get_disk_bytes();
    checkpoint_changes_.reset();
    ++checkpoint_count_;
  }

  BlockingWork begin_scrub() override {
    return [owner = database_, handle = handle_] {
      return handle == nullptr ? Result<void>() : convert_status(handle->VerifyChecksum());
    };
  }

  uint64_t get_disk_bytes() const override { return disk_bytes_; }

 private:
  bool is_absent_batch_key(std::string_view key) const {
    return !absent_batch_keys_.empty() &&
           absent_batch_keys_.contains(absl::string_view(key.data(), key.size()));
  }

  // Returns nothing if `tier` does not have the answer or the read fails.
  std::optional<std::string_view> load_value(std::string_view key_text, rocksdb::ReadTier tier) {
    const HashedKey key = HashedKey::from_text(key_text);
    if (const auto cached = cache_.find_value(key)) return cached;
    auto changed = changes_->find_value(key);
    if (!changed && checkpoint_changes_) changed = checkpoint_changes_->find_value(key);
    if (!changed && is_absent_batch_key(key_text)) return "";
    if (changed || handle_ == nullptr) return cache_.put_value(key, changed.value_or(""));

    rocksdb::ReadOptions options;
    options.read_tier = tier;
    rocksdb::PinnableSlice value;
    const auto status = handle_->Get(options, handle_->DefaultColumnFamily(), key_text, &value);
    if (status.IsNotFound()) return cache_.put_value(key, {});
    // For a block that is not cached, RocksDB 7 returns either Incomplete or OK with no value.
    if (status.ok() && !value.empty()) return cache_.put_value(key, value.ToStringView());
    if (!status.IsIncomplete()) check_status(status);
    return std::nullopt;
  }

  void check_status(const rocksdb::Status& status) {
    if (status.ok() || !status_) return;
    status_ = convert_status(status);
    scheduler_.stop_with_error(status_.error());
  }

  Scheduler& scheduler_;
  std::shared_ptr<RocksDbDatabase> database_;
  // Copied from `database_` while no checkpoint is being written.
  rocksdb::DB* handle_ = nullptr;
  uint64_t disk_bytes_ = 0;
  std::shared_ptr<ChangeBuffer> changes_ = std::make_shared<ChangeBuffer>();
  std::shared_ptr<const ChangeBuffer> checkpoint_changes_;
  RowCache cache_{kRowCacheBytes};
  uint64_t checkpoint_count_ = 0;
  // During the callback of prefetch_batch(), its keys that the database lacks. They do not enter
  // `cache_`, where they would cost time and displace the rows that clients read.
  KeySet absent_batch_keys_;
  Result<void> status_;
  LifetimeGuard guard_;
};

}  // namespace

Result<std::unique_ptr<Index>> open_rocksdb_index(Scheduler& scheduler, FileSystem& file_system,
                                                  const std::filesystem::path& directory) {
  auto database = std::make_shared<RocksDbDatabase>(file_system, directory);
  RECKON_RETURN_IF_ERROR(database->open_if_present());
  return std::make_unique<RocksDbIndex>(scheduler, std::move(database));
}

}  // namespace reckon
