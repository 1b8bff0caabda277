#pragma once

#include <map>
#include <mutex>

#include "common/operation_statistics.h"
#include "metrics/metric_set.h"

namespace reckon::gateway {

// Counts answered requests by operation. Thread-safe; each thread has its own, so the lock is
// contended only during a scrape.
class RequestStatistics {
 public:
  // `operation_name` is a literal.
  void record_request(std::string_view operation_name, unsigned status, Duration latency,
                      uint64_t data_bytes);

  void add_to_total(RequestStatistics& total) const;
  void add_metrics(MetricSet& metrics) const;

 private:
  struct Counters : OperationStatistics {
    std::map<unsigned, uint64_t> status_counts;
  };

  mutable std::mutex mutex_;
  std::map<std::string_view, Counters> operations_;
};

}  // namespace reckon::gateway
