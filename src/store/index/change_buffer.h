#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory_resource>
#include <optional>
#include <vector>

#include "store/index/hashed_key.h"
#include "store/index/index.h"

namespace reckon {

// Index changes since a checkpoint, as short runs that are sorted while they are still in the CPU
// cache. A change costs about one cache miss, against a dozen in a tree. An empty value marks an
// erased key.
class ChangeBuffer {
 public:
  void add_change(std::string_view key, std::string_view value);
  uint64_t get_change_count() const { return change_count_; }
  // Returns about the most that the changes take in a table file.
  uint64_t get_byte_count() const { return byte_count_; }
  std::optional<std::string_view> find_value(const HashedKey& key) const;

  // Must be called between add_change() and open_cursor().
  void sort_last_run();
  // Returns the last change of each key that starts with `prefix`, including erased keys.
  std::unique_ptr<IndexCursor> open_cursor(const std::string& prefix) const;

 private:
  struct Change {
    std::string_view get_key() const { return {bytes, key_size}; }
    std::string_view get_value() const { return {bytes + key_size, value_size}; }

    const char* bytes;
    uint32_t value_size;
    uint16_t key_size;
    // Orders the unsorted changes by age.
    uint16_t number;
  };

  // A container for RowCursor.
  struct Run : std::vector<Change> {
    const_iterator lower_bound(std::string_view key) const;
  };

  std::pmr::monotonic_buffer_resource arena_;
  // Oldest first. Each is sorted and has unique keys, except the end of the last one.
  std::vector<Run> runs_{1};
  uint16_t unsorted_count_ = 0;
  absl::flat_hash_map<HashedKey, std::string_view, HashedKey::Hash> values_;
  uint64_t change_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace reckon
