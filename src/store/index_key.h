#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/endian/conversion.hpp>
#include <concepts>
#include <string_view>

namespace reckon {

// The first byte of an index key. docs/formats.md lists the rows of each table.
enum class IndexTable : char {
  Checkpoint = 'c',
  Objects = 'o',
  Requests = 'r',
  Sequences = 's',
  Tombstones = 't',
};

// A table byte followed by strings and big-endian integers, so that keys sort by their fields.
class IndexKey {
 public:
  template <typename... Fields>
  explicit IndexKey(IndexTable table, const Fields&... fields) : bytes_{static_cast<char>(table)} {
    (append_field(fields), ...);
  }

  operator std::string_view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  void append_field(std::string_view text) {
    bytes_.insert(bytes_.end(), text.begin(), text.end());
  }

  void append_field(std::unsigned_integral auto number) {
    boost::endian::native_to_big_inplace(number);
    append_field({reinterpret_cast<const char*>(&number), sizeof(number)});
  }

  absl::InlinedVector<char, 128> bytes_;
};

}  // namespace reckon
