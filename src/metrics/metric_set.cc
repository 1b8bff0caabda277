#include "metrics/metric_set.h"

#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "common/event_counter.h"

namespace reckon {

using prometheus::MetricType;

prometheus::ClientMetric& MetricSet::add_sample(const std::string& name, const std::string& help,
                                                MetricType type, Labels labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) family = families_.insert(family, {name, help, type});
  return family->metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
}

void MetricSet::add_gauge(const std::string& name, const std::string& help, double value,
                          Labels labels) {
  add_sample(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void MetricSet::add_counter(const std::string& name, const std::string& help, double value,
                            Labels labels) {
  add_sample(name, help, MetricType::Counter, std::move(labels)).counter.value = value;
}

void MetricSet::add_duration_histogram(const std::string& name, const std::string& help,
                                       std::span<const Duration> bounds,
                                       std::span<const uint64_t> counts, Duration total,
                                       Labels labels) {
  auto& histogram = add_sample(name, help, MetricType::Histogram, std::move(labels)).histogram;
  histogram.sample_sum = total / 1.0s;
  for (size_t index = 0; index < counts.size(); ++index) {
    histogram.sample_count += counts[index];
    const double bound =
        index < bounds.size() ? bounds[index] / 1.0s : std::numeric_limits<double>::infinity();
    histogram.bucket.push_back({histogram.sample_count, bound});
  }
}

void MetricSet::add_process_metrics() {
  add_counter("process_cpu_seconds_total", "User and system CPU time.",
              static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  add_gauge("process_resident_memory_bytes", "Resident memory.",
            resident_page_count * getpagesize());
  for (const auto& [event, count] : get_event_counts()) {
    add_counter("reckon_events_total", "Infrequent events, by name.", count, {{"event", event}});
  }
}

std::string MetricSet::format_text() const {
  return prometheus::TextSerializer().Serialize(families_);
}

}  // namespace reckon
