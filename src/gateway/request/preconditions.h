#pragma once

// Conditional and range requests (RFC 9110, sections 13 and 14).

#include "gateway/s3/s3_error.h"
#include "http/http_message.h"
#include "reckon/types.h"

namespace reckon::gateway {

// `etags` is "*" or a list. The comparison is strong.
bool matches_etag(std::string_view etags, const ObjectStat& stat);

enum class ReadCondition : uint8_t { Holds, NotModified, Failed };

// Evaluates the headers `prefix` + "if-match", "if-none-match", "if-modified-since" and
// "if-unmodified-since".
ReadCondition evaluate_read_conditions(const FieldList& headers, const std::string& prefix,
                                       const ObjectStat& stat);

struct ContentRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// "FIRST-LAST", "FIRST-", "-SUFFIX_LENGTH", or by default the whole object.
struct RequestedRange {
  bool is_present() const { return first || last; }
  // Returns no bytes if the range is unsatisfiable.
  ContentRange resolve(uint64_t size_bytes) const;

  std::optional<uint64_t> first;
  std::optional<uint64_t> last;
};

// As in S3, a `header` that is empty, is malformed or has several ranges selects the whole object.
RequestedRange parse_range(std::string_view header);

}  // namespace reckon::gateway
