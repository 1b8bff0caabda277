#pragma once

// The text forms of bytes, numbers and times in HTTP and S3. Parsers return nothing for invalid
// input.

#include <optional>
#include <string>
#include <string_view>

#include "common/units.h"

namespace reckon {

// HTTP dates have this resolution, and years that WallTime cannot hold.
using HttpTime = std::chrono::sys_seconds;

inline HttpTime to_http_time(WallTime time) { return floor<std::chrono::seconds>(time); }

// Removes and returns the part of `text` before the first `separator`, or all of it.
std::string_view take_field(std::string_view& text, char separator);
std::string_view trim_whitespace(std::string_view text);
std::string to_lower_case(std::string_view text);

std::optional<uint64_t> parse_integer(std::string_view text, int base = 10);

std::string encode_hex(std::string_view bytes);
std::optional<std::string> decode_hex(std::string_view text);
std::string encode_base64(std::string_view bytes);
std::optional<std::string> decode_base64(std::string_view text);

// Escapes all but the unreserved characters of RFC 3986 and `kept_characters`.
std::string encode_percent(std::string_view bytes, std::string_view kept_characters = {});
std::optional<std::string> decode_percent(std::string_view text);

// "Fri, 24 May 2013 00:00:00 GMT".
std::string format_http_date(HttpTime time);
std::optional<HttpTime> parse_http_date(std::string_view text);
// "2013-05-24T00:00:00.000Z".
std::string format_iso_date(WallTime time);
// "20130524T000000Z".
std::string format_amz_date(HttpTime time);
std::optional<HttpTime> parse_amz_date(std::string_view text);

}  // namespace reckon
