#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/endian/conversion.hpp>
#include <concepts>
#include <string_view>

#include "common/ids.h"

namespace reckon {

// The first byte of an index key. docs/formats.md lists the rows of each table.
enum class IndexTable : char {
  Checkpoint = 'c',
  Shards = 'h',
  Locations = 'l',
  Objects = 'o',
  Requests = 'r',
  Sequences = 's',
  // Only in an index of format version 1.
  Tombstones = 't',
};

// The other tables are read only through cursors.
inline bool supports_lookup(std::string_view key) {
  const auto table = static_cast<IndexTable>(key.front());
  return table == IndexTable::Objects || table == IndexTable::Shards ||
         table == IndexTable::Checkpoint;
}

// A table byte followed by strings and big-endian integers, so that keys sort by their fields.
class IndexKey {
 public:
  template <typename... Fields>
  explicit IndexKey(IndexTable table, const Fields&... fields) {
    append_field(static_cast<uint8_t>(table));
    (append_field(fields), ...);
  }

  operator std::string_view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  void append_field(std::string_view text) {
    const size_t offset = bytes_.size();
    bytes_.resize(offset + text.size(), boost::container::default_init);
    text.copy(bytes_.data() + offset, text.size());
  }

  void append_field(std::unsigned_integral auto number) {
    boost::endian::native_to_big_inplace(number);
    append_field({reinterpret_cast<const char*>(&number), sizeof(number)});
  }

  boost::container::small_vector<char, 128> bytes_;
};

inline IndexKey make_object_row_key(PoolId pool, std::string_view key) {
  return IndexKey(IndexTable::Objects, pool.value, key);
}

inline std::pair<PoolId, std::string_view> parse_object_row_key(std::string_view row_key) {
  const auto* const pool = reinterpret_cast<const unsigned char*>(&row_key[sizeof(IndexTable)]);
  return {PoolId{boost::endian::load_big_u32(pool)},
          row_key.substr(sizeof(IndexTable) + sizeof(PoolId))};
}

}  // namespace reckon
