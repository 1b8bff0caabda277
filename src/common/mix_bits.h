#pragma once

#include <cstdint>

namespace reckon {

// SplitMix64: a bijection whose outputs for consecutive inputs are statistically independent.
// Placement depends on its exact values.
constexpr uint64_t mix_bits(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace reckon
