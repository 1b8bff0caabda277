#include "gateway/request/preconditions.h"

#include <absl/strings/str_replace.h>

#include "gateway/request/object_headers.h"
#include "http/text_encoding.h"

namespace reckon::gateway {

bool matches_etag(std::string_view etags, const ObjectStat& stat) {
  if (etags == "*") return true;
  const std::string current_etag = format_etag(stat);
  while (!etags.empty()) {
    if (unquote_etag(take_field(etags, ',')) == unquote_etag(current_etag)) return true;
  }
  return false;
}

ReadCondition evaluate_read_conditions(const FieldList& headers, const std::string& prefix,
                                       const ObjectStat& stat) {
  // Absent if the header is absent or is not a date.
  const auto is_modified_since = [&](const char* name) -> std::optional<bool> {
    const std::optional<HttpTime> time = parse_http_date(headers.get_value(prefix + name));
    if (!time) return std::nullopt;
    return to_http_time(stat.modified_time) > *time;
  };
  const auto required_etags = headers.find_value(prefix + "if-match");
  if (required_etags ? !matches_etag(*required_etags, stat)
                     : is_modified_since("if-unmodified-since") == true) {
    return ReadCondition::Failed;
  }
  const auto known_etags = headers.find_value(prefix + "if-none-match");
  if (known_etags ? matches_etag(absl::StrReplaceAll(std::string(*known_etags), {{"W/", ""}}), stat)
                  : is_modified_since("if-modified-since") == false) {
    return ReadCondition::NotModified;
  }
  return ReadCondition::Holds;
}

ContentRange RequestedRange::resolve(uint64_t size_bytes) const {
  if (!first) {
    const uint64_t length = std::min(last.value_or(size_bytes), size_bytes);
    return {size_bytes - length, length};
  }
  if (*first >= size_bytes) return {*first, 0};
  return {*first, std::min(last.value_or(size_bytes), size_bytes - 1) - *first + 1};
}

RequestedRange parse_range(std::string_view header) {
  if (to_lower_case(take_field(header, '=')) != "bytes" ||
      header.find('-') == std::string_view::npos) {
    return RequestedRange();
  }
  const std::string_view first = take_field(header, '-');
  const RequestedRange range{parse_integer(first), parse_integer(header)};
  const bool is_malformed = (!first.empty() && !range.first) || (!header.empty() && !range.last) ||
                            (range.last && range.last < range.first);
  return is_malformed ? RequestedRange() : range;
}

}  // namespace reckon::gateway
