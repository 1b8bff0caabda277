#pragma once

// Scans of this store's committed keys. Each takes a bounded time, and reports where to continue.
// `views` is sorted by pg.

#include "map/pg_layout.h"
#include "pg/context/pg_context.h"
#include "protocol/list_messages.h"

namespace reckon {

// Keeps a reply of the longest keys at about 1 MiB.
inline constexpr uint32_t kMaxBatchEntryCount = 1024;

bool has_whole_history(const Store& store, std::span<const PgView> views);

// Pgs that had their whole history when Store::get_drop_count() was `drop_count`.
struct CompletePgs {
  // Ascending.
  std::vector<uint32_t> pg_indexes;
  uint64_t drop_count = 0;
};

// Returns up to `request.max_entry_count` keys that exist in the pgs of `views` and `others`, and
// skips the rest of each common prefix. Returns nothing if the store may lack a part of their
// history.
Task<std::optional<ListResult>> scan_existing_keys(PgContext& context, const ListRequest& request,
                                                   std::span<const PgView> views,
                                                   const CompletePgs& others);

// Returns every key, tombstones included, for a merge with the keys of other stores.
Task<StoreScan> scan_all_keys(PgContext& context, ScanStoreRequest request);

// Returns the request for the upload markers of one pg, which are a contiguous range of keys.
KeyScanRequest make_marker_scan_request(const PoolInfo& pool, uint32_t pg_index);

std::vector<uint32_t> get_pg_indexes(std::span<const PgView> views);

// Finds the pg of a key among some pgs of a pool, which may have split since.
class PgFinder {
 public:
  PgFinder(const PoolInfo& pool, std::span<const PgView> views);

  std::optional<PgId> find_pg(std::string_view key) const;

 private:
  // By the last hash of each range.
  std::map<uint64_t, std::pair<HashRange, PgId>> pgs_;
};

}  // namespace reckon
