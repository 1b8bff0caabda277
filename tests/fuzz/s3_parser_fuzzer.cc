// The gateway's parsers refuse arbitrary text or return a value within their contracts. Each input
// is a valid sample with some parts replaced, so that most get past the first check.

#include "fuzz/fuzz_target.h"
#include "gateway/auth/scoped_token.h"
#include "gateway/payload/aws_chunked_decoder.h"
#include "gateway/request/preconditions.h"
#include "gateway/s3/cors.h"
#include "gateway/s3/xml_requests.h"

namespace reckon {
namespace gateway {
namespace {

std::string mutate_text(FuzzedDataProvider& input, std::string text) {
  while (input.ConsumeBool()) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, text.size());
    const auto length = input.ConsumeIntegralInRange<size_t>(0, 32);
    text.replace(offset, length, input.ConsumeRandomLengthString());
  }
  return text;
}

void check_request_target(FuzzedDataProvider& input) {
  const auto target = parse_request_target(mutate_text(input, "/bucket/a%20b?prefix=c+d&uploads"));
  if (!target) return;
  std::string text = encode_percent(target->path, "/") + "?";
  for (const auto& [name, value] : target->query) {
    text += encode_percent(name) + "=" + encode_percent(value) + "&";
  }
  const auto reparsed = parse_request_target(text);
  RECKON_ASSERT(reparsed && reparsed->path == target->path &&
                std::ranges::equal(reparsed->query, target->query));
}

void check_range(FuzzedDataProvider& input) {
  const auto requested = parse_range(mutate_text(input, "bytes=5-18446744073709551615"));
  for (const uint64_t size_bytes : {uint64_t{0}, input.ConsumeIntegral<uint64_t>(), UINT64_MAX}) {
    const auto [offset, length] = requested.resolve(size_bytes);
    RECKON_ASSERT(length == 0 || (offset < size_bytes && length <= size_bytes - offset));
    if (requested.first && *requested.first < size_bytes) {
      const uint64_t last = std::min(requested.last.value_or(UINT64_MAX), size_bytes - 1);
      RECKON_ASSERT(offset == requested.first && offset + length - 1 == last);
    }
  }
}

void check_delete_document(FuzzedDataProvider& input) {
  const auto document = parse_delete_document(mutate_text(
      input,
      "<Delete><Quiet>true</Quiet><Object><Key>a&amp;&#13;</Key><ETag>b</ETag></Object></Delete>"));
  RECKON_ASSERT(!document || (!document->entries.empty() && document->entries.size() <= 1000));
}

void check_completion_document(FuzzedDataProvider& input) {
  const auto parts = parse_completion_document(mutate_text(
      input,
      "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>a</ETag></Part>"
      "<Part><PartNumber>2</PartNumber><ETag>b</ETag></Part></CompleteMultipartUpload>"));
  if (!parts) return;
  RECKON_ASSERT(!parts->empty() &&
                std::ranges::adjacent_find(*parts, std::greater_equal(), &CompletedPart::number) ==
                    parts->end());
}

void check_bucket_configuration(FuzzedDataProvider& input) {
  const std::string text = mutate_text(input,
                                       "<CreateBucketConfiguration><LocationConstraint>a"
                                       "</LocationConstraint></CreateBucketConfiguration>");
  RECKON_ASSERT(!validate_bucket_configuration(text) || text.empty() ||
                text.find("CreateBucketConfiguration") != std::string::npos);
}

void check_tags(FuzzedDataProvider& input) {
  const auto tags = parse_tagging_document(mutate_text(
      input, "<Tagging><TagSet><Tag><Key>a&amp;</Key><Value>b +</Value></Tag></TagSet></Tagging>"));
  const auto text = tags.and_then(encode_tags);
  RECKON_ASSERT(!text || std::ranges::is_permutation(decode_tags(*text).value(), *tags));
}

void check_acl_document(FuzzedDataProvider& input) {
  const std::string text = mutate_text(
      input,
      "<AccessControlPolicy><AccessControlList><Grant><Grantee><ID>a</ID></Grantee>"
      "<Permission>FULL_CONTROL</Permission></Grant></AccessControlList></AccessControlPolicy>");
  RECKON_ASSERT(!parse_acl_document(text, "a").value_or(false) ||
                text.find("URI") != std::string::npos);
}

void check_cors_document(FuzzedDataProvider& input) {
  const auto rules = parse_cors_document(mutate_text(
      input,
      "<CORSConfiguration><CORSRule><AllowedOrigin>a*</AllowedOrigin><AllowedMethod>GET"
      "</AllowedMethod><ExposeHeader>ETag</ExposeHeader></CORSRule></CORSConfiguration>"));
  const auto is_valid = [](const CorsRule& rule) { return validate_cors_rule(rule).has_value(); };
  if (!rules || !std::ranges::all_of(*rules, is_valid)) return;
  HttpRequest request{"GET"};
  request.headers.add_field("origin", "ab");
  for (const auto& [name, value] : make_cors_headers(*rules, request)) {
    RECKON_ASSERT(value.find_first_of("\r\n") == std::string::npos);
  }
}

void check_lifecycle_document(FuzzedDataProvider& input) {
  const auto rules = parse_lifecycle_document(mutate_text(
      input,
      "<LifecycleConfiguration><Rule><Filter><Prefix>a</Prefix></Filter><Status>Enabled</Status>"
      "<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"));
  RECKON_ASSERT(!rules || std::ranges::all_of(*rules, &LifecycleRule::is_valid));
}

// No input knows the secret, so none may verify.
void check_signature(FuzzedDataProvider& input) {
  auto target = parse_request_target(
      mutate_text(input,
                  "/a?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Date=20130524T000000Z&X-Amz-Expires=9&"
                  "X-Amz-Credential=key/20130524/region/s3/aws4_request&X-Amz-Signature=00&"
                  "X-Amz-SignedHeaders=host;x-amz-date"));
  if (!target) return;
  HttpRequest request{"GET", std::move(*target)};
  request.headers.add_field("host", mutate_text(input, "a \t b"));
  request.headers.add_field("x-amz-date", mutate_text(input, "20130524T000000Z"));
  request.headers.add_field("x-amz-content-sha256", mutate_text(input, "UNSIGNED-PAYLOAD"));
  if (input.ConsumeBool()) {
    request.headers.add_field(
        "authorization",
        mutate_text(input,
                    "AWS4-HMAC-SHA256 Credential=key/20130524/region/s3/aws4_request, "
                    "SignedHeaders=host;x-amz-date, Signature=00"));
  }
  const auto claim = parse_signature(request, parse_amz_date("20130524T000000Z").value());
  RECKON_ASSERT(!claim || !SignatureVerifier::verify_request(request, *claim, "secret"));
}

void check_token(FuzzedDataProvider& input) {
  const ScopedToken original{.key_name = "key", .key_prefix = "a/", .expiry_time = WallTime(1h)};
  const std::string text = mutate_text(input, sign_token(original, "secret"));
  const S3Result<ScopedToken> token = parse_token(text);
  RECKON_ASSERT(!token || !verify_token(*token, text, "secret", {}) ||
                encode(*token) == encode(original));
}

std::optional<std::string> decode_chunks(std::string_view body, size_t piece_size) {
  AwsChunkedDecoder decoder(std::nullopt);
  std::string output;
  for (size_t offset = 0; offset < body.size(); offset += piece_size) {
    const S3Result<std::string> data = decoder.decode_input(body.substr(offset, piece_size));
    if (!data) return std::nullopt;
    output += *data;
  }
  const S3Result<FieldList> trailers = decoder.finish_input();
  if (!trailers) return std::nullopt;
  for (const auto& [name, value] : *trailers) output.append(name).append(":").append(value);
  return output;
}

void check_chunked_body(FuzzedDataProvider& input) {
  const auto piece_size = input.ConsumeIntegralInRange<size_t>(1, 16);
  const std::string body = mutate_text(
      input, "4;chunk-signature=00\r\ndata\r\n1\r\na\r\n0\r\nx-amz-checksum-crc32:AA==\r\n\r\n");
  RECKON_ASSERT(decode_chunks(body, piece_size) == decode_chunks(body, body.size()));
}

}  // namespace
}  // namespace gateway

void check_input(FuzzedDataProvider& input) {
  using namespace gateway;
  input.PickValueInArray({check_request_target, check_range, check_delete_document,
                          check_completion_document, check_bucket_configuration, check_signature,
                          check_token, check_chunked_body, check_tags, check_acl_document,
                          check_cors_document, check_lifecycle_document})(input);
}

}  // namespace reckon
