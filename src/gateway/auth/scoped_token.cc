#include "gateway/auth/scoped_token.h"

#include "common/codec.h"
#include "gateway/s3/digest.h"
#include "http/text_encoding.h"

namespace reckon::gateway {
namespace {

constexpr std::string_view kFormatVersion = "rk1";

}  // namespace

std::string sign_token(const ScopedToken& token, std::string_view s3_secret) {
  const std::string claims =
      fmt::format("{}.{}", kFormatVersion, encode_hex(encode_version1(token)));
  return fmt::format("{}.{}", claims, encode_hex(compute_hmac_sha256(s3_secret, claims)));
}

S3Result<ScopedToken> parse_token(std::string_view text) {
  const std::string_view version = take_field(text, '.');
  const std::string claims = decode_hex(take_field(text, '.')).value_or("");
  Result<ScopedToken> token = decode_version1<ScopedToken>(claims);
  if (version == kFormatVersion && token) return std::move(*token);
  return make_http_error(kInvalidToken,
                         "the token is malformed; create one with `reckon gateway token`");
}

S3Result<void> verify_token(const ScopedToken& token, std::string_view text,
                            std::string_view s3_secret, WallTime current_time) {
  if (!are_signatures_equal(sign_token(token, s3_secret), text)) {
    return make_http_error(kSignatureDoesNotMatch, "key {:?} did not sign the token",
                           token.key_name);
  }
  if (current_time < token.expiry_time) return {};
  return make_http_error(kExpiredToken, "the token expired at {}",
                         format_iso_date(token.expiry_time));
}

}  // namespace reckon::gateway
