#include "protocol/gateway_messages.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "common/assertion.h"

namespace reckon {

std::optional<std::string> derive_s3_secret(const AccessKey& key) {
  if (key.role != Role::Client && key.role != Role::Admin) return std::nullopt;
  constexpr std::string_view kLabel = "reckon s3 secret 1";
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  const uint8_t* const output =
      HMAC(EVP_sha256(), key.secret.data(), key.secret.size(),
           reinterpret_cast<const uint8_t*>(kLabel.data()), kLabel.size(), digest.data(), nullptr);
  RECKON_ASSERT(output != nullptr, "OpenSSL cannot compute HMAC-SHA256");
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace reckon
