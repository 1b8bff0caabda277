#include "client/attempts/service_order.h"

#include <algorithm>

#include "client/attempts/durations.h"
#include "common/event_counter.h"

namespace reckon {
namespace {

// The counts of a closed loop differ by less than this constant plus a tenth.
constexpr int64_t kCountTolerance = 4;

// Returns 1 if operations have started faster than replies have arrived, -1 if slower, or else 0.
int compare_rates(ServiceOrder::Counts first, ServiceOrder::Counts last) {
  const int64_t reply_count = last.reply_count - first.reply_count;
  const int64_t difference = last.operation_count - first.operation_count - reply_count;
  if (std::abs(difference) <= kCountTolerance + reply_count / 10) return 0;
  return difference > 0 ? 1 : -1;
}

}  // namespace

void ServiceOrder::record_reply(MonotonicTime time) {
  if (last_reply_time_ < time - durations::kOutage) service_start_time_ = time;
  last_reply_time_ = time;
  ++counts_.reply_count;
}

void ServiceOrder::record_grant(Counts initial_counts, MonotonicTime start_time, Duration timeout,
                                MonotonicTime time) {
  if (is_newest_first(time)) {
    overload_->final_counts = counts_;
    return;
  }
  if (overload_ && time > overload_->end_time + timeout) overload_.reset();
  const bool is_overloaded = overload_
                                 ? time > overload_->end_time + timeout / 20 &&
                                       compare_rates(overload_->final_counts, counts_) != 0
                                 : time - std::max(start_time, service_start_time_) > timeout / 2 &&
                                       compare_rates(initial_counts, counts_) > 0;
  if (!is_overloaded || last_reply_time_ < time - durations::kOutage) return;
  RECKON_COUNT_EVENT("client_window_serves_newest_first");
  overload_ = {time + timeout, counts_};
}

}  // namespace reckon
