#include "gateway/s3/bucket_policy.h"

#include <nlohmann/json.hpp>
#include <set>

#include "http/text_encoding.h"

namespace reckon::gateway {
namespace {

using PolicyJson = nlohmann::json;

// The monitors also limit the size, which then includes the patterns.
constexpr size_t kMaxPolicyDocumentSize = 8 * kKiB;

struct PolicyResources {
  bool has_bucket = false;
  std::vector<KeyPattern> keys;
};

// The parser alone would keep the last of two members with one name.
S3Result<PolicyJson> parse_policy_json(std::string_view document) {
  std::vector<std::set<std::string>> member_names;
  bool has_duplicate = false;
  const auto inspect_event = [&](int /*depth*/, PolicyJson::parse_event_t event,
                                 PolicyJson& value) {
    using Event = PolicyJson::parse_event_t;
    if (event == Event::object_start) member_names.emplace_back();
    if (event == Event::object_end) member_names.pop_back();
    if (event == Event::key)
      has_duplicate |= !member_names.back().insert(value.get<std::string>()).second;
    return true;
  };
  PolicyJson json = PolicyJson::parse(document, inspect_event, /*allow_exceptions=*/false);
  // The parser takes a NUL for the end of its input.
  if (json.is_discarded() || document.find('\0') != std::string_view::npos) {
    return make_http_error(kMalformedPolicy, "the policy is not valid JSON");
  }
  if (has_duplicate)
    return make_http_error(kMalformedPolicy, "an object of the policy repeats a name");
  return json;
}

S3Result<void> check_members(const PolicyJson& object, std::string_view description,
                             std::initializer_list<std::string_view> required_names,
                             std::initializer_list<std::string_view> optional_names = {}) {
  if (!object.is_object())
    return make_http_error(kMalformedPolicy, "{} must be an object", description);
  for (const auto& member : object.items()) {
    if (std::ranges::count(required_names, member.key()) +
            std::ranges::count(optional_names, member.key()) >
        0)
      continue;
    return make_http_error(kMalformedPolicy, "{:?} is not supported in {}", member.key(),
                           description);
  }
  for (const std::string_view name : required_names) {
    if (!object.contains(name))
      return make_http_error(kMalformedPolicy, "{} needs {:?}", description, name);
  }
  return {};
}

// One value may stand for an array of it.
std::vector<const PolicyJson*> list_values(const PolicyJson& value) {
  if (!value.is_array()) return {&value};
  std::vector<const PolicyJson*> values;
  for (const PolicyJson& element : value) values.push_back(&element);
  return values;
}

S3Result<std::vector<std::string>> read_strings(const PolicyJson& object, std::string_view name) {
  const std::vector<const PolicyJson*> values = list_values(object.at(name));
  if (values.empty() || !std::ranges::all_of(values, &PolicyJson::is_string)) {
    return make_http_error(kMalformedPolicy, "{:?} must be a string or an array of strings", name);
  }
  std::vector<std::string> strings;
  strings.reserve(values.size());
  for (const PolicyJson* const value : values) strings.push_back(value->get<std::string>());
  return strings;
}

S3Result<KeyPattern> parse_key_pattern(std::string_view text, bool has_wildcards) {
  const bool is_prefix = has_wildcards && text.ends_with('*');
  const std::string_view literal = text.substr(0, text.size() - (is_prefix ? 1 : 0));
  if ((has_wildcards && literal.find_first_of("*?") != std::string_view::npos) ||
      literal.find("${") != std::string_view::npos) {
    return make_http_error(kMalformedPolicy,
                           "{:?} has a variable, or a wildcard other than a final '*'", text);
  }
  return KeyPattern{std::string(literal), is_prefix};
}

S3Result<void> check_principal(const PolicyJson& principal) {
  if (principal == "*") return {};
  if (check_members(principal, "Principal", {"AWS"}) &&
      read_strings(principal, "AWS") == std::vector<std::string>{"*"})
    return {};
  return make_http_error(kMalformedPolicy,
                         "Principal must be \"*\"; give rights to keys with `reckon key`");
}

S3Result<PolicyResources> parse_resources(const PolicyJson& statement,
                                          std::string_view bucket_name) {
  const auto names = read_strings(statement, "Resource");
  RECKON_RETURN_IF_ERROR(names);
  const std::string bucket_arn = fmt::format("arn:aws:s3:::{}", bucket_name);
  PolicyResources resources;
  for (const std::string_view name : *names) {
    if (name == bucket_arn) {
      resources.has_bucket = true;
      continue;
    }
    if (!name.starts_with(bucket_arn + "/")) {
      return make_http_error(kMalformedPolicy,
                             "Resource is {0:?}; expected {1:?} or \"{1}/PREFIX*\"", name,
                             bucket_arn);
    }
    S3Result<KeyPattern> pattern =
        parse_key_pattern(name.substr(bucket_arn.size() + 1), /*has_wildcards=*/true);
    RECKON_RETURN_IF_ERROR(pattern);
    resources.keys.push_back(std::move(*pattern));
  }
  return resources;
}

// Returns the prefixes that a listing may have.
S3Result<std::vector<KeyPattern>> parse_list_condition(const PolicyJson& statement) {
  if (!statement.contains("Condition")) return std::vector{KeyPattern{.is_prefix = true}};
  const PolicyJson& condition = statement.at("Condition");
  const bool has_wildcards = condition.contains("StringLike");
  const std::string_view operator_name = has_wildcards ? "StringLike" : "StringEquals";
  RECKON_RETURN_IF_ERROR(check_members(condition, "Condition", {operator_name}));
  RECKON_RETURN_IF_ERROR(check_members(condition.at(operator_name), operator_name, {"s3:prefix"}));
  const auto texts = read_strings(condition.at(operator_name), "s3:prefix");
  RECKON_RETURN_IF_ERROR(texts);
  std::vector<KeyPattern> patterns;
  for (const std::string& text : *texts) {
    S3Result<KeyPattern> pattern = parse_key_pattern(text, has_wildcards);
    RECKON_RETURN_IF_ERROR(pattern);
    patterns.push_back(std::move(*pattern));
  }
  return patterns;
}

// Returns them in lower case.
S3Result<std::set<std::string>> parse_actions(const PolicyJson& statement) {
  const auto names = read_strings(statement, "Action");
  RECKON_RETURN_IF_ERROR(names);
  std::set<std::string> actions;
  for (const std::string& name : *names) actions.insert(to_lower_case(name));
  // An object has one version.
  if (actions.contains("s3:getobject")) actions.erase("s3:getobjectversion");
  return actions;
}

S3Result<void> add_statement(const PolicyJson& statement, std::string_view bucket_name,
                             BucketPolicy& policy) {
  RECKON_RETURN_IF_ERROR(check_members(statement, "a statement",
                                       {"Effect", "Principal", "Action", "Resource"},
                                       {"Sid", "Condition"}));
  if (statement.at("Effect") != "Allow")
    return make_http_error(kMalformedPolicy, "Effect must be \"Allow\"");
  RECKON_RETURN_IF_ERROR(check_principal(statement.at("Principal")));
  const S3Result<PolicyResources> resources = parse_resources(statement, bucket_name);
  RECKON_RETURN_IF_ERROR(resources);
  const auto actions = parse_actions(statement);
  RECKON_RETURN_IF_ERROR(actions);
  for (const std::string& action : *actions) {
    const bool is_read = action == "s3:getobject";
    const bool is_listing = action == "s3:listbucket";
    if (!is_read && !is_listing && action != "s3:getbucketlocation") {
      return make_http_error(
          kMalformedPolicy,
          "Action is {:?}; expected s3:GetObject, s3:ListBucket or s3:GetBucketLocation", action);
    }
    if (is_read ? resources->keys.empty() : !resources->has_bucket) {
      return make_http_error(kMalformedPolicy, "{} applies to no Resource of its statement",
                             action);
    }
    if (!is_listing && statement.contains("Condition")) {
      return make_http_error(kMalformedPolicy, "a Condition is supported only for s3:ListBucket");
    }
    if (is_read) std::ranges::copy(resources->keys, std::back_inserter(policy.readable_keys));
    policy.allows_inspection |= !is_read;
    if (!is_listing) continue;
    const auto prefixes = parse_list_condition(statement);
    RECKON_RETURN_IF_ERROR(prefixes);
    std::ranges::copy(*prefixes, std::back_inserter(policy.listable_prefixes));
  }
  return {};
}

}  // namespace

S3Result<BucketPolicy> parse_bucket_policy(std::string_view document,
                                           std::string_view bucket_name) {
  if (document.size() > kMaxPolicyDocumentSize) {
    return make_http_error(kMalformedPolicy, "the policy has {} bytes; the limit is {}",
                           document.size(), kMaxPolicyDocumentSize);
  }
  const S3Result<PolicyJson> json = parse_policy_json(document);
  RECKON_RETURN_IF_ERROR(json);
  RECKON_RETURN_IF_ERROR(check_members(*json, "the policy", {"Statement"}, {"Version", "Id"}));
  if (json->contains("Version") && json->at("Version") != "2012-10-17" &&
      json->at("Version") != "2008-10-17") {
    return make_http_error(kMalformedPolicy, "Version must be \"2012-10-17\" or \"2008-10-17\"");
  }
  BucketPolicy policy{std::string(document)};
  for (const PolicyJson* const statement : list_values(json->at("Statement"))) {
    RECKON_RETURN_IF_ERROR(add_statement(*statement, bucket_name, policy));
  }
  return policy;
}

}  // namespace reckon::gateway
