#include "metrics/metric_set.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "common/event_counter.h"

namespace reckon {

namespace {

std::string format_sample(const std::string& name, const MetricSet::Labels& labels, double value) {
  if (labels.empty()) return fmt::format("{} {}\n", name, value);
  std::vector<std::string> label_texts;
  label_texts.reserve(labels.size());
  for (const auto& [label_name, label_value] : labels) {
    label_texts.push_back(fmt::format(
        R"({}="{}")", label_name,
        absl::StrReplaceAll(label_value, {{"\\", R"(\\)"}, {"\"", R"(\")"}, {"\n", R"(\n)"}})));
  }
  return fmt::format("{}{{{}}} {}\n", name, fmt::join(label_texts, ","), value);
}

}  // namespace

std::string& MetricSet::add_family(const std::string& name, const std::string& help,
                                   std::string_view type) {
  std::string& text = family_texts_[name];
  if (text.empty()) text = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  return text;
}

void MetricSet::add_gauge(const std::string& name, const std::string& help, double value,
                          const Labels& labels) {
  add_family(name, help, "gauge") += format_sample(name, labels, value);
}

void MetricSet::add_counter(const std::string& name, const std::string& help, double value,
                            const Labels& labels) {
  add_family(name, help, "counter") += format_sample(name, labels, value);
}

void MetricSet::add_duration_histogram(const std::string& name, const std::string& help,
                                       std::span<const Duration> bounds,
                                       std::span<const uint64_t> counts, Duration total,
                                       const Labels& labels) {
  std::string& text = add_family(name, help, "histogram");
  Labels bucket_labels = labels;
  std::string& bound = bucket_labels.emplace_back("le", "").second;
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < counts.size(); ++index) {
    cumulative_count += counts[index];
    bound = index < bounds.size() ? fmt::to_string<double>(bounds[index] / 1.0s) : "+Inf";
    text += format_sample(name + "_bucket", bucket_labels, cumulative_count);
  }
  text += format_sample(name + "_count", labels, cumulative_count);
  text += format_sample(name + "_sum", labels, total / 1.0s);
}

void MetricSet::add_process_metrics() {
  add_gauge("reckon_build_info", "1, with the release as a label.", 1,
            {{"version", RECKON_VERSION}});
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
  std::string text;
  for (const auto& [name, family_text] : family_texts_) text += family_text;
  return text;
}

}  // namespace reckon
