#include "config/secret.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/rand.h>

#include <algorithm>

#include "common/assertion.h"
#include "common/result.h"
#include "runtime/access_key.h"

namespace reckon {

std::string generate_secret() {
  std::string secret(AccessKey::kSecretSize, '\0');
  const int status = RAND_priv_bytes(reinterpret_cast<uint8_t*>(secret.data()), secret.size());
  RECKON_ASSERT(status == 1, "OpenSSL's random generator failed");
  return secret;
}

std::string format_secret(std::string_view secret) {
  return absl::BytesToHexString({secret.data(), secret.size()});
}

Result<std::string> parse_secret(std::string_view text) {
  constexpr size_t kDigitCount = 2 * AccessKey::kSecretSize;
  if (text.size() != kDigitCount || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid secret of {} characters: expected {} hexadecimal digits",
                      text.size(), kDigitCount);
  }
  return absl::HexStringToBytes({text.data(), text.size()});
}

}  // namespace reckon
