#pragma once

#include <span>
#include <string_view>

#include "common/units.h"

namespace reckon {

struct StageDuration {
  std::string_view name;
  Duration duration{};
};

struct SlowRequest {
  std::string_view operation_name;
  std::string_view key_name;
  std::string_view client_address;
  // Further `name=value` pairs, with users' text escaped.
  std::string_view details;
  // Not empty. The durations add up to that of the request.
  std::span<const StageDuration> stages;
};

// Logs at most kMaxRecordCount slow requests in each kInterval. Not thread-safe.
class SlowRequestLog {
 public:
  static constexpr int kMaxRecordCount = 20;
  static constexpr Duration kInterval = 10s;

  // Returns whether the caller may call write_record(). If not, the next record counts the request.
  bool admit_record(MonotonicTime time);
  void write_record(const SlowRequest& request);

 private:
  MonotonicTime interval_end_time_ = MonotonicTime::min();
  int record_count_ = 0;
  uint64_t suppressed_count_ = 0;
};

}  // namespace reckon
