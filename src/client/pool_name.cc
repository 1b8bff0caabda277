#include "client/pool_name.h"

namespace reckon {
namespace {

// The monitors allow it in no pool name.
constexpr char kIdSeparator = '@';

}  // namespace

std::string pin_pool_name(std::string_view name, PoolId id) {
  return fmt::format("{}{}{}", name, kIdSeparator, id);
}

std::string quote_pool_name(std::string_view text) {
  const bool has_separator = text.find(kIdSeparator) != std::string_view::npos;
  return has_separator ? pin_pool_name(text, PoolId{}) : std::string(text);
}

std::string_view unpin_pool_name(std::string_view name) {
  return name.substr(0, name.rfind(kIdSeparator));
}

const PoolInfo* resolve_pool_name(const ClusterMap& map, std::string_view name) {
  const PoolInfo* const pool = map.find_pool(unpin_pool_name(name));
  if (pool == nullptr || pool->name.size() == name.size()) return pool;
  return name == pin_pool_name(pool->name, pool->id) ? pool : nullptr;
}

}  // namespace reckon
