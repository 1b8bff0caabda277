#pragma once

#include <string_view>

#include "common/erasure_profile.h"
#include "reckon/error.h"

namespace reckon {

// Parses "8+3". Whitespace around the numbers is ignored.
Result<ErasureProfile> parse_erasure_profile(std::string_view text);

// Fails with InvalidArgument if `profile` would be less durable than the locators of a pool with
// `replica_count`, or would save no space.
Result<void> check_erasure_profile(ErasureProfile profile, size_t replica_count);

}  // namespace reckon
