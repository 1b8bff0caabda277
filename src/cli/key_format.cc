#include "cli/key_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace reckon {
namespace {

std::vector<std::string> list_pools_with_right(const AccessKey& key, bool PoolRights::* right) {
  std::vector<std::string> pool_names;
  if (key.role == Role::Admin || key.role == Role::Gateway) pool_names.emplace_back("*");
  for (const PoolRights& rights : key.pool_rights) {
    if (rights.*right) pool_names.push_back(rights.pool_name);
  }
  return pool_names;
}

}  // namespace

Json make_key_json(const AccessKey& key) {
  return {{"name", key.name},
          {"role", get_role_name(key.role)},
          {"read", list_pools_with_right(key, &PoolRights::can_read)},
          {"write", list_pools_with_right(key, &PoolRights::can_write)}};
}

Json make_key_array(const std::vector<AccessKey>& keys) {
  Json array = Json::array();
  for (const AccessKey& key : keys) array.push_back(make_key_json(key));
  return array;
}

void print_key_table(const std::vector<AccessKey>& keys) {
  std::vector<TableRow> rows{{"KEY", "ROLE", "READ", "WRITE"}};
  for (const AccessKey& key : keys) {
    const auto format_pools = [&](bool PoolRights::* right) {
      const std::vector<std::string> pool_names = list_pools_with_right(key, right);
      return pool_names.empty() ? "-" : fmt::format("{}", fmt::join(pool_names, ","));
    };
    rows.push_back({key.name, get_role_name(key.role), format_pools(&PoolRights::can_read),
                    format_pools(&PoolRights::can_write)});
  }
  print_table(rows);
}

}  // namespace reckon
