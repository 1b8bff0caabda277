#pragma once

#include <optional>

#include "protocol/stored_key.h"

namespace reckon {

// Returns the least string that sorts after every string that starts with `prefix`, which has a
// byte below 0xff.
std::string get_prefix_end(std::string_view prefix);

// Returns the least string that sorts after `key`.
std::string get_key_successor(std::string_view key);

// The stored keys that start with `prefix` and are not less than `start_key`.
struct KeyRange {
  std::string prefix;
  std::string start_key;
  // If not empty, keys are grouped by the text up to its first occurrence after `prefix`.
  std::string delimiter;

  // Returns the group of `key`, including the delimiter, if it is in one.
  std::optional<std::string_view> find_common_prefix(std::string_view key) const;
  // Returns where a listing continues after `key`: past the key, or past its whole group.
  std::string get_next_start_key(std::string_view key) const;

  bool is_valid() const;
};

}  // namespace reckon
