#include "pg/collection/object_expirer.h"

#include <ranges>

#include "common/event_counter.h"
#include "pg/context/version_age.h"

namespace reckon {
namespace {

constexpr size_t kMaxExpiringPgCount = 8;
// Keeps the backlog of one pg from delaying the others.
constexpr Duration kExpiryTimeSlice = 250ms;

}  // namespace

ObjectExpirer::ObjectExpirer(PgContext& context, ExpiryService& service)
    : context_(context), service_(service), pg_tasks_(kMaxExpiringPgCount) {
  periodic_task_.spawn(expire_periodically());
}

Task<void> ObjectExpirer::expire_periodically() {
  while (true) {
    const Duration delay =
        std::exchange(has_backlog_, false) ? 0s : context_.options.expiry_interval;
    co_await sleep_for(context_.scheduler, delay);
    std::vector<PgId> pgs = context_.store.list_expiring_pgs();
    std::erase_if(pgs, [this](PgId pg) { return !service_.should_scan_pg(pg); });
    std::erase_if(scanned_ranges_,
                  [&](const auto& entry) { return !std::ranges::binary_search(pgs, entry.first); });
    for (const PgId pg : pgs) co_await pg_tasks_.start_task(expire_pg(pg));
    co_await pg_tasks_.wait_until_idle();
  }
}

Task<void> ObjectExpirer::expire_pg(PgId pg) {
  Scheduler& scheduler = context_.scheduler;
  co_await sleep_for(scheduler, 0s);
  const MonotonicTime start_time = scheduler.get_time();
  const std::vector<RangeDigest> ranges = context_.store.list_expiring_ranges(pg);
  ScannedRanges& scanned_ranges = scanned_ranges_[pg];
  std::erase_if(scanned_ranges, [&](const auto& entry) {
    return !std::ranges::binary_search(ranges, entry.first, {},
                                       [](const RangeDigest& other) { return other.range.after; });
  });
  // Newest first, so that a live window does not wait for a new primary to scan its history.
  for (const RangeDigest& current : std::views::reverse(ranges)) {
    ScannedRange& scanned = scanned_ranges[current.range.after];
    if (scanned.digest == current.digest && start_time < scanned.next_scan_time) continue;
    if (scheduler.get_time() > start_time + kExpiryTimeSlice) {
      has_backlog_ = true;
      break;
    }
    scanned.digest = current.digest;
    scanned.next_scan_time = co_await expire_range(pg, current.range);
  }
}

Task<MonotonicTime> ObjectExpirer::expire_range(PgId pg, SequenceRange range) {
  RECKON_COUNT_EVENT("pg_expiring_range_scanned");
  Scheduler& scheduler = context_.scheduler;
  MonotonicTime next_scan_time = MonotonicTime::max();
  const auto schedule_scan = [&](Duration delay) {
    next_scan_time = std::min(next_scan_time, scheduler.get_time() + delay);
  };
  while (!range.is_empty()) {
    co_await sleep_for(scheduler, 0s);
    SequenceScan scan =
        co_await context_.store.scan_sequences(pg, range, ExpiryService::kBatchSize);
    range = scan.remainder;
    std::vector<ExpiredVersion> expired;
    for (IndexedObject& row : scan.objects) {
      const std::optional<Lifetime> lifetime = row.info.get_lifetime();
      if (!lifetime) continue;
      const auto remaining = measure_remaining_lifetime(context_, pg, row.info, *lifetime);
      if (remaining == 0s) {
        expired.push_back({row.pg, std::move(row.key), row.info.get_version(), *lifetime});
      } else {
        // A longer time comes from a wrong clock, which may be corrected.
        schedule_scan(std::min<std::chrono::seconds>(remaining, *lifetime));
      }
    }
    if (!expired.empty() && !co_await service_.delete_versions(std::move(expired))) {
      schedule_scan(context_.options.expiry_interval);
    }
  }
  co_return next_scan_time;
}

}  // namespace reckon
