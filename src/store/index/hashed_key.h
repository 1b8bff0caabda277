#pragma once

#include <xxhash.h>

#include <string_view>

namespace reckon {

// A key with its hash, so that growing a hash table does not touch the keys.
struct HashedKey {
  struct Hash {
    using is_transparent = void;
    size_t operator()(const HashedKey& key) const { return key.hash; }
  };

  static HashedKey from_text(std::string_view text) {
    return {XXH3_64bits(text.data(), text.size()), text};
  }

  friend bool operator==(const HashedKey&, const HashedKey&) = default;

  size_t hash;
  std::string_view text;
};

}  // namespace reckon
