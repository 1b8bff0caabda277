#include "gateway/request/s3_request.h"

namespace reckon::gateway {
namespace {

// Enough for 10,000 parts with SHA-256 checksums.
constexpr PayloadLimit kDocumentLimit{2 * kMiB, kMaxMessageLengthExceeded};

}  // namespace

S3Result<uint64_t> S3Request::parse_integer_parameter(std::string_view name,
                                                      uint64_t default_value) const {
  const std::optional<std::string_view> text = http.target.query.find_value(name);
  if (!text) return default_value;
  if (const std::optional<uint64_t> value = parse_integer(*text)) return *value;
  return make_http_error(kInvalidArgument, "{} is {:?}; expected a non-negative integer", name,
                         *text);
}

S3Result<uint32_t> S3Request::parse_part_number() const {
  const uint64_t number = parse_integer_parameter("partNumber", 0).value_or(0);
  if (number >= 1 && number <= kMaxPartNumber) return number;
  return make_http_error(kInvalidArgument, "partNumber must be from 1 to {}", kMaxPartNumber);
}

S3Result<PayloadReader> S3Request::open_payload(PayloadLimit limit,
                                                const FieldList& headers) const {
  return PayloadReader::open({body, http.body_size, headers, identity.verifier}, limit,
                             create_memory_reservation(), services.hash_threads);
}

Task<S3Result<std::string>> S3Request::read_document(const FieldList& headers) const {
  S3Result<PayloadReader> payload = open_payload(kDocumentLimit, headers);
  RECKON_CO_RETURN_IF_ERROR(payload);
  co_return co_await payload->read_to_end();
}

}  // namespace reckon::gateway
