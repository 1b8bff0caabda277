#pragma once

#include <memory>

#include "runtime/access_key.h"
#include "runtime/transport.h"

namespace reckon {

// A KeyLookup returns this for a name that it does not know while its keys may be incomplete. The
// peer's connection then fails with ConnectFailed, which it retries, and not with AccessDenied. The
// key has no secret, so it authenticates nobody.
inline const std::shared_ptr<const AccessKey>& get_undecided_key() {
  static const auto key = std::make_shared<const AccessKey>();
  return key;
}

// Returns whether the keys of `key_lookup` may be incomplete. A wrong secret then proves nothing
// either, because its name may have been revoked and created again. No key has an empty name.
inline bool has_undecided_keys(const KeyLookup& key_lookup) {
  return key_lookup("") == get_undecided_key();
}

}  // namespace reckon
