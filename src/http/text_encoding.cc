#include "http/text_encoding.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <charconv>

namespace reckon {
namespace {

std::optional<HttpTime> parse_time(const char* format, std::string_view text) {
  absl::Time time;
  // Abseil accepts the names of the infinite times in every format.
  if (!absl::ParseTime(format, {text.data(), text.size()}, &time, nullptr) ||
      time == absl::InfiniteFuture() || time == absl::InfinitePast()) {
    return std::nullopt;
  }
  return HttpTime(std::chrono::seconds(absl::ToUnixSeconds(time)));
}

std::tm to_calendar_time(HttpTime time) {
  // Unlike gmtime_r(), this takes no process-wide lock.
  return absl::ToTM(absl::FromUnixSeconds(time.time_since_epoch().count()), absl::UTCTimeZone());
}

}  // namespace

std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

std::string_view trim_whitespace(std::string_view text) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {trimmed.data(), trimmed.size()};
}

std::string to_lower_case(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

std::optional<uint64_t> parse_integer(std::string_view text, int base) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::string encode_hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::optional<std::string> decode_hex(std::string_view text) {
  if (text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) return std::nullopt;
  return absl::HexStringToBytes({text.data(), text.size()});
}

std::string encode_base64(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

std::optional<std::string> decode_base64(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) return std::nullopt;
  return bytes;
}

std::string encode_percent(std::string_view bytes, std::string_view kept_characters) {
  std::string text;
  text.reserve(bytes.size());
  for (const char byte : bytes) {
    if (absl::ascii_isalnum(byte) || byte == '-' || byte == '_' || byte == '.' || byte == '~' ||
        kept_characters.find(byte) != std::string_view::npos) {
      text += byte;
    } else {
      fmt::format_to(std::back_inserter(text), "%{:02X}", static_cast<uint8_t>(byte));
    }
  }
  return text;
}

std::optional<std::string> decode_percent(std::string_view text) {
  if (text.ends_with('%')) return std::nullopt;
  std::string bytes(take_field(text, '%'));
  while (!text.empty()) {
    const std::optional<uint64_t> byte = parse_integer(text.substr(0, 2), 16);
    if (!byte || text.size() < 2) return std::nullopt;
    text.remove_prefix(2);
    bytes += static_cast<char>(*byte);
    bytes += take_field(text, '%');
  }
  return bytes;
}

std::string format_http_date(HttpTime time) {
  return fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", to_calendar_time(time));
}

std::optional<HttpTime> parse_http_date(std::string_view text) {
  // A recipient also accepts the two obsolete formats (RFC 9110, section 5.6.7). botocore
  // writes a numeric zone.
  for (const char* format : {"%a, %d %b %E4Y %H:%M:%S GMT", "%A, %d-%b-%y %H:%M:%S GMT",
                             "%a %b %e %H:%M:%S %E4Y", "%a, %d %b %E4Y %H:%M:%S %z"}) {
    if (const std::optional<HttpTime> time = parse_time(format, text)) return time;
  }
  return std::nullopt;
}

std::string format_iso_date(WallTime time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", to_calendar_time(to_http_time(time)),
                     (time - to_http_time(time)) / 1ms);
}

std::string format_amz_date(HttpTime time) {
  return fmt::format("{:%Y%m%dT%H%M%S}Z", to_calendar_time(time));
}

std::optional<HttpTime> parse_amz_date(std::string_view text) {
  return parse_time("%E4Y%m%dT%H%M%SZ", text);
}

}  // namespace reckon
