#include "pg/read/member_listing.h"

#include <set>

#include "common/event_counter.h"
#include "map/placement.h"
#include "pg/context/transfer_options.h"
#include "pg/holders/holder_client.h"

namespace reckon {
namespace {

// The scan of a holder is awaited for this multiple of `peer_timeout`.
constexpr int kHolderScanTimeoutFactor = 4;

// Returns whether `store` can have no version whose tombstone `other` has purged (safety rule S10
// in docs/guarantees.md).
bool has_seen_purged_deletions(const PgClaims& store, const PgClaims& other) {
  return other.purge_floor <= get_known_tombstones_end(store.ranges, store.purge_floor);
}

// Merges scans of this store and of other holders, until they cover the history of each pg.
class HolderMerge {
 public:
  // `scan` is of this store.
  HolderMerge(PgContext& context, const ListRequest& request, PoolInfo pool,
              std::vector<PgView> views, StoreScan scan)
      : context_(context), request_(request), pool_(std::move(pool)), pg_finder_(pool_, views) {
    for (size_t index = 0; index < views.size(); ++index) {
      PgProgress& pg = pgs_[views[index].pg.index];
      pg = {std::move(views[index]), std::move(scan.claims[index])};
      pg.needed = pg.local_claims.ranges.get_missing({0, pg.view.committed});
      pg.holders = rank_read_sources(context_, pg.view, pg.needed);
    }
    merge_batch(std::move(scan.batch), {});
  }

  // Asks the next holders after `peer_timeout`, but still takes a late reply of the earlier ones,
  // because the bulk connections to all may be slow.
  Task<void> scan_holders() {
    TaskScope scans;
    for (size_t rank = 0; !is_complete(); ++rank) {
      std::map<NodeId, std::vector<PgView>> views_by_holder;
      for (const auto& [index, pg] : pgs_) {
        if (!pg.needed.is_empty() && rank < pg.holders.size()) {
          views_by_holder[pg.holders[rank]].push_back(pg.view);
        }
      }
      if (views_by_holder.empty() && pending_scan_count_ == 0) break;
      pending_scan_count_ += views_by_holder.size();
      for (auto& [holder, views] : views_by_holder) {
        scans.spawn(scan_holder(holder, std::move(views)));
      }
      if (pending_scan_count_ == 0 || is_complete()) continue;
      const Future<> wakeup;
      on_scans_done_ = wakeup.get_callback();
      Timer timer(context_.scheduler);
      timer.start(context_.options.peer_timeout, wakeup.get_callback());
      co_await wakeup;
      on_scans_done_ = nullptr;
    }
  }

  ListResult build_result() const {
    ListResult result{.batch = {.next_key = end_key_}};
    for (const auto& [index, pg] : pgs_) {
      if (pg.needed.is_empty()) result.pg_indexes.push_back(index);
    }
    std::string next_start_key;
    for (const auto& [key, info] : versions_) {
      if (end_key_ && key >= *end_key_) break;
      if (key < next_start_key || !info.exists() ||
          !std::ranges::binary_search(result.pg_indexes, get_pg_index(key))) {
        continue;
      }
      if (result.batch.entries.size() == request_.max_entry_count) {
        result.batch.next_key = key;
        break;
      }
      result.batch.entries.push_back({key, info});
      next_start_key = request_.range.get_next_start_key(key);
    }
    return result;
  }

 private:
  struct PgProgress {
    PgView view;
    PgClaims local_claims;
    // The sequence numbers that no merged scan covers.
    RangeSet needed;
    std::vector<NodeId> holders;
  };

  bool is_complete() const {
    return std::ranges::all_of(pgs_, [](const auto& pg) { return pg.second.needed.is_empty(); });
  }

  Task<void> scan_holder(NodeId holder, std::vector<PgView> views) {
    const Duration timeout = kHolderScanTimeoutFactor * context_.options.peer_timeout;
    Result<StoreScan> scan =
        co_await context_.call_peer(holder, ScanStoreRequest{pool_.id, views, request_.range},
                                    make_transfer_options(timeout, Channel::Bulk));
    if (scan && scan->claims.size() == views.size()) merge_scan(views, std::move(*scan));
    if ((--pending_scan_count_ == 0 || is_complete()) && on_scans_done_) {
      std::exchange(on_scans_done_, nullptr)();
    }
  }

  // Returns an index that no pg has for a key outside the listed pgs.
  uint32_t get_pg_index(std::string_view key) const {
    return pg_finder_.find_pg(key).value_or(PgId{pool_.id, UINT32_MAX}).index;
  }

  void merge_scan(const std::vector<PgView>& views, StoreScan scan) {
    std::set<uint32_t> rejected_pg_indexes;
    for (size_t index = 0; index < views.size(); ++index) {
      PgProgress& pg = pgs_[views[index].pg.index];
      const PgClaims& claims = scan.claims[index];
      if (has_seen_purged_deletions(pg.local_claims, claims) &&
          has_seen_purged_deletions(claims, pg.local_claims)) {
        pg.needed.remove(claims.ranges);
      } else {
        RECKON_COUNT_EVENT("pg_list_purge_floor_mismatch");
        rejected_pg_indexes.insert(pg.view.pg.index);
      }
    }
    merge_batch(std::move(scan.batch), rejected_pg_indexes);
  }

  void merge_batch(KeyBatch batch, const std::set<uint32_t>& rejected_pg_indexes) {
    if (batch.next_key && (!end_key_ || *batch.next_key < *end_key_)) end_key_ = batch.next_key;
    for (KeyEntry& entry : batch.entries) {
      if (rejected_pg_indexes.contains(get_pg_index(entry.key))) continue;
      ObjectInfo& latest = versions_[std::move(entry.key)];
      if (entry.info.sequence > latest.sequence) latest = std::move(entry.info);
    }
  }

  PgContext& context_;
  const ListRequest& request_;
  const PoolInfo pool_;
  const PgFinder pg_finder_;
  std::map<uint32_t, PgProgress> pgs_;
  std::map<std::string, ObjectInfo> versions_;
  // Every merged scan covers the keys below this one.
  std::optional<std::string> end_key_;
  size_t pending_scan_count_ = 0;
  Callback<> on_scans_done_;
};

void omit_known_prefixes(const ListRequest& request, ListResult& result) {
  std::erase_if(result.batch.entries, [&](const KeyEntry& entry) {
    const std::optional<std::string_view> prefix = request.range.find_common_prefix(entry.key);
    return prefix && request.known_prefixes.contains(*prefix);
  });
}

Task<ListResult> list_keys(PgContext& context, const ListRequest& request, PoolInfo pool,
                           std::vector<PgView> views) {
  if (auto result = co_await scan_existing_keys(context, request, views, {})) {
    co_return std::move(*result);
  }
  RECKON_COUNT_EVENT("pg_list_through_holders");
  StoreScan local_scan = co_await scan_all_keys(context, {pool.id, views, request.range});
  HolderMerge merge(context, request, std::move(pool), std::move(views), std::move(local_scan));
  co_await merge.scan_holders();
  co_return merge.build_result();
}

}  // namespace

Task<Result<ListResult>> list_member_keys(PgContext& context, ListRequest request,
                                          std::vector<PgView> views) {
  const PoolInfo* const pool = context.map->find_pool(request.pool);
  if (pool == nullptr) {
    co_return make_error(ErrorCode::PoolNotFound, "pool id {} was deleted", request.pool);
  }
  ListResult result = co_await list_keys(context, request, *pool, std::move(views));
  omit_known_prefixes(request, result);
  co_return result;
}

Task<std::optional<ListResult>> list_local_keys(PgContext& context, const ListRequest& request,
                                                std::span<const PgView> views,
                                                const CompletePgs& others) {
  std::optional<ListResult> result = co_await scan_existing_keys(context, request, views, others);
  if (result) omit_known_prefixes(request, *result);
  co_return result;
}

}  // namespace reckon
