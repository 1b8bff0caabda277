#pragma once

#include <map>

#include "protocol/propagation_delay.h"
#include "runtime/task.h"

namespace reckon {

// The node's copy of the cluster's access keys. It is kept in memory only.
class AccessKeyTable {
 public:
  // Returns false, and changes nothing, unless `key_set` is newer than the table.
  bool replace_keys(const AccessKeySet& key_set) {
    if (key_set.version <= version_) return false;
    version_ = key_set.version;
    keys_.clear();
    for (const AccessKey& key : key_set.keys) keys_[key.name] = std::make_shared<AccessKey>(key);
    return true;
  }

  // Returns false, and changes nothing, unless `delta` leads from the table to a newer version.
  bool apply_delta(const AccessKeyDelta& delta) {
    if (delta.base_version > version_ || delta.version <= version_) return false;
    version_ = delta.version;
    for (const auto& [name, key] : delta.keys) {
      keys_.erase(name);
      if (key) keys_[name] = std::make_shared<AccessKey>(*key);
    }
    return true;
  }

  // Returns null for an unknown key.
  std::shared_ptr<const AccessKey> find_key(std::string_view name) const {
    const auto entry = keys_.find(name);
    return entry == keys_.end() ? nullptr : entry->second;
  }

  // The table has every change that was committed before `send_time`, that of a heartbeat.
  void record_confirmation(MonotonicTime send_time, MonotonicTime reply_time) {
    confirmation_time_ = std::max(confirmation_time_.value_or(send_time), send_time);
    const Duration latency = std::min(reply_time - send_time, kMaxConfirmationLatency);
    next_confirmation_deadline_ =
        std::max(next_confirmation_deadline_, reply_time + latency + kPropagationDelay);
  }

  // Returns false if the table may lack a key or a right that was acknowledged before `time`.
  bool is_current(MonotonicTime time) const {
    return confirmation_time_ && has_acknowledged_changes(*confirmation_time_, time);
  }

  // On a slow link every confirmation is too old when it arrives, but a later one covers `time`.
  // Waits for that one while confirmations keep arriving, and otherwise for `min_timeout`. Returns
  // is_current(time).
  Task<bool> wait_until_current(Scheduler& scheduler, MonotonicTime time,
                                Duration min_timeout) const {
    while (!is_current(time) &&
           scheduler.get_time() < std::max(time + min_timeout, next_confirmation_deadline_)) {
      co_await sleep_for(scheduler, kPollInterval);
    }
    co_return is_current(time);
  }

  // 0 before the first set.
  uint64_t get_version() const { return version_; }

 private:
  static constexpr Duration kPollInterval = 50ms;
  // A longer latency results from a pause of the process.
  static constexpr Duration kMaxConfirmationLatency = 3s;

  uint64_t version_ = 0;
  std::optional<MonotonicTime> confirmation_time_;
  MonotonicTime next_confirmation_deadline_;
  std::map<std::string, std::shared_ptr<const AccessKey>, std::less<>> keys_;
};

}  // namespace reckon
