#pragma once

// Parsers of request documents. An unknown element gives NotImplemented.

#include <optional>
#include <vector>

#include "gateway/s3/s3_error.h"

namespace reckon::gateway {

struct DeleteDocument {
  struct Entry {
    std::string key;
    // If set, the object must have this ETag.
    std::optional<std::string> etag;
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

}  // namespace reckon::gateway
