#include "store/index/rocksdb_index.h"

#include <absl/container/flat_hash_map.h>

#include <future>
#include <span>

#include "common/event_counter.h"
#include "common/result.h"
#include "common/units.h"
#include "runtime/background.h"
#include "store/index/change_buffer.h"
#include "store/index/damage_marker.h"
#include "store/index/index_key.h"
#include "store/index/merging_cursor.h"
#include "store/index/rocksdb_cursor.h"
#include "store/index/rocksdb_database.h"
#include "store/index/row_cache.h"

namespace reckon {
namespace {

constexpr size_t kRowCacheBytes = 48 * kMiB;
// One step of a scan, and about 16 blocks.
constexpr size_t kPrefetchedRowCount = 1024;
// The lookups of one loop iteration share background jobs of this size, because a job costs the
// loop more than a lookup. See journal/store-index.md.
constexpr size_t kMaxJobLookupCount = 16;
// Of start_jobs(). The disk's queue depth limits it, not the CPU.
constexpr size_t kMaxLoadThreadCount = 32;
constexpr size_t kMinLookupCountPerThread = 128;
constexpr size_t kMinPrefixCountPerThread = 8;
// In a smaller index, threads would save load_prefixes() too little time.
constexpr uint64_t kMinParallelScanBytes = 32 * kMiB;

// Passes consecutive parts of `keys` to `run_job`, each on its own thread. Starts no job if one
// part of `min_job_size` would hold all keys.
template <typename Job>
auto start_jobs(std::span<const std::string> keys, size_t min_job_size, Job run_job) {
  const size_t job_size = std::max(keys.size() / kMaxLoadThreadCount + 1, min_job_size);
  std::vector<std::future<decltype(run_job(keys))>> jobs;
  if (keys.size() <= job_size) return jobs;
  for (size_t offset = 0; offset < keys.size(); offset += job_size) {
    // If no thread can start, get() runs the job.
    jobs.push_back(std::async(std::launch::async | std::launch::deferred, run_job,
                              keys.subspan(offset, std::min(job_size, keys.size() - offset))));
  }
  return jobs;
}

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

// An absent key has an empty value.
using ValuesByKey = absl::flat_hash_map<std::string, std::string>;

Result<ValuesByKey> read_values(RocksDbDatabase& database, std::vector<std::string> keys) {
  ValuesByKey values(keys.size());
  for (std::string& key : keys) {
    Result<std::string> value = database.read_value(key);
    RECKON_RETURN_IF_ERROR(value);
    values.emplace(std::move(key), std::move(*value));
  }
  return values;
}

// Changes collect in a buffer of this class instead of a RocksDB memtable. The loop therefore never
// meets a write stall, and the database never holds a change whose log record is not durable.
class RocksDbIndex final : public Index {
 public:
  RocksDbIndex(Scheduler& scheduler, FileSystem& file_system,
               std::shared_ptr<RocksDbDatabase> database)
      : scheduler_(scheduler), file_system_(file_system), database_(std::move(database)) {}

  std::string_view find_value(std::string_view key) override {
    if (const auto value = load_value(key, rocksdb::kBlockCacheTier)) return *value;
    RECKON_COUNT_EVENT("store_index_lookup_blocked");
    return load_value(key, rocksdb::kReadAllTier).value_or("");
  }

  bool is_value_cached(std::string_view key) override {
    // While lookups miss the block cache, a search of it on the loop costs more than joining a job.
    if (unfinished_lookup_count_ > 0) return is_value_buffered(key);
    return load_value(key, rocksdb::kBlockCacheTier).has_value();
  }

  bool is_value_buffered(std::string_view key) override {
    return find_buffered_value(HashedKey::from_text(key)).has_value();
  }

  void cache_value(std::string_view key, std::string_view value) override {
    cache_.put_value(HashedKey::from_text(key), value);
  }

  void load_values(std::vector<std::string> keys) override {
    std::erase_if(keys, [&](const std::string& key) { return is_value_buffered(key); });
    std::ranges::sort(keys);
    if (!database_->get_handle()) return;
    const auto read_part = [this](std::span<const std::string> part) {
      return read_values(*database_, {part.begin(), part.end()});
    };
    for (auto& job : start_jobs(keys, kMinLookupCountPerThread, read_part)) {
      const Result<ValuesByKey> values = job.get();
      if (!values) return stop_with_error(values.error());
      for (const auto& [key, value] : *values) cache_value(key, value);
    }
  }

  void load_prefixes(std::vector<std::string> prefixes) override {
    if (database_->get_size().disk_bytes < kMinParallelScanBytes) return;
    const auto load_part = [handle = database_->get_handle()](std::span<const std::string> part) {
      for (const std::string& prefix : part) {
        rocksdb::Status status = load_into_block_cache(*handle, prefix, prefix);
        if (!status.ok()) return status;
      }
      return rocksdb::Status::OK();
    };
    for (auto& job : start_jobs(prefixes, kMinPrefixCountPerThread, load_part)) {
      check_status(job.get());
    }
  }

  void prefetch_value(std::string_view key, Callback<> on_ready) override {
    if (is_value_cached(key)) return on_ready();
    ++unfinished_lookup_count_;
    if (queued_lookups_.empty()) scheduler_.defer(guard_.bind([this] { start_queued_lookups(); }));
    queued_lookups_.push_back({std::string(key), std::move(on_ready)});
    if (queued_lookups_.size() == kMaxJobLookupCount) start_queued_lookups();
  }

  void prefetch_batch(std::vector<std::string> keys, Callback<> on_ready) override {
    compute_in_background(
        scheduler_,
        [database = database_, keys = std::move(keys)]() mutable {
          return read_values(*database, std::move(keys));
        },
        guard_.bind([this, checkpoint_count = checkpoint_count_,
                     on_ready = std::move(on_ready)](Result<ValuesByKey> values) mutable {
          if (!values) return stop_with_error(values.error());
          if (checkpoint_count != checkpoint_count_) {
            return repeat_prefetch(*values, std::move(on_ready));
          }
          batch_values_ = std::move(*values);
          on_ready();
          batch_values_.clear();
        }));
  }

  std::unique_ptr<IndexCursor> open_cursor(std::string prefix, CursorMode mode) override {
    std::vector<std::unique_ptr<IndexCursor>> sources;
    changes_->sort_last_run();
    sources.push_back(changes_->open_cursor(prefix));
    if (checkpoint_changes_) sources.push_back(checkpoint_changes_->open_cursor(prefix));
    if (const std::shared_ptr<rocksdb::DB> handle = database_->get_handle()) {
      // The callback keeps `handle` open for as long as the cursor exists.
      sources.push_back(std::make_unique<RocksDbCursor>(
          *handle, prefix, mode,
          [this, handle](const rocksdb::Status& status) { check_status(status); }));
    }
    return std::make_unique<MergingCursor>(std::move(sources));
  }

  void prefetch_rows(std::string prefix, std::string key, Callback<> on_ready) override {
    compute_in_background(
        scheduler_,
        [database = database_, prefix = std::move(prefix), key = std::move(key)] {
          return load_into_block_cache(*database->get_handle(), prefix, key);
        },
        guard_.bind([this, on_ready = std::move(on_ready)](const rocksdb::Status& status) mutable {
          check_status(status);
          if (status.ok()) on_ready();
        }));
  }

  Result<void> get_status() const override { return status_; }

  Result<void> finish_start_up() override {
    has_started_ = true;
    return status_;
  }

  void report_damage(std::string description) override {
    // A failed read is not always damage, but makes the rows look inconsistent.
    if (!status_) return;
    const Error error{ErrorCode::Corrupt, std::move(description)};
    create_damage_marker(file_system_, error);
    stop_with_error(error);
  }

  void put_value(std::string_view key, std::string_view value) override {
    changes_->add_change(key, value);
    if (!supports_lookup(key)) return;
    const HashedKey hashed_key = HashedKey::from_text(key);
    if (find_batch_value(key) && !cache_.find_value(hashed_key)) return;
    cache_.put_value(hashed_key, value);
  }

  uint64_t get_change_count() const override { return changes_->get_change_count(); }

  BlockingWork begin_checkpoint() override {
    changes_->sort_last_run();
    size_before_checkpoint_ = database_->get_size();
    checkpoint_changes_ = std::exchange(changes_, std::make_shared<ChangeBuffer>());
    return [database = database_, changes = checkpoint_changes_] {
      return database->ingest_rows(*changes->open_cursor(""));
    };
  }

  void finish_checkpoint() override {
    checkpoint_changes_.reset();
    ++checkpoint_count_;
  }

  BlockingWork begin_scrub() override {
    return [database = database_] { return database->verify_files(); };
  }

  BlockingWork begin_merge() override {
    return [database = database_] { return database->merge_files(); };
  }

  IndexSize get_size() const override {
    // The database may already contain `checkpoint_changes_`, which must not count twice.
    IndexSize size = checkpoint_changes_ ? size_before_checkpoint_ : database_->get_size();
    size.buffered_bytes = changes_->get_byte_count();
    if (checkpoint_changes_) size.buffered_bytes += checkpoint_changes_->get_byte_count();
    return size;
  }

 private:
  struct Lookup {
    std::string key;
    Callback<> on_ready;
  };

  void start_queued_lookups() {
    if (queued_lookups_.empty()) return;
    std::vector<std::string> keys;
    keys.reserve(queued_lookups_.size());
    for (const Lookup& lookup : queued_lookups_) keys.push_back(lookup.key);
    auto lookups = std::make_unique<std::vector<Lookup>>(std::exchange(queued_lookups_, {}));
    prefetch_batch(std::move(keys), [this, lookups = std::move(lookups)] {
      for (auto& [key, on_ready] : *lookups) {
        --unfinished_lookup_count_;
        cache_value(key, std::string(find_value(key)));
        on_ready();
      }
    });
  }

  // A checkpoint that finishes during a prefetch removes changes that `stale_values` may lack.
  void repeat_prefetch(const ValuesByKey& stale_values, Callback<> on_ready) {
    std::vector<std::string> keys;
    for (const auto& [key, value] : stale_values) keys.push_back(key);
    prefetch_batch(std::move(keys), std::move(on_ready));
  }

  std::optional<std::string_view> find_batch_value(std::string_view key) const {
    if (batch_values_.empty()) return std::nullopt;
    const auto position = batch_values_.find(absl::string_view(key.data(), key.size()));
    if (position == batch_values_.end()) return std::nullopt;
    return position->second;
  }

  // Returns nothing if only the database has the answer.
  std::optional<std::string_view> find_buffered_value(const HashedKey& key) {
    if (const auto cached = cache_.find_value(key)) return cached;
    auto changed = changes_->find_value(key);
    if (!changed && checkpoint_changes_) changed = checkpoint_changes_->find_value(key);
    return changed ? cache_.put_value(key, *changed) : find_batch_value(key.text);
  }

  // Returns nothing if `tier` does not have the answer or the read fails.
  std::optional<std::string_view> load_value(std::string_view key_text, rocksdb::ReadTier tier) {
    const HashedKey key = HashedKey::from_text(key_text);
    if (const auto value = find_buffered_value(key)) return value;
    const std::shared_ptr<rocksdb::DB> handle = database_->get_handle();
    if (!handle) return cache_.put_value(key, {});

    rocksdb::ReadOptions options;
    options.read_tier = tier;
    rocksdb::PinnableSlice value;
    const auto status = handle->Get(options, handle->DefaultColumnFamily(), key_text, &value);
    if (status.IsNotFound()) return cache_.put_value(key, {});
    // For a block that is not cached, RocksDB 7 returns either Incomplete or OK with no value.
    if (status.ok() && !value.empty()) return cache_.put_value(key, value.ToStringView());
    if (!status.IsIncomplete()) check_status(status);
    return std::nullopt;
  }

  void check_status(const rocksdb::Status& status) {
    if (!status.ok()) stop_with_error(database_->check_status(status).error());
  }

  void stop_with_error(const Error& error) {
    if (!status_) return;
    status_ = tl::unexpected(error);
    if (has_started_) scheduler_.stop_with_error(error);
  }

  Scheduler& scheduler_;
  FileSystem& file_system_;
  std::shared_ptr<RocksDbDatabase> database_;
  std::shared_ptr<ChangeBuffer> changes_ = std::make_shared<ChangeBuffer>();
  std::shared_ptr<const ChangeBuffer> checkpoint_changes_;
  IndexSize size_before_checkpoint_;
  RowCache cache_{kRowCacheBytes};
  uint64_t checkpoint_count_ = 0;
  // During the callback of prefetch_batch(), the values of its keys in the database. They do not
  // enter `cache_`, where they would cost time and displace the rows that clients read.
  ValuesByKey batch_values_;
  // The calls of prefetch_value() that await a job, and the number of those and of running ones.
  std::vector<Lookup> queued_lookups_;
  size_t unfinished_lookup_count_ = 0;
  Result<void> status_;
  bool has_started_ = false;
  LifetimeGuard guard_;
};

}  // namespace

Result<std::unique_ptr<Index>> open_rocksdb_index(Scheduler& scheduler, FileSystem& file_system,
                                                  const std::filesystem::path& directory,
                                                  const RocksDbOptions& options) {
  auto database = std::make_shared<RocksDbDatabase>(file_system, directory, options);
  RECKON_RETURN_IF_ERROR(database->open_if_present());
  return std::make_unique<RocksDbIndex>(scheduler, file_system, std::move(database));
}

}  // namespace reckon
