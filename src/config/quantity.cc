#include "config/quantity.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

#include "common/result.h"

namespace reckon {
namespace {

struct Unit {
  std::string_view name;
  uint64_t multiplier;
};

// Formatting uses the first unit that fits, so aliases follow the unit with multiplier 1.
constexpr Unit kDurationUnits[] = {{"d", Duration(24h).count()},
                                   {"h", Duration(1h).count()},
                                   {"m", Duration(1min).count()},
                                   {"s", Duration(1s).count()},
                                   {"ms", Duration(1ms).count()},
                                   {"us", Duration(1us).count()},
                                   {"ns", 1},
                                   {"min", Duration(1min).count()}};
constexpr Unit kSizeUnits[] = {{"PiB", kGiB* kMiB},
                               {"TiB", kGiB* kKiB},
                               {"GiB", kGiB},
                               {"MiB", kMiB},
                               {"KiB", kKiB},
                               {"B", 1},
                               {"", 1},
                               {"P", kGiB* kMiB},
                               {"T", kGiB* kKiB},
                               {"G", kGiB},
                               {"M", kMiB},
                               {"K", kKiB},
                               {"PB", 1'000'000'000'000'000},
                               {"TB", 1'000'000'000'000},
                               {"GB", 1'000'000'000},
                               {"MB", 1'000'000},
                               {"kB", 1'000}};

template <typename Predicate>
std::string_view consume_while(std::string_view& text, Predicate predicate) {
  const std::string_view prefix(text.begin(), std::ranges::find_if_not(text, predicate));
  text.remove_prefix(prefix.size());
  return prefix;
}

// Consumes one number and its unit.
std::optional<long double> consume_quantity(std::string_view& text, std::span<const Unit> units) {
  consume_while(text, absl::ascii_isspace);
  const std::string_view digits = consume_while(
      text, [](char character) { return absl::ascii_isdigit(character) || character == '.'; });
  consume_while(text, absl::ascii_isspace);
  const std::string_view unit_name = consume_while(text, absl::ascii_isalpha);
  consume_while(text, absl::ascii_isspace);

  long double number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  const auto unit = std::ranges::find_if(units, [&](const Unit& candidate) {
    return std::ranges::equal(candidate.name, unit_name, {}, absl::ascii_tolower,
                              absl::ascii_tolower);
  });
  if (error != std::errc() || end != digits.end() || unit == units.end()) return std::nullopt;
  return number * unit->multiplier;
}

bool is_in_range(std::optional<long double> value) {
  return value && *value <= std::numeric_limits<int64_t>::max();
}

std::string format_exactly(uint64_t value, std::span<const Unit> units) {
  const Unit& unit = *std::ranges::find_if(
      units, [&](const Unit& candidate) { return value % candidate.multiplier == 0; });
  return fmt::format("{}{}", value / unit.multiplier, unit.name);
}

}  // namespace

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") return Duration::zero();
  std::string_view remainder = text;
  long double total_ns = 0;
  do {
    const std::optional<long double> term_ns = consume_quantity(remainder, kDurationUnits);
    if (!term_ns || !is_in_range(total_ns + *term_ns)) {
      return make_error(ErrorCode::InvalidArgument,
                        "invalid duration {:?}: expected a number and a unit (ns, us, ms, s, m, h, "
                        "d), such as 10s, from 0 to 106751d",
                        text);
    }
    total_ns += *term_ns;
  } while (!remainder.empty());
  return Duration(std::llround(total_ns));
}

Result<uint64_t> parse_size(std::string_view text) {
  std::string_view remainder = text;
  const std::optional<long double> size_bytes = consume_quantity(remainder, kSizeUnits);
  if (!is_in_range(size_bytes) || !remainder.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid size {:?}: expected a number and an optional unit (KiB, MiB, GiB, "
                      "TiB, kB, MB, GB, TB), such as 4KiB, from 0 to 8191PiB",
                      text);
  }
  return std::llround(*size_bytes);
}

std::string format_duration(Duration duration) {
  if (duration == 0s) return "0s";
  return (duration < 0s ? "-" : "") + format_exactly(std::abs(duration.count()), kDurationUnits);
}

std::string format_size(uint64_t size_bytes) {
  return size_bytes == 0 ? "0B" : format_exactly(size_bytes, kSizeUnits);
}

std::string format_approximate_size(uint64_t size_bytes) {
  if (size_bytes < kKiB) return fmt::format("{} B", size_bytes);
  const Unit& unit = *std::ranges::find_if(
      kSizeUnits, [&](const Unit& candidate) { return size_bytes >= candidate.multiplier; });
  return fmt::format("{:.1f} {}", static_cast<double>(size_bytes) / unit.multiplier, unit.name);
}

}  // namespace reckon
