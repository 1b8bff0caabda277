#pragma once

// The names of pools and keys, and how the log of admin changes prints its subjects.

#include <optional>

#include "map/cluster_map.h"

namespace reckon {

// Fails with InvalidArgument. `kind` is "pool" or "key".
Result<void> validate_name(std::string_view kind, std::string_view name);

// Returns text such as `"videos" (id 7)`.
std::string describe_pool(const ClusterMap& map, PoolId id);

// Returns " NAME=VALUE", or no text if `value` is absent.
template <typename T>
std::string describe_setting(std::string_view name, const std::optional<T>& value) {
  return value ? fmt::format(" {}={}", name, *value) : "";
}

}  // namespace reckon
