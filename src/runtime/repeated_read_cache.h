#pragma once

#include <variant>

#include "common/lru_cache.h"
#include "runtime/scheduler.h"

namespace reckon {

// Immutable values that are read repeatedly. An idle process has no use for the saved CPU time, so
// an unused cache releases its memory. See journal/large-object-cache.md.
template <typename Key, typename Value>
class RepeatedReadCache {
 public:
  RepeatedReadCache(Scheduler& scheduler, size_t capacity_bytes)
      : values_(capacity_bytes), recent_misses_(capacity_bytes), idle_timer_(scheduler) {}

  size_t get_size_bytes() const { return values_.get_size_bytes(); }

  const Value* find_value(const Key& key) {
    was_used_ = true;
    return values_.find_value(key);
  }

  // Returns whether `key` also missed within the last `capacity_bytes` of misses. Only such a value
  // is worth inserting, so that values which would be evicted unused displace nothing.
  [[nodiscard]] bool record_miss(const Key& key, size_t size_bytes) {
    schedule_idle_check();
    if (recent_misses_.erase_entry(key)) return true;
    recent_misses_.insert_entry(key, size_bytes, {});
    return false;
  }

  void insert_value(const Key& key, size_t size_bytes, Value value) {
    schedule_idle_check();
    values_.insert_entry(key, size_bytes, std::move(value));
  }

  void erase_value(const Key& key) { values_.erase_entry(key); }
  void erase_all_values() { values_.erase_all_entries(); }

 private:
  static constexpr Duration kIdleCheckInterval = 5s;

  void schedule_idle_check() {
    if (idle_timer_.is_running()) return;
    idle_timer_.start(kIdleCheckInterval, [this] {
      if (std::exchange(was_used_, false)) return schedule_idle_check();
      values_.erase_all_entries();
      recent_misses_.erase_all_entries();
    });
  }

  LruCache<Key, Value> values_;
  // Its entries have the sizes of their values.
  LruCache<Key, std::monostate> recent_misses_;
  bool was_used_ = false;
  Timer idle_timer_;
};

}  // namespace reckon
