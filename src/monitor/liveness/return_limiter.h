#pragma once

#include "monitor/monitor_options.h"

namespace reckon {

// Limits the rate at which the nodes of one rack are marked up. Substitutes serve their pgs
// meanwhile, whereas the pgs of a rack that returns in one epoch queue for peering
// (journal/rack-failure.md). Pure.
class ReturnLimiter {
 public:
  explicit ReturnLimiter(const FailureDetectorOptions& options) : options_(options) {}

  // Returns whether a node of `rack` may return at `now`, and counts it if so.
  bool admit_node(const std::string& rack, MonotonicTime now) {
    if (now >= interval_end_time_) {
      interval_end_time_ = now + options_.return_interval;
      node_counts_.clear();
    }
    return ++node_counts_[rack] <= options_.max_returning_node_count;
  }

 private:
  const FailureDetectorOptions& options_;
  MonotonicTime interval_end_time_ = MonotonicTime::min();
  std::map<std::string, size_t> node_counts_;
};

}  // namespace reckon
