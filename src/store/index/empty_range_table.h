#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <string>

#include "store/store_options.h"

namespace reckon {

// Remembers ranges of keys in which no object exists, so that a listing can skip their tombstones
// and erased rows. It is a bounded cache in memory; see journal/listing.md.
//
// The table only asks for scans, which KeyScanner performs: from a sample of the deleted keys, and
// from the end of a range when the key there is deleted.
class EmptyRangeTable {
 public:
  using Position = std::pair<PoolId, std::string>;

  explicit EmptyRangeTable(const StoreOptions& options) : options_(options) {}

  // Must be called whenever a key that did not exist is created.
  void record_creation(PoolId pool, std::string_view key);
  void record_deletion(PoolId pool, std::string_view key);

  // Returns the end of the range that contains `key`. Valid until the table is next changed.
  std::optional<std::string_view> find_range_end(PoolId pool, std::string_view key) const;
  // Requires that no key from `start_key` up to, but excluding, `end_key` exists.
  void add_range(PoolId pool, std::string start_key, std::string end_key);

  void request_scan(PoolId pool, std::string_view start_key);
  bool has_scan_request() const { return !scan_requests_.empty(); }
  // Requires has_scan_request().
  Position take_scan_request();

 private:
  using PositionView = std::pair<PoolId, std::string_view>;

  struct PositionOrder : std::less<PositionView> {
    using is_transparent = void;
  };

  struct Range {
    std::string end_key;
    // The scans that have been merged into the range, as an estimate of its size.
    uint64_t scan_count = 1;
    // The value of `update_count_` when the range was last changed.
    uint64_t update_number = 0;
  };

  using Ranges = absl::btree_map<Position, Range, PositionOrder>;

  // Returns the range that contains `key` or ends at it, or else the end of `ranges_`.
  Ranges::const_iterator find_adjoining_range(PoolId pool, std::string_view key) const;
  void insert_range(Position start, Range range);

  const StoreOptions& options_;
  // By their first key. They neither overlap nor adjoin.
  Ranges ranges_;
  absl::btree_set<Position> scan_requests_;
  uint64_t deletion_count_ = 0;
  uint64_t update_count_ = 0;
};

}  // namespace reckon
