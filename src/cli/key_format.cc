#include "cli/key_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace reckon {
namespace {

std::vector<std::string> list_scopes(const AccessKey& key, bool NarrowRights::* right) {
  std::vector<std::string> scopes;
  if (key.role == Role::Admin || key.role == Role::Gateway) scopes.emplace_back("*");
  for (const NarrowRights& rights : key.list_rights()) {
    // An early release accepted a prefix in the name of the pool, where it grants nothing.
    const bool names_pool = rights.pool_name.find('/') == std::string::npos;
    if (rights.*right && names_pool) scopes.push_back(rights.format_scope());
  }
  return scopes;
}

bool is_no_delete_key(const AccessKey& key) {
  return list_scopes(key, &NarrowRights::can_write) != list_scopes(key, &NarrowRights::can_delete);
}

}  // namespace

Json make_key_json(const AccessKey& key) {
  return {{"name", key.name},
          {"role", get_role_name(key.role)},
          {"read", list_scopes(key, &NarrowRights::can_read)},
          {"write", list_scopes(key, &NarrowRights::can_write)},
          {"no_delete", is_no_delete_key(key)}};
}

Json make_key_array(const std::vector<AccessKey>& keys) {
  Json array = Json::array();
  for (const AccessKey& key : keys) array.push_back(make_key_json(key));
  return array;
}

void print_key_table(const std::vector<AccessKey>& keys) {
  std::vector<TableRow> rows{{"KEY", "ROLE", "READ", "WRITE"}};
  for (const AccessKey& key : keys) {
    const auto format_scopes = [&](bool NarrowRights::* right) {
      const std::vector<std::string> scopes = list_scopes(key, right);
      return scopes.empty() ? "-"
                            : escape_control_characters(fmt::format("{}", fmt::join(scopes, ",")));
    };
    rows.push_back(
        {key.name, get_role_name(key.role), format_scopes(&NarrowRights::can_read),
         format_scopes(&NarrowRights::can_write) + (is_no_delete_key(key) ? " (no delete)" : "")});
  }
  print_table(rows);
}

}  // namespace reckon
