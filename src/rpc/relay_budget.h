#pragma once

#include <map>
#include <string>

#include "common/units.h"

namespace reckon {

// Bounds the memory of the calls that a relay has in flight on one kind of channel. Pure.
class RelayBudget {
 public:
  static constexpr size_t kMaxBytesPerKey = 64 * kMiB;
  static constexpr size_t kMaxTotalBytes = 4 * kMaxBytesPerKey;

  // Returns false, and counts nothing, if `size_bytes` would exceed a limit.
  bool try_reserve_bytes(const std::string& key_name, size_t size_bytes) {
    const auto entry = bytes_by_key_.find(key_name);
    const size_t key_bytes = entry == bytes_by_key_.end() ? 0 : entry->second;
    if (key_bytes + size_bytes > kMaxBytesPerKey || total_bytes_ + size_bytes > kMaxTotalBytes) {
      return false;
    }
    bytes_by_key_[key_name] += size_bytes;
    total_bytes_ += size_bytes;
    return true;
  }

  void release_bytes(const std::string& key_name, size_t size_bytes) {
    total_bytes_ -= size_bytes;
    size_t& key_bytes = bytes_by_key_.at(key_name);
    key_bytes -= size_bytes;
    if (key_bytes == 0) bytes_by_key_.erase(key_name);
  }

 private:
  std::map<std::string, size_t> bytes_by_key_;
  size_t total_bytes_ = 0;
};

}  // namespace reckon
