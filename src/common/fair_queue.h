#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <string>

namespace reckon {

// Gives each access key an equal share of the cost that is dequeued, and keeps the order within a
// key. This is self-clocked fair queuing: items leave in the order of their virtual finish times.
//
// A key that has used less than its share accumulates up to `max_credit`. Items that its credit
// covers precede all others.
template <typename Item>
class FairQueue {
 public:
  explicit FairQueue(uint64_t max_credit = 0) : max_credit_(max_credit) {}

  bool is_empty() const { return items_.empty(); }
  // Returns whether the credit of its key covers the next item.
  bool has_credited_item() const { return !is_empty() && items_.begin()->first < virtual_time_; }

  // Returns whether `key_name` has less than half the mean count of the keys with items.
  bool is_below_share(std::string_view key_name) const {
    const auto key = keys_.find(to_absl(key_name));
    const size_t item_count = key == keys_.end() ? 0 : key->second.item_count;
    return 2 * item_count * active_key_count_ < items_.size();
  }

  void push_item(std::string_view key_name, uint64_t cost, Item item) {
    if (keys_.size() >= max_key_count_) erase_idle_keys();
    KeyState& key = keys_[to_absl(key_name)];
    if (key.item_count++ == 0) ++active_key_count_;
    key.finish_time = std::max(key.finish_time, get_min_start_time()) + cost;
    items_.emplace(key.finish_time, Entry{&key, cost, std::move(item)});
  }

  // Requires that the queue is not empty, and that an item without `is_charged` is its only one.
  Item pop_item(bool is_charged = true) {
    auto node = items_.extract(items_.begin());
    if (is_charged) {
      virtual_time_ = std::max(virtual_time_, node.key());
    } else {
      node.mapped().key->finish_time -= node.mapped().cost;
    }
    if (--node.mapped().key->item_count == 0) --active_key_count_;
    return std::move(node.mapped().item);
  }

 private:
  static constexpr size_t kMinKeyCount = 64;

  struct KeyState {
    // Of the key's last item.
    uint64_t finish_time = 0;
    size_t item_count = 0;
  };

  struct Entry {
    KeyState* key;
    uint64_t cost;
    Item item;
  };

  static absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }
  uint64_t get_min_start_time() const { return std::max(virtual_time_, max_credit_) - max_credit_; }

  // A key with the full credit equals one that is absent.
  void erase_idle_keys() {
    absl::erase_if(keys_, [this](const auto& key) {
      return key.second.item_count == 0 && key.second.finish_time <= get_min_start_time();
    });
    max_key_count_ = kMinKeyCount + 2 * keys_.size();
  }

  const uint64_t max_credit_;
  absl::node_hash_map<std::string, KeyState> keys_;
  size_t max_key_count_ = kMinKeyCount;
  // The keys with items.
  size_t active_key_count_ = 0;
  absl::btree_multimap<uint64_t, Entry> items_;
  uint64_t virtual_time_ = 0;
};

}  // namespace reckon
