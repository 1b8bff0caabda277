#include "store/maintenance/cold_segments.h"

namespace reckon {
namespace {

// Fractions of a segment. Garbage that grows steadily from the first to the second still grows by a
// quarter in less time than it has taken so far.
constexpr uint64_t kNoticeableGarbageDivisor = 32;
constexpr uint64_t kColdGarbageDivisor = 10;

}  // namespace

std::optional<SegmentNumber> ColdSegments::select_segment(
    std::span<const std::pair<SegmentNumber, Segment>> segments, MonotonicTime time) {
  std::map<SegmentNumber, History> previous = std::exchange(histories_, {});
  has_candidates_ = false;
  std::optional<SegmentNumber> emptiest;
  double lowest_live_share = 1;
  for (const auto& [number, segment] : segments) {
    const uint64_t garbage_bytes =
        segment.size_bytes - std::min(segment.size_bytes, segment.live_bytes);
    if (garbage_bytes <= segment.size_bytes / kNoticeableGarbageDivisor) continue;
    History history = previous.try_emplace(number, History{time, time}).first->second;
    if (garbage_bytes > history.garbage_bytes + history.garbage_bytes / 4) {
      history = {history.start_time, time, garbage_bytes};
    }
    histories_[number] = history;
    if (garbage_bytes <= segment.size_bytes / kColdGarbageDivisor) continue;
    has_candidates_ = true;
    const Duration growth_period = history.growth_time - history.start_time;
    const double live_share = static_cast<double>(segment.live_bytes) / segment.size_bytes;
    if (time - history.growth_time >= std::max(kMinStableTime, growth_period) &&
        live_share < lowest_live_share) {
      lowest_live_share = live_share;
      emptiest = number;
    }
  }
  return emptiest;
}

}  // namespace reckon
