#pragma once

// Parsers of request documents. An unknown element gives NotImplemented.

#include <optional>
#include <vector>

#include "gateway/s3/object_tags.h"
#include "protocol/gateway_messages.h"

namespace reckon::gateway {

// An object has only the version "null".
S3Result<void> validate_version_id(std::optional<std::string_view> version_id);

struct DeleteDocument {
  struct Entry {
    std::string key;
    // If set, the object must have this ETag.
    std::optional<std::string> etag;
    bool has_version_id = false;
  };

  bool is_quiet = false;
  // From 1 to 1,000.
  std::vector<Entry> entries;
};

S3Result<DeleteDocument> parse_delete_document(std::string_view text);

struct CompletedPart {
  uint32_t number = 0;
  std::string etag;
  // In base64, or empty.
  std::string checksum;
};

// Returns at least one part, in ascending order.
S3Result<std::vector<CompletedPart>> parse_completion_document(std::string_view text);

// Accepts no text, or a document with any LocationConstraint.
S3Result<void> validate_bucket_configuration(std::string_view text);

S3Result<TagList> parse_tagging_document(std::string_view text);

inline constexpr std::string_view kAllUsersUri = "http://acs.amazonaws.com/groups/global/AllUsers";

// Returns whether all users may read. Any other grant must be to `owner_name`.
S3Result<bool> parse_acl_document(std::string_view text, std::string_view owner_name);

// Returns at least one rule.
S3Result<std::vector<CorsRule>> parse_cors_document(std::string_view text);

// Returns at least one rule.
S3Result<std::vector<LifecycleRule>> parse_lifecycle_document(std::string_view text);

}  // namespace reckon::gateway
