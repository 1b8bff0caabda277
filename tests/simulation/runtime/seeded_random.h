#pragma once

#include <cmath>
#include <iterator>
#include <random>

#include "common/assertion.h"
#include "common/units.h"

namespace reckon {

// The source of every random choice in a simulation. It avoids the standard distributions, whose
// results differ between standard libraries.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }

  // All bounds are inclusive.
  uint64_t draw_integer(uint64_t min, uint64_t max) {
    const uint64_t value_count = max - min + 1;
    RECKON_ASSERT(min <= max && value_count > 0, "min={} max={}", min, max);
    return min + engine_() % value_count;
  }

  Duration draw_duration(Duration min, Duration max) {
    return min + Duration(draw_integer(0, (max - min).count()));
  }

  // Each order of magnitude from `min`, which is positive, to `max` is equally likely.
  Duration draw_log_uniform_duration(Duration min, Duration max) {
    const double ratio = static_cast<double>(max.count()) / min.count();
    return std::chrono::duration_cast<Duration>(min * std::pow(ratio, draw_fraction()));
  }

  Duration draw_exponential_duration(Duration mean) {
    return std::chrono::duration_cast<Duration>(mean * -std::log1p(-draw_fraction()));
  }

  bool draw_bool(double probability = 0.5) {
    return probability > 0 && draw_fraction() < probability;
  }

  template <typename Container>
  auto draw_element(const Container& container) {
    return *std::next(container.begin(), draw_integer(0, container.size() - 1));
  }

  template <typename T>
  T draw_element(std::initializer_list<T> values) {
    return draw_element<std::initializer_list<T>>(values);
  }

 private:
  double draw_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }

  std::mt19937_64 engine_;
};

}  // namespace reckon
