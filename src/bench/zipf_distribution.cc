#include "bench/zipf_distribution.h"

#include <cmath>

namespace reckon::bench {

ZipfDistribution::ZipfDistribution(uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      min_area_(compute_area(1.5) - 1),
      max_area_(compute_area(count + 0.5)),
      squeeze_(2 - compute_position(compute_area(2.5) - std::pow(2, -exponent))) {}

uint64_t ZipfDistribution::draw_index(RandomGenerator& random) const {
  if (exponent_ == 0) return absl::Uniform<uint64_t>(random, 0, count_);
  while (true) {
    const double area = absl::Uniform(random, min_area_, max_area_);
    const double position = compute_position(area);
    const double rank = std::clamp<double>(std::round(position), 1, count_);
    if (rank - position <= squeeze_ ||
        area >= compute_area(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint64_t>(rank) - 1;
    }
  }
}

double ZipfDistribution::compute_area(double position) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(position) : std::expm1(power * std::log(position)) / power;
}

double ZipfDistribution::compute_position(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(std::max(power * area, -1.0)) / power);
}

}  // namespace reckon::bench
