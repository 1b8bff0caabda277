#pragma once

#include <absl/container/btree_set.h>

#include <cstring>

#include "store/index.h"

namespace reckon {

// A key and a value in one allocation.
class IndexRow {
 public:
  IndexRow(std::string_view key, std::string_view value)
      : bytes_(std::make_unique_for_overwrite<char[]>(key.size() + value.size())),
        key_size_(key.size()),
        value_size_(value.size()) {
    key.copy(bytes_.get(), key_size_);
    value.copy(bytes_.get() + key_size_, value_size_);
  }

  std::string_view get_key() const { return {bytes_.get(), key_size_}; }
  std::string_view get_value() const { return {bytes_.get() + key_size_, value_size_}; }

  // Containers compare and hash rows by their keys.
  operator std::string_view() const { return get_key(); }

 private:
  std::unique_ptr<char[]> bytes_;
  uint32_t key_size_;
  uint32_t value_size_;
};

// Rows in key order.
class SortedRows {
  struct KeyOrder {
    using is_transparent = void;
    bool operator()(std::string_view left, std::string_view right) const { return left < right; }
  };

 public:
  using Container = absl::btree_set<IndexRow, KeyOrder>;

  const IndexRow* find_row(std::string_view key) const;
  void put_row(std::string_view key, std::string_view value);
  void erase_row(std::string_view key) { rows_.erase(key); }
  // Returns a cursor over the keys that start with `prefix`.
  std::unique_ptr<IndexCursor> open_cursor(std::string prefix) const;
  const Container& get_rows() const { return rows_; }

 private:
  Container rows_;
};

}  // namespace reckon
