#include "http/http_message.h"

#include "http/text_encoding.h"

namespace reckon {
namespace {

constexpr size_t kMaxParameterCount = 100;

std::optional<std::string> decode_query_component(std::string_view component) {
  std::string text(component);
  std::ranges::replace(text, '+', ' ');
  return decode_percent(text);
}

}  // namespace

void FieldList::merge_field(std::string name, std::string_view value) {
  const auto field = std::ranges::find(fields_, name, &Field::first);
  if (field == fields_.end()) {
    fields_.emplace_back(std::move(name), value);
  } else {
    field->second.append(",").append(value);
  }
}

std::optional<std::string_view> FieldList::find_value(std::string_view name) const {
  const auto field = std::ranges::find(fields_, name, &Field::first);
  if (field == fields_.end()) return std::nullopt;
  return field->second;
}

HttpResult<RequestTarget> parse_request_target(std::string_view text) {
  std::optional<std::string> path = decode_percent(take_field(text, '?'));
  if (!path) return make_http_error(kInvalidUri, "the path has invalid percent-encoding");
  RequestTarget target{.path = std::move(*path)};
  while (!text.empty()) {
    std::string_view parameter = take_field(text, '&');
    if (parameter.empty()) continue;
    std::optional<std::string> name = decode_query_component(take_field(parameter, '='));
    std::optional<std::string> value = decode_query_component(parameter);
    if (!name || !value) {
      return make_http_error(kInvalidUri, "the query has invalid percent-encoding");
    }
    if (target.query.size() == kMaxParameterCount) {
      return make_http_error(kInvalidUri, "the query has over {} parameters", kMaxParameterCount);
    }
    target.query.add_field(std::move(*name), std::move(*value));
  }
  return target;
}

}  // namespace reckon
