#include "bench/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace reckon::bench {
namespace {

constexpr int kMantissaBits = 6;

constexpr size_t get_bucket_index(Duration latency) {
  const uint64_t latency_us = latency / 1us;
  const int exponent =
      std::max<int>(std::bit_width(latency_us), kMantissaBits + 1) - kMantissaBits - 1;
  return (exponent << kMantissaBits) + (latency_us >> exponent);
}

Duration get_bucket_end(size_t index) {
  const size_t exponent = std::max<size_t>(index >> kMantissaBits, 1) - 1;
  return 1us * ((index - (exponent << kMantissaBits) + 1) << exponent);
}

}  // namespace

void LatencyHistogram::record_latency(Duration latency) {
  const size_t index = get_bucket_index(latency);
  if (index >= bucket_counts.size()) bucket_counts.resize(index + 1);
  ++bucket_counts[index];
  max_latency = std::max(max_latency, latency);
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  bucket_counts.resize(std::max(bucket_counts.size(), other.bucket_counts.size()));
  std::ranges::transform(other.bucket_counts, bucket_counts, bucket_counts.begin(), std::plus());
  max_latency = std::max(max_latency, other.max_latency);
}

uint64_t LatencyHistogram::get_count() const {
  return std::accumulate(bucket_counts.begin(), bucket_counts.end(), uint64_t{0});
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  const double rank = std::ceil(fraction * get_count());
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts.size(); ++index) {
    cumulative_count += bucket_counts[index];
    if (cumulative_count >= rank) return std::min(get_bucket_end(index), max_latency);
  }
  return max_latency;
}

bool LatencyHistogram::is_valid() const {
  return bucket_counts.size() < get_bucket_index(Duration::max());
}

}  // namespace reckon::bench
