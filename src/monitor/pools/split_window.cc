#include "monitor/pools/split_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "monitor/liveness/busy_latency.h"

namespace reckon {
namespace {

// Each batch makes every node save its map. Batches are therefore rare, and not tiny.
constexpr Duration kBatchPause = 1s;
constexpr double kNodesPerMinMovingChild = 64;
constexpr double kNodesPerInitialMovingChild = 16;
constexpr Duration kLimitDoublingTime = 3s;
constexpr Duration kLimitHalvingTime = 2s;

}  // namespace

void SplitWindow::record_sample(const Sample& sample, Duration elapsed) {
  if (!sample.latency) {
    *this = {};
    return;
  }
  // The leader may have waited for a commit for any time, in which it observed nothing.
  elapsed = std::min(elapsed, kBatchPause);
  const auto compute_factor = [&](Duration doubling_time) {
    return std::exp2(1.0 * elapsed / doubling_time);
  };
  const auto node_count = static_cast<double>(sample.node_count);
  const auto moving_count = static_cast<double>(sample.moving_child_count);
  const double min_limit = std::max(1.0, node_count / kNodesPerMinMovingChild);
  if (!baseline_) {
    baseline_ = sample.latency;
    limit_ = std::max(min_limit, node_count / kNodesPerInitialMovingChild);
  }
  const bool was_late = std::exchange(is_late_, *sample.latency > compute_max_latency(*baseline_));
  if (moving_count <= min_limit) baseline_ = raise_baseline(*baseline_, elapsed);
  baseline_ = std::min(baseline_, sample.latency);

  // The children of a small pg may move between two samples.
  const double used_count =
      std::max(moving_count, remaining_pause_ > 0s ? static_cast<double>(last_batch_size_) : 0);
  remaining_pause_ -= std::min(remaining_pause_, elapsed);
  if (is_late_ && used_count > 0) {
    limit_ = std::max(min_limit, limit_ / (was_late ? compute_factor(kLimitHalvingTime) : 2));
  } else if (!is_late_ && limit_ <= 2 * used_count) {
    limit_ *= compute_factor(kLimitDoublingTime);
  }
}

void SplitWindow::record_batch(size_t parent_count) {
  if (!baseline_) return;
  last_batch_size_ = parent_count;
  remaining_pause_ = kBatchPause;
}

std::optional<uint32_t> SplitWindow::get_limit() const {
  if (!baseline_) return std::nullopt;
  return static_cast<uint32_t>(limit_);
}

}  // namespace reckon
