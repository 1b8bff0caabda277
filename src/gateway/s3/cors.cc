#include "gateway/s3/cors.h"

#include <absl/strings/ascii.h>

#include "http/text_encoding.h"

namespace reckon::gateway {
namespace {

constexpr std::string_view kMethods[] = {"GET", "HEAD", "PUT", "POST", "DELETE"};

// Ignores letter case.
bool matches_any_pattern(const std::vector<std::string>& patterns, std::string_view original_text) {
  const std::string text = to_lower_case(original_text);
  return std::ranges::any_of(patterns, [&](const std::string& original_pattern) {
    const std::string pattern = to_lower_case(original_pattern);
    const size_t wildcard_index = pattern.find('*');
    if (wildcard_index == std::string::npos) return text == pattern;
    return text.size() + 1 >= pattern.size() &&
           text.starts_with(pattern.substr(0, wildcard_index)) &&
           text.ends_with(pattern.substr(wildcard_index + 1));
  });
}

// `header_names` is a list with commas.
const CorsRule* find_rule(std::span<const CorsRule> rules, std::string_view origin,
                          std::string_view method, std::string_view header_names) {
  const auto rule = std::ranges::find_if(rules, [&](const CorsRule& candidate) {
    for (std::string_view names = header_names; !names.empty();) {
      const std::string_view name = trim_whitespace(take_field(names, ','));
      if (!name.empty() && !matches_any_pattern(candidate.allowed_headers, name)) return false;
    }
    return std::ranges::count(candidate.methods, method) > 0 &&
           matches_any_pattern(candidate.origins, origin);
  });
  return rule == rules.end() ? nullptr : &*rule;
}

void add_rule_headers(FieldList& headers, const CorsRule& rule, std::string_view origin) {
  const bool allows_all = std::ranges::count(rule.origins, "*") > 0;
  headers.add_field("Access-Control-Allow-Origin", std::string(allows_all ? "*" : origin));
  if (!allows_all) headers.add_field("Access-Control-Allow-Credentials", "true");
  headers.add_field("Access-Control-Allow-Methods", fmt::to_string(fmt::join(rule.methods, ", ")));
  if (!rule.exposed_headers.empty()) {
    headers.add_field("Access-Control-Expose-Headers",
                      fmt::to_string(fmt::join(rule.exposed_headers, ", ")));
  }
  if (rule.max_age_seconds)
    headers.add_field("Access-Control-Max-Age", std::to_string(*rule.max_age_seconds));
}

}  // namespace

S3Result<void> validate_cors_rule(const CorsRule& rule) {
  for (const std::string& method : rule.methods) {
    if (std::ranges::count(kMethods, method) > 0) continue;
    return make_http_error(kInvalidRequest, "AllowedMethod {:?} is not one of {}", method,
                           fmt::join(kMethods, ", "));
  }
  for (const auto* const texts : {&rule.origins, &rule.allowed_headers, &rule.exposed_headers}) {
    for (const std::string& text : *texts) {
      if (text.empty() || std::ranges::count(text, '*') > 1 ||
          !std::ranges::all_of(text, absl::ascii_isgraph)) {
        return make_http_error(kInvalidRequest,
                               "{:?} is not an origin or a header name with at most one '*'", text);
      }
    }
  }
  return {};
}

S3Result<HttpResponse> answer_preflight(std::span<const CorsRule> rules,
                                        const HttpRequest& request) {
  const std::string_view origin = request.headers.get_value("origin");
  const std::string_view method = request.headers.get_value("access-control-request-method");
  const std::string_view header_names = request.headers.get_value("access-control-request-headers");
  if (origin.empty() || method.empty()) {
    return make_http_error(kInvalidRequest,
                           "OPTIONS needs Origin and Access-Control-Request-Method");
  }
  const CorsRule* const rule = find_rule(rules, origin, method, header_names);
  if (rule == nullptr) {
    return make_http_error(
        kAccessForbidden,
        "no CORS rule of the bucket allows the origin {:?}, method {:?} and headers {:?}", origin,
        method, header_names);
  }
  HttpResponse response;
  add_rule_headers(response.headers, *rule, origin);
  if (!header_names.empty())
    response.headers.add_field("Access-Control-Allow-Headers", std::string(header_names));
  response.headers.add_field(
      "Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method");
  return response;
}

FieldList make_cors_headers(std::span<const CorsRule> rules, const HttpRequest& request) {
  FieldList headers;
  if (rules.empty()) return headers;
  // Also without Origin, or else a cache would give this response to a browser that sends one.
  headers.add_field("Vary", "Origin");
  const std::string_view origin = request.headers.get_value("origin");
  const CorsRule* const rule =
      origin.empty() ? nullptr : find_rule(rules, origin, request.method, "");
  if (rule != nullptr) add_rule_headers(headers, *rule, origin);
  return headers;
}

}  // namespace reckon::gateway
