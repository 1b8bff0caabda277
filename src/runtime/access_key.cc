#include "runtime/access_key.h"

#include <algorithm>

namespace reckon {

bool AccessKey::has_pool_access(std::string_view pool_name, PoolAccess access) const {
  if (role != Role::Client) return role == Role::Admin || role == Role::Gateway;
  return std::ranges::any_of(pool_rights, [&](const PoolRights& rights) {
    return (rights.pool_name == "*" || rights.pool_name == pool_name) &&
           (access == PoolAccess::Read ? rights.can_read : rights.can_write);
  });
}

}  // namespace reckon
