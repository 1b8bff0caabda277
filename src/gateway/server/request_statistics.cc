#include "gateway/server/request_statistics.h"

#include <algorithm>

namespace reckon::gateway {

void RequestStatistics::record_request(std::string_view operation_name, unsigned status,
                                       Duration latency, uint64_t data_bytes) {
  const std::lock_guard lock(mutex_);
  Counters& counters = operations_[operation_name];
  counters.record_latency(latency);
  counters.data_bytes += data_bytes;
  ++counters.status_counts[status];
}

void RequestStatistics::add_to_total(RequestStatistics& total) const {
  const std::scoped_lock lock(mutex_, total.mutex_);
  for (const auto& [name, counters] : operations_) {
    Counters& sum = total.operations_[name];
    std::ranges::transform(sum.latency_counts, counters.latency_counts, sum.latency_counts.begin(),
                           std::plus());
    sum.total_latency += counters.total_latency;
    sum.data_bytes += counters.data_bytes;
    for (const auto& [status, count] : counters.status_counts) sum.status_counts[status] += count;
  }
}

void RequestStatistics::add_metrics(MetricSet& metrics) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, counters] : operations_) {
    const MetricSet::Labels::value_type operation{"operation", std::string(name)};
    for (const auto& [status, count] : counters.status_counts) {
      metrics.add_counter("reckon_gateway_requests_total", "Answered requests.", count,
                          {operation, {"status", std::to_string(status)}});
    }
    metrics.add_counter("reckon_gateway_body_bytes_total", "Bytes of request and response bodies.",
                        counters.data_bytes, {operation});
    metrics.add_duration_histogram("reckon_gateway_request_duration_seconds",
                                   "Time from a request's first byte until its response is sent.",
                                   Counters::kLatencyBounds, counters.latency_counts,
                                   counters.total_latency, {operation});
  }
}

}  // namespace reckon::gateway
