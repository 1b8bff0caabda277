#pragma once

// Durations and sizes as users type them. Units are case-insensitive, numbers may have a fraction,
// and spaces around the number and the unit are ignored.

#include <string>
#include <string_view>

#include "common/units.h"
#include "reckon/error.h"

namespace reckon {

// Parses "10s", "1.5h" or "1m30s". Units: ns, us, ms, s, m (or min), h, d. Only 0 needs no unit.
Result<Duration> parse_duration(std::string_view text);

// Parses "4096", "4KiB" or "1.5GB". KiB to PiB, and the short forms K to P, are powers of 1024; kB
// to PB are powers of 1000.
Result<uint64_t> parse_size(std::string_view text);

// Exact, in the largest unit that divides the value: "90s", "1536KiB". Parsing restores the value.
std::string format_duration(Duration duration);
std::string format_size(uint64_t size_bytes);

// Rounded, for display: "1.5 MiB".
std::string format_approximate_size(uint64_t size_bytes);

}  // namespace reckon
