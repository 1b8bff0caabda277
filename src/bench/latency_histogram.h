#pragma once

#include <vector>

#include "common/units.h"

namespace reckon::bench {

// A log-linear histogram with 64 buckets for each power of two. Encodable by common/codec.h.
struct LatencyHistogram {
  std::vector<uint32_t> bucket_counts;
  Duration max_latency{};

  void record_latency(Duration latency);
  void merge_from(const LatencyHistogram& other);

  uint64_t get_count() const;
  // Rounds up, by at most 1/64 or 1 us. Returns 0 if the histogram is empty.
  Duration get_quantile(double fraction) const;

  bool is_valid() const;
};

}  // namespace reckon::bench
