#pragma once

#include <cstddef>
#include <list>
#include <map>

namespace reckon {

// Evicts the least recently used entries while their sizes total more than `capacity_bytes`. `Key`
// is ordered. Not thread-safe.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  size_t get_capacity_bytes() const { return capacity_bytes_; }
  size_t get_size_bytes() const { return size_bytes_; }

  // Counts as a use. The result is null, or valid until the entry is erased or evicted.
  Value* find_value(const Key& key) {
    const auto row = index_.find(key);
    if (row == index_.end()) return nullptr;
    entries_.splice(entries_.end(), entries_, row->second);
    return &row->second->value;
  }

  // Replaces any entry of `key`. A value that is larger than the capacity is not kept.
  void insert_entry(const Key& key, size_t size_bytes, Value value) {
    erase_entry(key);
    if (size_bytes > capacity_bytes_) return;
    while (size_bytes_ + size_bytes > capacity_bytes_) erase_entry(entries_.front().key);
    index_[key] = entries_.insert(entries_.end(), {key, size_bytes, std::move(value)});
    size_bytes_ += size_bytes;
  }

  // Returns whether the entry existed.
  bool erase_entry(const Key& key) {
    const auto row = index_.extract(key);
    if (row.empty()) return false;
    size_bytes_ -= row.mapped()->size_bytes;
    entries_.erase(row.mapped());
    return true;
  }

  void erase_all_entries() { *this = LruCache(capacity_bytes_); }

 private:
  struct Entry {
    Key key;
    size_t size_bytes = 0;
    Value value;
  };

  size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  // The most recently used is the last.
  std::list<Entry> entries_;
  std::map<Key, typename std::list<Entry>::iterator> index_;
};

}  // namespace reckon
