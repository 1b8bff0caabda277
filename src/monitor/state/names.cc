#include "monitor/state/names.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace reckon {

// Excludes '/', which ends the pool in POOL/KEY, '*', which means every pool in a key's rights, and
// '@', which starts the id in a pinned pool name.
Result<void> validate_name(std::string_view kind, std::string_view name) {
  constexpr size_t kMaxSize = 64;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (!name.empty() && name.size() <= kMaxSize && std::ranges::all_of(name, is_allowed)) return {};
  return make_error(ErrorCode::InvalidArgument,
                    "a {} name must have 1 to {} letters, digits, '-', '_' or '.'", kind, kMaxSize);
}

std::string describe_pool(const ClusterMap& map, PoolId id) {
  const PoolInfo* const pool = map.find_pool(id);
  return pool != nullptr ? fmt::format("{:?} (id {})", pool->name, id) : fmt::format("id {}", id);
}

}  // namespace reckon
