#pragma once

#include <string>
#include <string_view>

#include "reckon/error.h"

namespace reckon {

// Returns AccessKey::kSecretSize bytes from OpenSSL's cryptographic generator.
std::string generate_secret();

// The text form of a secret is 64 hexadecimal digits. Errors never quote `text`.
std::string format_secret(std::string_view secret);
Result<std::string> parse_secret(std::string_view text);

}  // namespace reckon
