#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <string>

namespace reckon {

// Gives each access key an equal share of the cost that is dequeued, and keeps the order within a
// key. This is self-clocked fair queuing: items leave in the order of their virtual finish times.
template <typename Item>
class FairQueue {
 public:
  bool is_empty() const { return items_.empty(); }

  // Returns whether `key_name` has less than half the mean count of the keys with items.
  bool is_below_share(const std::string& key_name) const {
    const auto key = keys_.find(key_name);
    const size_t item_count = key == keys_.end() ? 0 : key->second.item_count;
    return 2 * item_count * keys_.size() < items_.size();
  }

  void push_item(const std::string& key_name, uint64_t cost, Item item) {
    auto& key = *keys_.try_emplace(key_name, KeyState{.finish_time = virtual_time_}).first;
    ++key.second.item_count;
    key.second.finish_time += cost;
    items_.emplace(key.second.finish_time, Entry{&key, std::move(item)});
  }

  // Requires that the queue is not empty.
  Item pop_item() {
    auto node = items_.extract(items_.begin());
    virtual_time_ = node.key();
    auto& [key_name, state] = *node.mapped().key;
    if (--state.item_count == 0) keys_.erase(keys_.find(key_name));
    return std::move(node.mapped().item);
  }

 private:
  struct KeyState {
    // Of the key's last item.
    uint64_t finish_time = 0;
    size_t item_count = 0;
  };

  struct Entry {
    std::pair<const std::string, KeyState>* key;
    Item item;
  };

  // Only keys with items.
  absl::node_hash_map<std::string, KeyState> keys_;
  absl::btree_multimap<uint64_t, Entry> items_;
  uint64_t virtual_time_ = 0;
};

}  // namespace reckon
