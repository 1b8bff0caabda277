#pragma once

#include "protocol/peer_messages.h"

namespace reckon {

// A version whose `lifetime` has elapsed by the index and the clocks of one member.
struct ExpiredVersion {
  PgId pg;
  std::string key;
  ObjectVersion version{};
  Lifetime lifetime{};

  bool is_valid() const { return is_valid_key(key); }
};

// From a member to its primary, at feature level 3. Has the members vote on each of `versions`, and
// deletes the confirmed ones through the log unless they have been replaced.
struct ExpireVersionsRequest {
  static constexpr MessageType kType{240};
  struct Reply {
    uint64_t deleted_count = 0;
  };

  std::vector<ExpiredVersion> versions;
  // See Mutation::lifecycle_version.
  uint64_t lifecycle_version = 0;
};

}  // namespace reckon
