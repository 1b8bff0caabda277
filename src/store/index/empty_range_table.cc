#include "store/index/empty_range_table.h"

#include <algorithm>

#include "protocol/key_range.h"

namespace reckon {
namespace {

// Each scan in a range defers its eviction by this many updates of other ranges.
constexpr uint64_t kRetentionPerScan = 256;

}  // namespace

EmptyRangeTable::Ranges::const_iterator EmptyRangeTable::find_adjoining_range(
    PoolId pool, std::string_view key) const {
  auto range = ranges_.upper_bound(PositionView(pool, key));
  if (range == ranges_.begin()) return ranges_.end();
  --range;
  return range->first.first == pool && key <= range->second.end_key ? range : ranges_.end();
}

std::optional<std::string_view> EmptyRangeTable::find_range_end(PoolId pool,
                                                                std::string_view key) const {
  const auto range = find_adjoining_range(pool, key);
  if (range == ranges_.end() || key == range->second.end_key) return std::nullopt;
  return range->second.end_key;
}

void EmptyRangeTable::record_creation(PoolId pool, std::string_view key) {
  const auto range = find_adjoining_range(pool, key);
  if (range == ranges_.end() || key == range->second.end_key) return;
  // The parts share the count, so there are never more splits than scans.
  Range& lower = ranges_.at(range->first);
  Range upper{std::exchange(lower.end_key, key), lower.scan_count / 2};
  lower.scan_count -= upper.scan_count;
  if (upper.scan_count > 0) insert_range({pool, get_key_successor(key)}, std::move(upper));
}

void EmptyRangeTable::record_deletion(PoolId pool, std::string_view key) {
  if (++deletion_count_ % options_.deletion_sample_interval == 0 ||
      find_adjoining_range(pool, key) != ranges_.end()) {
    request_scan(pool, key);
  }
}

void EmptyRangeTable::add_range(PoolId pool, std::string start_key, std::string end_key) {
  if (const auto first = find_adjoining_range(pool, start_key); first != ranges_.end()) {
    start_key = first->first.second;
  }
  Range merged{end_key};
  for (auto range = ranges_.lower_bound(PositionView(pool, start_key));
       range != ranges_.end() && PositionView(range->first) <= PositionView(pool, end_key);
       range = ranges_.erase(range)) {
    merged.end_key = std::max(merged.end_key, range->second.end_key);
    merged.scan_count += range->second.scan_count;
  }
  insert_range({pool, std::move(start_key)}, std::move(merged));
}

void EmptyRangeTable::insert_range(Position start, Range range) {
  if (ranges_.size() >= options_.max_empty_range_count) {
    ranges_.erase(std::ranges::min_element(ranges_, {}, [](const auto& entry) {
      return entry.second.update_number + kRetentionPerScan * entry.second.scan_count;
    }));
  }
  range.update_number = ++update_count_;
  ranges_.emplace(std::move(start), std::move(range));
}

void EmptyRangeTable::request_scan(PoolId pool, std::string_view start_key) {
  // One request for the end of each range, and as many samples.
  if (scan_requests_.size() < 2 * options_.max_empty_range_count) {
    scan_requests_.emplace(pool, start_key);
  }
}

EmptyRangeTable::Position EmptyRangeTable::take_scan_request() {
  return std::move(scan_requests_.extract(scan_requests_.begin()).value());
}

}  // namespace reckon
