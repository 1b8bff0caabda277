#pragma once

#include <chrono>
#include <cstdint>

namespace reckon {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// CLOCK_BOOTTIME of one machine. Never compare values from different processes.
struct MonotonicClock;
using MonotonicTime = std::chrono::time_point<MonotonicClock, Duration>;

// For display only. No protocol decision depends on it.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

}  // namespace reckon
