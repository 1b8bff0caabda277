#pragma once

#include <absl/random/random.h>

namespace reckon::bench {

using RandomGenerator = absl::InsecureBitGen;

// Draws index i below `count` with probability proportional to (i + 1)^-exponent, in constant time
// and memory, by rejection-inversion. absl::zipf_distribution requires an exponent above 1.
class ZipfDistribution {
 public:
  // Exponent 0 is the uniform distribution.
  ZipfDistribution(uint64_t count, double exponent);

  // Requires count > 0.
  uint64_t draw_index(RandomGenerator& random) const;

 private:
  // The integral of x^-exponent from 1 to `position`, and its inverse.
  double compute_area(double position) const;
  double compute_position(double area) const;

  uint64_t count_;
  double exponent_;
  double min_area_;
  double max_area_;
  // A sample at most this far below its rank is always accepted.
  double squeeze_;
};

}  // namespace reckon::bench
