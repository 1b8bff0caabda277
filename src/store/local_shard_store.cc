#include "store/local_shard_store.h"

#include "common/assertion.h"
#include "common/result.h"
#include "disk/page_cache_admission.h"
#include "store/index/lookup_barrier.h"
#include "store/read/shard_reader.h"

namespace reckon {
namespace {

class LocalShardStore final : public ShardStore {
 public:
  LocalShardStore(StoreState& state, SegmentLog& log, WriteThrottle& throttle,
                  RowMigrator& migrator, Callback<LogRecord&&> write_change)
      : state_(state),
        shards_(state.shards),
        log_(log),
        throttle_(throttle),
        migrator_(migrator),
        write_change_(std::move(write_change)) {}

  Task<Result<uint64_t>> write_shard(PgId set, Shard shard) override {
    ShardHeader& header = shard.header;
    // Replay would take an invalid record for the end of the log.
    if (!shard.is_valid() || !header.is_valid() || !header.info.is_valid() ||
        set != set.get_shard_set(header.slot)) {
      co_return make_error(ErrorCode::InvalidArgument,
                           "the shard of slot {} is not a valid shard of set {}", header.slot, set);
    }
    const ShardId id = header.get_id();
    co_await wait_for_row(set, id.version);
    RECKON_CO_RETURN_IF_ERROR(shards_.check_no_relative(set));
    const std::optional<ShardRow> row = shards_.find_row(set, id.version);
    if (!row || (row->is_corrupt && row->content_hash == id.content_hash)) {
      if (state_.segments.get_usage().is_full) {
        state_.segments.request_space_measurement();
        co_return make_error(ErrorCode::NoSpace, "the store has no space for a shard of set {}",
                             set);
      }
      write_change_(log_record::InsertShard{set,
                                            {std::move(header.key), std::move(header.info),
                                             std::move(header.metadata), std::move(shard.data)},
                                            std::move(header.locator)});
    }
    co_await sync_changes();
    co_return row ? row->content_hash : id.content_hash;
  }

  Task<uint64_t> write_placeholder(PgId set, ShardId id, uint64_t key_hash) override {
    co_await wait_for_row(set, id.version);
    if (has_relative(set)) co_return 0;
    const std::optional<ShardRow> row = shards_.find_row(set, id.version);
    if (!row) write_change_(log_record::InsertShardPlaceholder{set, id, key_hash});
    co_await sync_changes();
    co_return row ? row->content_hash : id.content_hash;
  }

  Task<void> erase_shard(PgId set, ShardId id) override {
    co_await wait_for_row(set, id.version);
    const std::optional<ShardRow> row = shards_.find_row(set, id.version);
    if (row && row->content_hash == id.content_hash) {
      write_change_(log_record::EraseVersion{set, id});
    }
    co_await sync_changes();
  }

  Task<void> drop_set(PgId set) override {
    co_await wait_for_earlier_changes();
    if (shards_.get_state().sets.contains(set)) write_change_(log_record::DropPg{set});
    co_await sync_changes();
  }

  void split_set(PgId set, uint32_t pool_pg_count) override {
    const log_record::SplitPg split{set, pool_pg_count};
    RECKON_ASSERT(split.is_valid(), "set={} pool_pg_count={}", set, pool_pg_count);
    if (shards_.get_state().sets.contains(set)) write_change_(split);
  }

  bool has_relative(PgId set) const override { return !shards_.check_no_relative(set); }

  Task<Result<Shard>> read_shard(PgId set, ShardId id) override {
    // Only a shard that is read repeatedly is worth the allocation and the copy of its pages.
    const bool is_repeated = admission_.record_read(id.get_digest().hash_sum + set.index);
    return read_stored_shard(state_, log_, set, id,
                             is_repeated ? ReadSource::PageCache : ReadSource::Disk);
  }

  Task<ShardScan> scan_shards(PgId set, Sequence first_version, size_t max_count) override {
    co_await wait_for_migrated_set(set);
    const ShardIndex::RowScan rows = co_await shards_.scan_rows(set, first_version, max_count);
    ShardScan scan{.next_version = rows.next_version};
    for (const ShardRowEntry& entry : rows.entries) {
      scan.shards.push_back({entry.get_id(), entry.row.key_hash, entry.row.is_corrupt});
    }
    // After a failed read of the index, the process stops and this never completes.
    co_await sync_changes();
    co_return scan;
  }

  Task<ShardSetContents> fetch_contents(PgId set, std::set<ShardId> excluded_ids) override {
    for (const ShardId id : excluded_ids) {
      shards_.prefetch_row(set, id.version, lookups_.begin_lookup());
    }
    // A drop that has started must not follow a digest that counts its shards.
    co_await wait_for_migrated_set(set);
    ShardSetContents contents = shards_.get_contents(set);
    for (const ShardId id : excluded_ids) {
      const std::optional<ShardRow> row = shards_.find_row(set, id.version);
      if (!row || row->content_hash != id.content_hash) continue;
      contents.digest += -id.get_digest();
      contents.size_bytes -= row->location.data_size;
      contents.corrupt_count -= row->is_corrupt ? 1 : 0;
    }
    co_await sync_changes();
    co_return contents;
  }

  std::map<PgId, ShardSetContents> list_contents() const override {
    std::map<PgId, ShardSetContents> contents;
    for (const auto& [id, set] : shards_.get_state().sets) {
      contents.emplace_hint(contents.end(), id, shards_.get_contents(id));
    }
    return contents;
  }

  std::vector<PgId> list_sets() const override {
    const auto sets = std::views::keys(shards_.get_state().sets);
    return {sets.begin(), sets.end()};
  }

 private:
  Future<> wait_for_earlier_changes() {
    Future<> turn;
    lookups_.delay_callback(turn.get_callback())();
    return turn;
  }

  Task<void> wait_for_migrated_set(PgId set) {
    co_await wait_for_earlier_changes();
    while (shards_.is_migrating(set)) {
      co_await migrator_.wait_for_progress(set);
      co_await wait_for_earlier_changes();
    }
  }

  // Completes in call order, once the row is in memory.
  Future<> wait_for_row(PgId set, Sequence version) {
    RECKON_ASSERT(set.is_shard_set(), "pg={}", set);
    shards_.prefetch_row(set, version, lookups_.begin_lookup());
    return wait_for_earlier_changes();
  }

  Future<> sync_changes() {
    Future<> sync;
    throttle_.sync_records(sync.get_callback());
    return sync;
  }

  StoreState& state_;
  ShardIndex& shards_;
  SegmentLog& log_;
  WriteThrottle& throttle_;
  RowMigrator& migrator_;
  Callback<LogRecord&&> write_change_;
  LookupBarrier lookups_;
  PageCacheAdmission admission_;
};

}  // namespace

std::unique_ptr<ShardStore> create_local_shard_store(StoreState& state, SegmentLog& log,
                                                     WriteThrottle& throttle, RowMigrator& migrator,
                                                     Callback<LogRecord&&> write_change) {
  return std::make_unique<LocalShardStore>(state, log, throttle, migrator, std::move(write_change));
}

}  // namespace reckon
