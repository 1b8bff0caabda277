#pragma once

#include <deque>

#include "protocol/monitor_messages.h"

namespace reckon {

// The names of the access keys that the recent versions changed. It is not part of a snapshot.
class KeyChangeIndex {
 public:
  // `keys` directly follows `previous_keys` in the log.
  void record_change(const AccessKeySet& previous_keys, const AccessKeySet& keys);

  // Returns nothing if `base_version` is not a recent one. `keys` is the current set.
  std::optional<AccessKeyDelta> make_delta(uint64_t base_version, const AccessKeySet& keys) const;

 private:
  struct Change {
    uint64_t base_version = 0;
    std::vector<std::string> names;
  };

  std::deque<Change> changes_;
};

}  // namespace reckon
