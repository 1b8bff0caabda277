#include "pg/context/reference_clock.h"

#include <absl/container/inlined_vector.h>

#include "map/feature_level.h"
#include "protocol/clock_messages.h"
#include "protocol/monitor_messages.h"

namespace reckon {
namespace {

// The permitted drift during this interval is below the resolution of HTTP dates.
constexpr Duration kClockPollInterval = 5s;
// A slower reply would be less precise than the previous reading.
constexpr Duration kClockReadTimeout = 500ms;

}  // namespace

ReferenceClock::ReferenceClock(Scheduler& scheduler, Messenger& messenger, const MapPointer& map)
    : scheduler_(scheduler), messenger_(messenger), map_(map) {
  tasks_.spawn(poll_monitors());
}

WallTime ReferenceClock::get_time() const {
  const WallTime local_time = scheduler_.get_wall_time();
  if (!map_ || readings_.size() <= map_->get_monitors().size() / 2) return local_time;
  const MonotonicTime now = scheduler_.get_time();
  absl::InlinedVector<WallTime, 6> times;
  for (const auto& [id, reading] : readings_) {
    const Duration age = now - reading.reply_time;
    const Duration min_age = age - (add_drift_margin(age) - age);
    times.push_back(std::clamp(local_time, reading.value + min_age,
                               reading.value + add_drift_margin(now - reading.request_time)));
  }
  if (times.size() % 2 == 0) times.push_back(local_time);
  std::ranges::sort(times);
  return times[times.size() / 2];
}

Task<void> ReferenceClock::poll_monitors() {
  // The owner sets the first map directly after the construction.
  co_await sleep_for(scheduler_, 0s);
  while (true) {
    if (map_ && map_->get_feature_level() >= kRelease05FeatureLevel) {
      std::erase_if(readings_, [&](const auto& entry) {
        return std::ranges::count(map_->get_monitors(), entry.first, &MonitorInfo::id) == 0;
      });
      for (const MonitorInfo& monitor : map_->get_monitors()) tasks_.spawn(read_clock(monitor));
    }
    co_await sleep_for(scheduler_, kClockPollInterval);
  }
}

Task<void> ReferenceClock::read_clock(MonitorInfo monitor) {
  const MonotonicTime request_time = scheduler_.get_time();
  const Result<WallTime> value = co_await messenger_.call(monitor.address, ReadWallClockRequest(),
                                                          {kClockReadTimeout, Channel::Control});
  if (value) readings_[monitor.id] = {*value, request_time, scheduler_.get_time()};
}

}  // namespace reckon
