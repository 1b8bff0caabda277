#include "runtime/access_key.h"

#include <algorithm>

namespace reckon {
namespace {

bool matches_pool(std::string_view pattern, std::string_view pool_name) {
  return pattern == "*" || pattern == pool_name;
}

bool grants_access(const NarrowRights& rights, std::string_view pool_name, PoolAccess access) {
  if (!matches_pool(rights.pool_name, pool_name)) return false;
  if (access == PoolAccess::Read) return rights.can_read;
  return rights.can_write && (access == PoolAccess::Write || rights.can_delete);
}

}  // namespace

std::string_view describe_access(PoolAccess access) {
  if (access == PoolAccess::Delete) return "delete or overwrite";
  return access == PoolAccess::Read ? "read" : "write";
}

std::vector<NarrowRights> AccessKey::list_rights() const {
  std::vector<NarrowRights> all_rights;
  all_rights.reserve(pool_rights.size() + narrow_rights.size());
  for (const PoolRights& rights : pool_rights) {
    all_rights.push_back(
        {rights.pool_name, "", rights.can_read, rights.can_write, /*can_delete=*/rights.can_write});
  }
  all_rights.insert(all_rights.end(), narrow_rights.begin(), narrow_rights.end());
  return all_rights;
}

bool AccessKey::has_access(std::string_view pool_name, std::string_view prefix,
                           PoolAccess access) const {
  if (role != Role::Client) return role == Role::Admin || role == Role::Gateway;
  const auto covers_pool = [&](const PoolRights& rights) {
    return matches_pool(rights.pool_name, pool_name) &&
           (access == PoolAccess::Read ? rights.can_read : rights.can_write);
  };
  const auto covers_prefix = [&](const NarrowRights& rights) {
    return grants_access(rights, pool_name, access) && prefix.starts_with(rights.prefix);
  };
  return std::ranges::any_of(pool_rights, covers_pool) ||
         std::ranges::any_of(narrow_rights, covers_prefix);
}

bool AccessKey::has_access_to_any_prefix(std::string_view pool_name, PoolAccess access) const {
  if (has_pool_access(pool_name, access)) return true;
  return role == Role::Client &&
         std::ranges::any_of(narrow_rights, [&](const NarrowRights& rights) {
           return grants_access(rights, pool_name, access);
         });
}

}  // namespace reckon
