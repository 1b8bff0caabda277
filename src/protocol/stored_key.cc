#include "protocol/stored_key.h"

#include <boost/endian/conversion.hpp>

#include "map/placement.h"

namespace reckon {
namespace {

constexpr size_t kInternalPrefixSize = 1 + sizeof(uint64_t);

}  // namespace

std::string make_object_key(std::string_view name) {
  std::string key;
  key.reserve(1 + name.size());
  key.append(1, static_cast<char>(KeySpace::Object)).append(name);
  return key;
}

std::string make_internal_prefix(KeySpace space, uint64_t key_hash) {
  std::string key(kInternalPrefixSize, static_cast<char>(space));
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(&key[1]), key_hash);
  return key;
}

bool is_valid_key(std::string_view key) {
  if (key.size() < 2 || key.size() > 1 + kMaxNameSize) return false;
  const KeySpace space = get_key_space(key);
  return space == KeySpace::Object ||
         ((space == KeySpace::Chunk || space == KeySpace::Upload || space == KeySpace::Receipt) &&
          key.size() >= kInternalPrefixSize);
}

KeySpace get_key_space(std::string_view key) { return static_cast<KeySpace>(key.front()); }

uint64_t get_key_hash(std::string_view key) {
  if (get_key_space(key) == KeySpace::Object) return hash_object_name(key.substr(1));
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&key[1]));
}

}  // namespace reckon
