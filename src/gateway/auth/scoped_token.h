#pragma once

// Bearer tokens for clients that cannot sign requests, such as ffmpeg.

#include "gateway/s3/s3_error.h"
#include "protocol/gateway_messages.h"

namespace reckon::gateway {

// Grants part of the rights of an access key, until the token expires or the key is revoked.
struct ScopedToken {
  static constexpr size_t kVersion1FieldCount = 4;
  std::string key_name;
  PoolRights rights;
  std::string key_prefix;
  WallTime expiry_time;
};

// Returns "rk1.CLAIMS.SIGNATURE".
std::string sign_token(const ScopedToken& token, std::string_view s3_secret);

// Checks only the syntax. Call verify_token() before trusting any field.
S3Result<ScopedToken> parse_token(std::string_view text);
S3Result<void> verify_token(const ScopedToken& token, std::string_view text,
                            std::string_view s3_secret, WallTime current_time);

}  // namespace reckon::gateway
