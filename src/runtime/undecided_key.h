#pragma once

#include <memory>

#include "runtime/access_key.h"

namespace reckon {

// A KeyLookup returns this for a name that it does not know while its keys may be incomplete. The
// peer's connection then fails with ConnectFailed, which it retries, and not with AccessDenied. The
// key has no secret, so it authenticates nobody.
inline const std::shared_ptr<const AccessKey>& get_undecided_key() {
  static const auto key = std::make_shared<const AccessKey>();
  return key;
}

}  // namespace reckon
