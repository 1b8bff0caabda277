#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/units.h"

namespace reckon {

// The samples of one scrape. Modules keep plain counters, which are copied here only on demand, so
// that metrics add no atomic operation or lookup to a request.
class MetricSet {
 public:
  // Names and values.
  using Labels = std::vector<std::pair<std::string, std::string>>;

  // Samples with the same name form one family. `help` has no backslash or line break.
  void add_gauge(const std::string& name, const std::string& help, double value,
                 const Labels& labels = {});
  void add_counter(const std::string& name, const std::string& help, double value,
                   const Labels& labels = {});
  // `counts` is not cumulative. It has one element for each bound and one for larger values.
  void add_duration_histogram(const std::string& name, const std::string& help,
                              std::span<const Duration> bounds, std::span<const uint64_t> counts,
                              Duration total, const Labels& labels);

  // Adds the CPU time, resident memory and event counters of this process.
  void add_process_metrics();

  // Returns the Prometheus text exposition format.
  std::string format_text() const;

 private:
  // Returns the text of the family, to which the caller appends samples.
  std::string& add_family(const std::string& name, const std::string& help, std::string_view type);

  std::map<std::string, std::string> family_texts_;
};

}  // namespace reckon
