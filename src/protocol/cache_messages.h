#pragma once

// Between a cache node, which serves the data of a hot object, and the members of the object's pg.
// See journal/hot-objects.md.

#include "protocol/client_messages.h"

namespace reckon {

// Feature level 5. Reads all of the current version of `key`, as a ReadRequest does.
struct CacheFillRequest {
  static constexpr MessageType kType{130};
  using Reply = ReadResult;

  PoolId pool;
  std::string key;

  bool is_valid() const { return is_valid_key(key); }
};

}  // namespace reckon
