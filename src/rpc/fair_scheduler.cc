#include "rpc/fair_scheduler.h"

namespace reckon {
namespace {

// The weight of the latest read in the mean is the inverse of this.
constexpr uint64_t kAverageReadCount = 8;
// Beyond this count, all means start anew.
constexpr size_t kMaxKeyCount = 65'536;

}  // namespace

bool FairScheduler::detect_key_contention(const std::string& key_name, MonotonicTime time) {
  if (key_name != last_key_name_) {
    if (last_key_name_) key_contention_end_time_ = time + options_.key_contention_duration;
    last_key_name_ = key_name;
  }
  return time < key_contention_end_time_;
}

uint64_t FairScheduler::estimate_read_size(const std::string& key_name,
                                           const ByteRange& range) const {
  const auto mean = mean_read_sizes_.find(key_name);
  if (mean == mean_read_sizes_.end()) return 0;
  return std::min({mean->second, range.length, range.length_limit});
}

void FairScheduler::record_read_size(const std::string& key_name, uint64_t size_bytes) {
  if (size_bytes == 0) return;
  if (mean_read_sizes_.size() > kMaxKeyCount) mean_read_sizes_.clear();
  uint64_t& mean = mean_read_sizes_.try_emplace(key_name, size_bytes).first->second;
  mean = (mean * (kAverageReadCount - 1) + size_bytes) / kAverageReadCount;
}

}  // namespace reckon
