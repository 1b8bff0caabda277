#pragma once

#include "runtime/access_key.h"

namespace reckon {

// In the order of Role.
inline const std::vector<std::string>& get_role_names() {
  static const std::vector<std::string> names{"client", "node", "monitor", "admin", "gateway"};
  return names;
}

inline const std::string& get_role_name(Role role) {
  return get_role_names().at(static_cast<size_t>(role));
}

}  // namespace reckon
