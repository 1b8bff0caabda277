#include "pg/context/commit_times.h"

#include <algorithm>

namespace reckon {

void CommitTimes::record_watermark(Sequence committed, MonotonicTime time) {
  if (committed <= (samples_.empty() ? 0 : samples_.back().committed)) return;
  const bool is_full = samples_.size() == samples_.capacity();
  if (is_full) {
    remove_close_samples();
    // The spare capacity makes the cost of the removal constant for each call.
    samples_.reserve(samples_.size() + samples_.size() / 2 + 1);
  }
  samples_.push_back({committed, time});
}

Duration CommitTimes::get_min_age(Sequence sequence, MonotonicTime time) const {
  const auto sample = std::ranges::lower_bound(samples_, sequence, {}, &Sample::committed);
  return sample == samples_.end() ? Duration() : time - sample->time;
}

Sequence CommitTimes::get_watermark_at(MonotonicTime time) const {
  const auto next = std::ranges::upper_bound(samples_, time, {}, &Sample::time);
  return next == samples_.begin() ? 0 : std::prev(next)->committed;
}

// A sample can go if the next one is at least half as old as the previous one.
void CommitTimes::remove_close_samples() {
  if (samples_.empty()) return;
  size_t kept_count = 1;
  for (size_t index = 1; index + 1 < samples_.size(); ++index) {
    const MonotonicTime next_time = samples_[index + 1].time;
    if (next_time - samples_[kept_count - 1].time > samples_.back().time - next_time) {
      samples_[kept_count++] = samples_[index];
    }
  }
  if (kept_count < samples_.size()) samples_[kept_count++] = samples_.back();
  samples_.resize(kept_count);
}

}  // namespace reckon
