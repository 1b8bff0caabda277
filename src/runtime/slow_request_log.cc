#include "runtime/slow_request_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/event_counter.h"

namespace reckon {

bool SlowRequestLog::admit_record(MonotonicTime time) {
  RECKON_COUNT_EVENT("slow_request");
  if (time >= interval_end_time_) {
    interval_end_time_ = time + kInterval;
    record_count_ = 0;
  }
  if (record_count_ == kMaxRecordCount) {
    ++suppressed_count_;
    return false;
  }
  ++record_count_;
  return true;
}

void SlowRequestLog::write_record(const SlowRequest& request) {
  Duration total_duration{};
  std::string stage_fields;
  for (const auto& [name, duration] : request.stages) {
    total_duration += duration;
    if (duration >= 1ms) stage_fields += fmt::format(" {}_ms={}", name, duration / 1ms);
  }
  spdlog::warn(
      "slow request operation={} key={:?} client={} duration_ms={} stage={}{} {} "
      "suppressed_count={}",
      request.operation_name, request.key_name, request.client_address, total_duration / 1ms,
      std::ranges::max(request.stages, {}, &StageDuration::duration).name, stage_fields,
      request.details, std::exchange(suppressed_count_, 0));
}

}  // namespace reckon
