#pragma once

// AWS Signature Version 4, as S3 uses it. Every region name is accepted.

#include "gateway/s3/s3_error.h"
#include "http/http_message.h"
#include "http/text_encoding.h"

namespace reckon::gateway {

inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

// What a request claims, in its Authorization header or its query. The views refer to the request.
struct SignatureClaim {
  std::string_view access_key_id;
  // "DATE/REGION/s3/aws4_request".
  std::string_view scope;
  std::string timestamp;
  std::string_view signed_headers;
  std::string_view signature;
};

// Fails if the signature is malformed, or is not valid at `current_time`.
S3Result<SignatureClaim> parse_signature(const HttpRequest& request, HttpTime current_time);

// Verifies the signature of a request, and then those of its chunks and its trailer, each of which
// covers the previous one.
class SignatureVerifier {
 public:
  static S3Result<SignatureVerifier> verify_request(const HttpRequest& request,
                                                    const SignatureClaim& claim,
                                                    std::string_view secret);

  S3Result<void> verify_chunk(std::string_view data_sha256, std::string_view signature);
  // `trailers` has a line "NAME:VALUE\n" for each.
  S3Result<void> verify_trailers(std::string_view trailers, std::string_view signature);

 private:
  SignatureVerifier(const SignatureClaim& claim, std::string_view secret);

  S3Result<void> verify_next(std::string_view algorithm_suffix, std::string_view content,
                             std::string_view signature);

  std::string signing_key_;
  std::string timestamp_and_scope_;
  std::string previous_signature_;
};

}  // namespace reckon::gateway
