#include "store/read/key_scanner.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

// Sorts after every stored key.
constexpr std::string_view kEndKey = "\xff";
// Requested scans run for this long at a time, to keep up with deletions on a saturated loop, and
// then pause for kPauseRatio times as long.
constexpr Duration kMaxRunDuration = 4ms;
constexpr int kPauseRatio = 3;

bool is_selected(const KeyScanRequest& request, PgId pg, const ObjectInfo& info) {
  return (request.includes_tombstones || info.exists()) &&
         (!request.pg_indexes || std::ranges::binary_search(*request.pg_indexes, pg.index));
}

}  // namespace

KeyScanner::KeyScanner(Scheduler& scheduler, IndexScanner& scanner, ObjectIndex& objects)
    : scheduler_(scheduler),
      scanner_(scanner),
      objects_(objects),
      empty_ranges_(objects.get_empty_ranges()),
      range_finder_(scheduler, [this] { return find_empty_ranges(); }) {}

Task<KeyScan> KeyScanner::scan_keys(KeyScanRequest request) {
  const std::string pool_prefix(make_object_row_key(request.pool, ""));
  ScanStep step = co_await scanner_.open_step(pool_prefix + request.range.prefix,
                                              pool_prefix + request.range.start_key);
  KeyScan scan = read_keys(request, std::move(step), pool_prefix.size());
  if (scan.objects.empty() && scan.next_key) {
    empty_ranges_.request_scan(request.pool, request.range.start_key);
    start_requested_scans();
  }
  co_return scan;
}

KeyScan KeyScanner::read_keys(const KeyScanRequest& request, ScanStep step, size_t key_offset) {
  const PoolId pool = request.pool;
  KeyScan scan;
  while (step.has_row() && scan.objects.size() < request.max_object_count) {
    const std::string_view key = step.get_key().substr(key_offset);
    if (request.end_key && key >= *request.end_key) return scan;
    const bool is_erased = step.get_value().empty();
    ObjectRow row = is_erased ? ObjectRow() : decode_object_row(step.get_value());
    const std::optional<PgId> pg = is_erased ? std::nullopt : objects_.find_row_pg(pool, key, row);
    std::optional<std::string> next_key;
    if (pg && is_selected(request, *pg, row.info)) {
      scan.objects.push_back({*pg, std::string(key), std::move(row.info)});
      if (request.range.find_common_prefix(key)) next_key = request.range.get_next_start_key(key);
    } else if (!request.includes_tombstones && !(pg && row.info.exists())) {
      next_key = empty_ranges_.find_range_end(pool, key);
      if (next_key) RECKON_COUNT_EVENT("store_empty_range_skipped");
    }
    if (next_key) {
      step.seek_key(make_object_row_key(pool, *next_key));
    } else {
      step.advance_key();
    }
  }
  if (const auto next_key = step.get_next_key()) scan.next_key = next_key->substr(key_offset);
  return scan;
}

Task<void> KeyScanner::find_empty_ranges() {
  const MonotonicTime start_time = scheduler_.get_time();
  while (empty_ranges_.has_scan_request() && scheduler_.get_time() < start_time + kMaxRunDuration) {
    const auto [pool, start_key] = empty_ranges_.take_scan_request();
    // The requests within one range become one, because opening a cursor is expensive.
    if (const auto end_key = empty_ranges_.find_range_end(pool, start_key)) {
      empty_ranges_.request_scan(pool, *end_key);
      continue;
    }
    // A scan that ends before it finds an object requests the next one.
    const KeyScan scan = co_await scan_keys({pool, {.start_key = start_key}, 1});
    empty_ranges_.add_range(
        pool, start_key,
        scan.objects.empty() ? scan.next_key.value_or(std::string(kEndKey)) : scan.objects[0].key);
  }
  // A longer run was waiting for the disk.
  const Duration run_duration = std::min(scheduler_.get_time() - start_time, kMaxRunDuration);
  co_await sleep_for(scheduler_, kPauseRatio * run_duration);
  start_requested_scans();
}

}  // namespace reckon
