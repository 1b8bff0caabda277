#include "rpc/key_denial_tracker.h"

#include <algorithm>

namespace reckon {

void KeyDenialTracker::record_denial(const Address& monitor, MonotonicTime send_time) {
  const auto [entry, is_first_denial] =
      denial_periods_.try_emplace(monitor, DenialPeriod{scheduler_.get_time()});
  if (!is_first_denial) entry->second.end_time = std::max(entry->second.end_time, send_time);
}

bool KeyDenialTracker::is_denied_by_majority(std::span<const Address> monitors) const {
  const auto count_denials_at = [&](MonotonicTime time) -> size_t {
    return std::ranges::count_if(monitors, [&](const Address& monitor) {
      const auto entry = denial_periods_.find(monitor);
      return entry != denial_periods_.end() && entry->second.start_time <= time &&
             time <= entry->second.end_time;
    });
  };
  // Periods that overlap do so at the start of one of them.
  return std::ranges::any_of(denial_periods_, [&](const auto& entry) {
    return 2 * count_denials_at(entry.second.start_time) > monitors.size();
  });
}

}  // namespace reckon
