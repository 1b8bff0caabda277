#include "gateway/s3/xml_requests.h"

#include <pugixml.hpp>
#include <set>

#include "http/text_encoding.h"
#include "reckon/types.h"

namespace reckon::gateway {
namespace {

constexpr size_t kMaxDeleteCount = 1000;
constexpr std::string_view kTextElementNames[] = {"AllowedHeader",
                                                  "AllowedMethod",
                                                  "AllowedOrigin",
                                                  "Days",
                                                  "DaysAfterInitiation",
                                                  "ETag",
                                                  "ExposeHeader",
                                                  "ID",
                                                  "Key",
                                                  "MaxAgeSeconds",
                                                  "PartNumber",
                                                  "Permission",
                                                  "Quiet",
                                                  "Status",
                                                  "URI",
                                                  "Value",
                                                  "VersionId"};
constexpr std::string_view kRepeatableElementNames[] = {
    "AllowedHeader", "AllowedMethod", "AllowedOrigin", "CORSRule", "ExposeHeader",
    "Grant",         "Object",        "Part",          "Rule",     "Tag"};

bool is_element(pugi::xml_node node) { return node.type() == pugi::node_element; }

bool is_text(pugi::xml_node node) {
  return node.type() == pugi::node_pcdata || node.type() == pugi::node_cdata;
}

// pugixml ends a string at U+0000, so the key "a&#0;b" would become the key "a".
bool has_only_valid_characters(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return false;
  for (take_field(text, '&'); !text.empty(); take_field(text, '&')) {
    if (!text.starts_with('#')) continue;
    const std::string_view digits = take_field(text, ';').substr(1);
    const std::optional<uint64_t> code_point =
        digits.starts_with('x') ? parse_integer(digits.substr(1), 16) : parse_integer(digits);
    if (!code_point || *code_point == 0 || *code_point > 0x10FFFF) return false;
  }
  return true;
}

// Returns whether ignoring `node`, or a part of it, could change the meaning of the document.
bool is_unexpected_markup(pugi::xml_node node) {
  if (!is_text(node) && std::ranges::count(kTextElementNames, node.parent().name()) > 0)
    return true;
  if (node.type() != pugi::node_element) return node.type() == pugi::node_doctype;
  return !node.find_attribute([](pugi::xml_attribute attribute) {
                const std::string_view name = attribute.name();
                return !name.starts_with("xmlns") && !name.ends_with(":type");
              })
              .empty();
}

S3Result<pugi::xml_document> load_document(std::string_view text, std::string_view root_name) {
  pugi::xml_document document;
  if (!has_only_valid_characters(text) ||
      !document.load_buffer(
          text.data(), text.size(),
          pugi::parse_default | pugi::parse_ws_pcdata | pugi::parse_pi | pugi::parse_doctype,
          pugi::encoding_utf8) ||
      document.document_element().name() != root_name ||
      std::count_if(document.begin(), document.end(), is_element) != 1) {
    return make_http_error(kMalformedXml, "the body is not a well-formed {} document", root_name);
  }
  if (const pugi::xml_node node = document.find_node(is_unexpected_markup)) {
    return make_http_error(
        kMalformedXml,
        "the {} document has an attribute, a document type or unescaped markup at offset {}",
        root_name, node.offset_debug());
  }
  return document;
}

std::string get_text(pugi::xml_node element) {
  std::string text;
  for (const pugi::xml_node child : element) {
    if (is_text(child)) text += child.value();
  }
  return text;
}

// An ignored part of a request could change what it deletes, so this also refuses a repeated child,
// and text between the children.
S3Result<void> check_child_names(pugi::xml_node parent,
                                 std::initializer_list<std::string_view> supported_names) {
  for (const pugi::xml_node child : parent) {
    if (!is_element(child)) continue;
    const std::string_view name = child.name();
    if (std::ranges::count(supported_names, name) == 0) {
      return make_http_error(kNotImplemented, "the element {:?} is not supported", name);
    }
    if (std::ranges::count(kRepeatableElementNames, name) == 0 &&
        child.next_sibling(child.name())) {
      return make_http_error(kMalformedXml, "{} has more than one {}", parent.name(), name);
    }
  }
  if (trim_whitespace(get_text(parent)).empty()) return {};
  return make_http_error(kMalformedXml, "{} must contain only elements", parent.name());
}

S3Result<CompletedPart> parse_part(pugi::xml_node element) {
  RECKON_RETURN_IF_ERROR(check_child_names(
      element, {"PartNumber", "ETag", "ChecksumCRC32", "ChecksumCRC32C", "ChecksumCRC64NVME",
                "ChecksumSHA1", "ChecksumSHA256", "ChecksumMD5"}));
  const uint64_t number =
      parse_integer(trim_whitespace(get_text(element.child("PartNumber")))).value_or(0);
  if (number < 1 || number > kMaxPartNumber) {
    return make_http_error(kMalformedXml, "a PartNumber must be from 1 to {}", kMaxPartNumber);
  }
  const pugi::xml_node checksum = element.find_child(
      [](pugi::xml_node child) { return std::string_view(child.name()).starts_with("Checksum"); });
  return CompletedPart{static_cast<uint32_t>(number), get_text(element.child("ETag")),
                       get_text(checksum)};
}

std::vector<std::string> get_child_texts(pugi::xml_node parent, const char* name) {
  std::vector<std::string> texts;
  for (const pugi::xml_node child : parent.children(name))
    texts.emplace_back(trim_whitespace(get_text(child)));
  return texts;
}

S3Result<CorsRule> parse_cors_rule(pugi::xml_node element) {
  RECKON_RETURN_IF_ERROR(check_child_names(
      element,
      {"ID", "AllowedOrigin", "AllowedMethod", "AllowedHeader", "ExposeHeader", "MaxAgeSeconds"}));
  const pugi::xml_node max_age = element.child("MaxAgeSeconds");
  CorsRule rule{get_text(element.child("ID")),
                get_child_texts(element, "AllowedOrigin"),
                get_child_texts(element, "AllowedMethod"),
                get_child_texts(element, "AllowedHeader"),
                get_child_texts(element, "ExposeHeader"),
                parse_integer(trim_whitespace(get_text(max_age)))};
  if (rule.origins.empty() || rule.methods.empty() || (max_age && !rule.max_age_seconds)) {
    return make_http_error(
        kMalformedXml,
        "a CORSRule needs an AllowedOrigin, an AllowedMethod, and a number in any MaxAgeSeconds");
  }
  return rule;
}

// Returns 0 if `action` is absent.
S3Result<uint32_t> parse_lifecycle_days(pugi::xml_node action, const char* days_name) {
  if (!action) return 0;
  RECKON_RETURN_IF_ERROR(check_child_names(action, {days_name}));
  const uint64_t day_count =
      parse_integer(trim_whitespace(get_text(action.child(days_name)))).value_or(0);
  if (day_count >= 1 && day_count <= kMaxLifecycleDays) return day_count;
  return make_http_error(kInvalidArgument, "{} needs {} from 1 to {}", action.name(), days_name,
                         kMaxLifecycleDays);
}

S3Result<LifecycleRule> parse_lifecycle_rule(pugi::xml_node element) {
  constexpr const char* kAbortName = "AbortIncompleteMultipartUpload";
  const pugi::xml_node filter = element.child("Filter");
  const pugi::xml_node prefix = (filter ? filter : element).child("Prefix");
  RECKON_RETURN_IF_ERROR(
      check_child_names(element, {"ID", "Status", "Filter", "Prefix", "Expiration", kAbortName}));
  RECKON_RETURN_IF_ERROR(check_child_names(filter, {"Prefix"}));
  if (prefix.find_child(std::not_fn(is_text))) {
    return make_http_error(kNotImplemented, "a Prefix can contain only text");
  }
  if (filter.empty() == element.child("Prefix").empty()) {
    return make_http_error(kMalformedXml, "a Rule needs either a Filter or a Prefix");
  }
  const std::string status(trim_whitespace(get_text(element.child("Status"))));
  if (status != "Enabled" && status != "Disabled") {
    return make_http_error(kMalformedXml, "the Status of a Rule must be Enabled or Disabled");
  }
  const S3Result<uint32_t> object_days = parse_lifecycle_days(element.child("Expiration"), "Days");
  RECKON_RETURN_IF_ERROR(object_days);
  const S3Result<uint32_t> upload_days =
      parse_lifecycle_days(element.child(kAbortName), "DaysAfterInitiation");
  RECKON_RETURN_IF_ERROR(upload_days);
  if (*object_days == 0 && *upload_days == 0) {
    return make_http_error(kInvalidRequest, "a Rule needs Expiration or {}", kAbortName);
  }
  return LifecycleRule{.id = get_text(element.child("ID")),
                       .is_enabled = status == "Enabled",
                       .has_filter = !filter.empty(),
                       .action = {get_text(prefix), *object_days, *upload_days}};
}

}  // namespace

S3Result<void> validate_version_id(std::optional<std::string_view> version_id) {
  if (!version_id || version_id == "null") return {};
  return make_http_error(kInvalidArgument,
                         "buckets are unversioned, so the version id must be \"null\", not {:?}",
                         *version_id);
}

S3Result<DeleteDocument> parse_delete_document(std::string_view text) {
  const S3Result<pugi::xml_document> document = load_document(text, "Delete");
  RECKON_RETURN_IF_ERROR(document);
  const pugi::xml_node root = document->document_element();
  RECKON_RETURN_IF_ERROR(check_child_names(root, {"Object", "Quiet"}));
  DeleteDocument request{.is_quiet = root.child("Quiet").text().as_bool()};
  for (const pugi::xml_node object : root.children("Object")) {
    RECKON_RETURN_IF_ERROR(check_child_names(object, {"Key", "ETag", "VersionId"}));
    request.entries.push_back({.key = get_text(object.child("Key"))});
    if (const pugi::xml_node version_id = object.child("VersionId")) {
      RECKON_RETURN_IF_ERROR(validate_version_id(get_text(version_id)));
      request.entries.back().has_version_id = true;
    }
    if (const pugi::xml_node etag = object.child("ETag")) {
      request.entries.back().etag = get_text(etag);
    }
  }
  if (request.entries.empty() || request.entries.size() > kMaxDeleteCount) {
    return make_http_error(kMalformedXml, "Delete has {} objects; it must have 1 to {}",
                           request.entries.size(), kMaxDeleteCount);
  }
  return request;
}

S3Result<std::vector<CompletedPart>> parse_completion_document(std::string_view text) {
  const S3Result<pugi::xml_document> document = load_document(text, "CompleteMultipartUpload");
  RECKON_RETURN_IF_ERROR(document);
  RECKON_RETURN_IF_ERROR(check_child_names(document->document_element(), {"Part"}));
  std::vector<CompletedPart> parts;
  for (const pugi::xml_node element : document->document_element().children("Part")) {
    S3Result<CompletedPart> part = parse_part(element);
    RECKON_RETURN_IF_ERROR(part);
    if (!parts.empty() && part->number <= parts.back().number) {
      return make_http_error(kInvalidPartOrder, "part {} follows part {}", part->number,
                             parts.back().number);
    }
    parts.push_back(std::move(*part));
  }
  if (parts.empty()) return make_http_error(kMalformedXml, "an upload needs at least one part");
  return parts;
}

S3Result<void> validate_bucket_configuration(std::string_view text) {
  if (text.empty()) return {};
  const S3Result<pugi::xml_document> document = load_document(text, "CreateBucketConfiguration");
  RECKON_RETURN_IF_ERROR(document);
  return check_child_names(document->document_element(), {"LocationConstraint"});
}

S3Result<TagList> parse_tagging_document(std::string_view text) {
  const S3Result<pugi::xml_document> document = load_document(text, "Tagging");
  RECKON_RETURN_IF_ERROR(document);
  const pugi::xml_node tag_set = document->document_element().child("TagSet");
  if (!tag_set) return make_http_error(kMalformedXml, "Tagging has no TagSet");
  RECKON_RETURN_IF_ERROR(check_child_names(document->document_element(), {"TagSet"}));
  RECKON_RETURN_IF_ERROR(check_child_names(tag_set, {"Tag"}));
  TagList tags;
  for (const pugi::xml_node tag : tag_set.children("Tag")) {
    RECKON_RETURN_IF_ERROR(check_child_names(tag, {"Key", "Value"}));
    tags.emplace_back(get_text(tag.child("Key")), get_text(tag.child("Value")));
  }
  return tags;
}

S3Result<bool> parse_acl_document(std::string_view text, std::string_view owner_name) {
  const S3Result<pugi::xml_document> document = load_document(text, "AccessControlPolicy");
  RECKON_RETURN_IF_ERROR(document);
  const pugi::xml_node root = document->document_element();
  RECKON_RETURN_IF_ERROR(check_child_names(root, {"AccessControlList", "Owner"}));
  RECKON_RETURN_IF_ERROR(check_child_names(root.child("AccessControlList"), {"Grant"}));
  bool is_public = false;
  for (const pugi::xml_node grant : root.child("AccessControlList").children("Grant")) {
    RECKON_RETURN_IF_ERROR(check_child_names(grant, {"Grantee", "Permission"}));
    const pugi::xml_node grantee = grant.child("Grantee");
    const std::string permission = get_text(grant.child("Permission"));
    if (get_text(grantee.child("ID")) == owner_name && permission == "FULL_CONTROL") continue;
    if (get_text(grantee.child("URI")) != kAllUsersUri || permission != "READ") {
      return make_http_error(kNotImplemented,
                             "an ACL can grant only FULL_CONTROL to {:?} and READ to AllUsers",
                             owner_name);
    }
    is_public = true;
  }
  return is_public;
}

S3Result<std::vector<CorsRule>> parse_cors_document(std::string_view text) {
  const S3Result<pugi::xml_document> document = load_document(text, "CORSConfiguration");
  RECKON_RETURN_IF_ERROR(document);
  RECKON_RETURN_IF_ERROR(check_child_names(document->document_element(), {"CORSRule"}));
  std::vector<CorsRule> rules;
  for (const pugi::xml_node element : document->document_element().children("CORSRule")) {
    S3Result<CorsRule> rule = parse_cors_rule(element);
    RECKON_RETURN_IF_ERROR(rule);
    rules.push_back(std::move(*rule));
  }
  if (rules.empty()) return make_http_error(kMalformedXml, "CORSConfiguration has no CORSRule");
  return rules;
}

S3Result<std::vector<LifecycleRule>> parse_lifecycle_document(std::string_view text) {
  constexpr size_t kMaxIdSize = 255;
  const S3Result<pugi::xml_document> document = load_document(text, "LifecycleConfiguration");
  RECKON_RETURN_IF_ERROR(document);
  RECKON_RETURN_IF_ERROR(check_child_names(document->document_element(), {"Rule"}));
  std::vector<LifecycleRule> rules;
  std::set<std::string> ids;
  for (const pugi::xml_node element : document->document_element().children("Rule")) {
    S3Result<LifecycleRule> rule = parse_lifecycle_rule(element);
    RECKON_RETURN_IF_ERROR(rule);
    if (rule->id.size() > kMaxIdSize || (!rule->id.empty() && !ids.insert(rule->id).second)) {
      return make_http_error(kInvalidArgument,
                             "the ID of rule {} must be unique and have at most {} bytes",
                             rules.size() + 1, kMaxIdSize);
    }
    rules.push_back(std::move(*rule));
  }
  if (rules.empty()) return make_http_error(kMalformedXml, "LifecycleConfiguration has no Rule");
  size_t id_number = 0;
  for (LifecycleRule& rule : rules) {
    while (rule.id.empty()) {
      if (std::string id = fmt::format("rule-{}", ++id_number); !ids.contains(id))
        rule.id = std::move(id);
    }
  }
  return rules;
}

}  // namespace reckon::gateway
