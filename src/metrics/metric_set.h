#pragma once

#include <prometheus/metric_family.h>

#include <span>

#include "common/units.h"

namespace reckon {

// The samples of one scrape. Modules keep plain counters, which are copied here only on demand, so
// that metrics add no atomic operation or lookup to a request.
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Samples with the same name form one family.
  void add_gauge(const std::string& name, const std::string& help, double value,
                 Labels labels = {});
  void add_counter(const std::string& name, const std::string& help, double value,
                   Labels labels = {});
  // `counts` is not cumulative. It has one element for each bound and one for larger values.
  void add_duration_histogram(const std::string& name, const std::string& help,
                              std::span<const Duration> bounds, std::span<const uint64_t> counts,
                              Duration total, Labels labels);

  // Adds the CPU time, resident memory and event counters of this process.
  void add_process_metrics();

  // Returns the Prometheus text exposition format.
  std::string format_text() const;

 private:
  prometheus::ClientMetric& add_sample(const std::string& name, const std::string& help,
                                       prometheus::MetricType type, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace reckon
