#pragma once

// A stored key is one KeySpace byte followed by a name. The chunks of a large object, and the
// marker that tracks their upload, are ordinary objects in the same pg as the object itself.

#include <cstdint>
#include <string>
#include <string_view>

namespace reckon {

inline constexpr size_t kMaxNameSize = 1024;

enum class KeySpace : char {
  // The name is the user's key.
  Object = 'o',
  // The name starts with the 8-byte hash of the user's key.
  Chunk = 'c',
  Upload = 'u',
  Receipt = 'r',
};

std::string make_object_key(std::string_view name);

// Returns the prefix of the keys in `space` that are in the same pg as the object with `key_hash`.
std::string make_internal_prefix(KeySpace space, uint64_t key_hash);

bool is_valid_key(std::string_view key);

// These require a valid key.
KeySpace get_key_space(std::string_view key);
uint64_t get_key_hash(std::string_view key);

}  // namespace reckon
