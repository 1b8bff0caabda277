#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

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

  // Containers compare rows by their keys.
  operator std::string_view() const { return get_key(); }

 private:
  std::unique_ptr<char[]> bytes_;
  uint32_t key_size_;
  uint32_t value_size_;
};

}  // namespace reckon
