#include "gateway/auth/signature_v4.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include "gateway/s3/digest.h"

namespace reckon::gateway {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::chrono::seconds kMaxClockSkew = 15min;
constexpr size_t kMaxScopeSize = 128;
constexpr size_t kMaxCachedKeyCount = 1024;
constexpr uint64_t kMaxExpirySeconds = 7 * 24 * 3600;

std::string compute_sha256_hex(std::string_view data) {
  return encode_hex(compute_digest("sha256", data));
}

// A derivation costs four HMACs, and a client's scope changes once a day.
std::string get_signing_key(std::string_view secret, std::string_view scope) {
  static thread_local absl::flat_hash_map<std::string, std::string> signing_keys;
  if (signing_keys.size() == kMaxCachedKeyCount) signing_keys.clear();
  std::string& key = signing_keys[fmt::format("{}\n{}", secret, scope)];
  if (!key.empty()) return key;
  key = fmt::format("AWS4{}", secret);
  while (!scope.empty()) key = compute_hmac_sha256(key, take_field(scope, '/'));
  return key;
}

// Returns the time of the signature, or nothing if a field is missing or malformed.
std::optional<HttpTime> validate_claim(const SignatureClaim& claim) {
  std::string_view scope = claim.scope;
  const std::string_view date = take_field(scope, '/');
  take_field(scope, '/');
  if (date != claim.timestamp.substr(0, 8) || scope != "s3/aws4_request" ||
      claim.scope.size() > kMaxScopeSize || claim.signed_headers.empty() ||
      claim.signature.empty()) {
    return std::nullopt;
  }
  return parse_amz_date(claim.timestamp);
}

std::string get_request_timestamp(const FieldList& headers) {
  if (const auto timestamp = headers.find_value("x-amz-date")) return std::string(*timestamp);
  const std::string_view date = headers.get_value("date");
  const std::optional<HttpTime> time = parse_http_date(date);
  return time ? format_amz_date(*time) : std::string(date);
}

S3Result<SignatureClaim> parse_header_signature(const FieldList& headers, HttpTime current_time) {
  std::string_view fields = headers.get_value("authorization");
  if (take_field(fields, ' ') != kAlgorithm) {
    return make_http_error(kInvalidRequest, "the authorization scheme is not supported; use {}",
                           kAlgorithm);
  }
  SignatureClaim claim{.timestamp = get_request_timestamp(headers)};
  while (!fields.empty()) {
    std::string_view value = trim_whitespace(take_field(fields, ','));
    const std::string_view name = take_field(value, '=');
    if (name == "Credential") claim.scope = value;
    if (name == "SignedHeaders") claim.signed_headers = value;
    if (name == "Signature") claim.signature = value;
  }
  claim.access_key_id = take_field(claim.scope, '/');

  const std::optional<HttpTime> time = validate_claim(claim);
  if (!time) {
    return make_http_error(kAuthorizationHeaderMalformed,
                           "expected Credential=KEY/DATE/REGION/s3/aws4_request, SignedHeaders, "
                           "Signature and a matching x-amz-date or Date header");
  }
  if (!headers.contains("x-amz-content-sha256")) {
    return make_http_error(kInvalidRequest, "the header x-amz-content-sha256 is required");
  }
  if (abs(*time - current_time) > kMaxClockSkew) {
    return make_http_error(kRequestTimeTooSkewed, "x-amz-date is {}, but the gateway's time is {}",
                           claim.timestamp, format_http_date(current_time));
  }
  return claim;
}

S3Result<SignatureClaim> parse_query_signature(const FieldList& query, HttpTime current_time) {
  SignatureClaim claim{.scope = query.get_value("X-Amz-Credential"),
                       .timestamp = std::string(query.get_value("X-Amz-Date")),
                       .signed_headers = query.get_value("X-Amz-SignedHeaders"),
                       .signature = query.get_value("X-Amz-Signature")};
  claim.access_key_id = take_field(claim.scope, '/');
  const std::optional<HttpTime> time = validate_claim(claim);
  const std::optional<uint64_t> expiry_seconds = parse_integer(query.get_value("X-Amz-Expires"));
  if (query.get_value("X-Amz-Algorithm") != kAlgorithm || !time || !expiry_seconds ||
      *expiry_seconds == 0 || *expiry_seconds > kMaxExpirySeconds) {
    return make_http_error(
        kAuthorizationQueryParametersError,
        "expected the parameters of Signature Version 4 ({}), with X-Amz-Expires "
        "from 1 to {}",
        kAlgorithm, kMaxExpirySeconds);
  }
  if (*time > current_time + kMaxClockSkew) {
    return make_http_error(kAccessDenied, "the presigned URL is not yet valid");
  }
  if (current_time > *time + std::chrono::seconds(*expiry_seconds)) {
    return make_http_error(kAccessDenied, "the presigned URL has expired");
  }
  return claim;
}

// Otherwise the holder of a presigned PUT could add x-amz-copy-source and read another object.
S3Result<void> check_headers_are_signed(const FieldList& headers,
                                        const std::vector<std::string_view>& signed_names) {
  if (std::ranges::adjacent_find(signed_names, std::greater_equal()) != signed_names.end()) {
    return make_http_error(kAuthorizationHeaderMalformed,
                           "SignedHeaders is not in ascending order");
  }
  for (const auto& [name, value] : headers) {
    const bool needs_signature =
        name == "host" || (name.starts_with("x-amz-") && name != "x-amz-content-sha256");
    if (needs_signature && !std::ranges::binary_search(signed_names, name)) {
      return make_http_error(kAccessDenied, "the header {:?} is not signed", name);
    }
  }
  return {};
}

std::string make_canonical_query(const FieldList& query) {
  std::vector<FieldList::Field> parameters;
  for (const auto& [name, value] : query) {
    if (name == "X-Amz-Signature") continue;
    parameters.emplace_back(encode_percent(name), encode_percent(value));
  }
  std::ranges::sort(parameters);
  std::string text;
  for (const auto& [name, value] : parameters) {
    text.append(text.empty() ? "" : "&").append(name).append("=").append(value);
  }
  return text;
}

S3Result<std::string> make_canonical_request(const HttpRequest& request,
                                             const SignatureClaim& claim) {
  std::vector<std::string_view> signed_names;
  for (std::string_view names = claim.signed_headers; !names.empty();) {
    signed_names.push_back(take_field(names, ';'));
  }
  RECKON_RETURN_IF_ERROR(check_headers_are_signed(request.headers, signed_names));

  std::string text =
      fmt::format("{}\n{}\n{}\n", request.method, encode_percent(request.target.path, "/"),
                  make_canonical_query(request.target.query));
  for (const std::string_view name : signed_names) {
    std::string value(request.headers.get_value(name));
    std::ranges::replace(value, '\t', ' ');
    absl::RemoveExtraAsciiWhitespace(&value);
    text.append(name).append(":").append(value).append("\n");
  }
  const std::string_view payload_hash =
      request.headers.find_value("x-amz-content-sha256").value_or(kUnsignedPayload);
  text.append("\n").append(claim.signed_headers).append("\n").append(payload_hash);
  return text;
}

}  // namespace

S3Result<SignatureClaim> parse_signature(const HttpRequest& request, HttpTime current_time) {
  return request.headers.contains("authorization")
             ? parse_header_signature(request.headers, current_time)
             : parse_query_signature(request.target.query, current_time);
}

SignatureVerifier::SignatureVerifier(const SignatureClaim& claim, std::string_view secret)
    : signing_key_(get_signing_key(secret, claim.scope)),
      timestamp_and_scope_(fmt::format("{}\n{}", claim.timestamp, claim.scope)) {}

S3Result<SignatureVerifier> SignatureVerifier::verify_request(const HttpRequest& request,
                                                              const SignatureClaim& claim,
                                                              std::string_view secret) {
  const S3Result<std::string> canonical_request = make_canonical_request(request, claim);
  RECKON_RETURN_IF_ERROR(canonical_request);
  SignatureVerifier verifier(claim, secret);
  RECKON_RETURN_IF_ERROR(
      verifier.verify_next("", compute_sha256_hex(*canonical_request), claim.signature));
  return verifier;
}

S3Result<void> SignatureVerifier::verify_chunk(std::string_view data_sha256,
                                               std::string_view signature) {
  return verify_next("-PAYLOAD",
                     fmt::format("{}\n{}\n{}", previous_signature_, compute_sha256_hex(""),
                                 encode_hex(data_sha256)),
                     signature);
}

S3Result<void> SignatureVerifier::verify_trailers(std::string_view trailers,
                                                  std::string_view signature) {
  return verify_next("-TRAILER",
                     fmt::format("{}\n{}", previous_signature_, compute_sha256_hex(trailers)),
                     signature);
}

S3Result<void> SignatureVerifier::verify_next(std::string_view algorithm_suffix,
                                              std::string_view content,
                                              std::string_view signature) {
  const std::string string_to_sign =
      fmt::format("{}{}\n{}\n{}", kAlgorithm, algorithm_suffix, timestamp_and_scope_, content);
  previous_signature_ = encode_hex(compute_hmac_sha256(signing_key_, string_to_sign));
  if (are_signatures_equal(previous_signature_, signature)) return {};
  return make_http_error(
      kSignatureDoesNotMatch,
      "the signature does not match the string to sign {:?}; check the secret access key",
      string_to_sign);
}

}  // namespace reckon::gateway
