#pragma once

#include <vector>

#include "protocol/range_set.h"
#include "runtime/scheduler.h"

namespace reckon {

// Samples of one replica's watermark over time, which bound the age of each version from below.
// Their number is logarithmic in the time that they span. Performs no I/O.
class CommitTimes {
 public:
  void record_watermark(Sequence committed, MonotonicTime time);

  // Returns at least half of the time since a watermark of at least `sequence` was first recorded,
  // and at most all of it. Returns 0 if none was.
  Duration get_min_age(Sequence sequence, MonotonicTime time) const;

  // Returns the highest sampled watermark that was recorded no later than `time`, or 0.
  Sequence get_watermark_at(MonotonicTime time) const;

  size_t get_sample_count() const { return samples_.size(); }

 private:
  struct Sample {
    Sequence committed = 0;
    MonotonicTime time;
  };

  void remove_close_samples();

  // Ascending in both fields.
  std::vector<Sample> samples_;
};

}  // namespace reckon
