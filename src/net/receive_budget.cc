#include "net/receive_budget.h"

#include "common/event_counter.h"
#include "common/result.h"

namespace reckon::net {

ReceiveBudget::ReceiveBudget(Scheduler& scheduler, ReceiveBudgetOptions options,
                             std::function<size_t(ConnectionId)> count_missing_bytes,
                             Callback<ConnectionId> on_admitted, Callback<ConnectionId> on_stalled)
    : options_(options),
      count_missing_bytes_(std::move(count_missing_bytes)),
      on_admitted_(std::move(on_admitted)),
      on_stalled_(std::move(on_stalled)),
      timer_(scheduler) {}

Result<bool> ReceiveBudget::record_frame(ConnectionId connection, const std::string& key_name,
                                         size_t size_bytes) {
  if (const auto entry = frames_.find(connection); entry != frames_.end()) {
    return entry->second.is_admitted;
  }
  if (size_bytes > options_.max_frame_bytes) {
    return make_error(ErrorCode::ProtocolError,
                      "frame body of {} bytes exceeds the limit of {} for key {:?}", size_bytes,
                      options_.max_frame_bytes, key_name);
  }
  KeyUsage& usage = usages_[key_name];
  if (usage.frame_count >= options_.max_frame_count) {
    return make_error(ErrorCode::Overloaded, "key {:?} already has {} incomplete frames", key_name,
                      usage.frame_count);
  }
  const bool is_admitted =
      size_bytes < kMinBulkSize ||
      (usage.waiters.empty() && usage.admitted_bytes + size_bytes <= options_.max_bytes);
  frames_[connection] = {key_name, size_bytes, count_missing_bytes_(connection), is_admitted};
  ++usage.frame_count;
  if (is_admitted) {
    usage.admitted_bytes += size_bytes;
  } else {
    RECKON_COUNT_EVENT("net_frame_waited_for_budget");
    usage.waiters.push_back(connection);
  }
  schedule_stall_check();
  return is_admitted;
}

void ReceiveBudget::remove_frame(ConnectionId connection) {
  if (frames_.empty()) return;
  const auto entry = frames_.extract(connection);
  if (entry.empty()) return;
  const PartialFrame& frame = entry.mapped();
  KeyUsage& usage = usages_.at(frame.key_name);
  if (frame.is_admitted) {
    usage.admitted_bytes -= frame.size_bytes;
  } else {
    std::erase(usage.waiters, connection);
  }
  admit_waiters(usage);
  if (--usage.frame_count == 0) usages_.erase(frame.key_name);
}

void ReceiveBudget::admit_waiters(KeyUsage& usage) {
  while (!usage.waiters.empty()) {
    const ConnectionId connection = usage.waiters.front();
    PartialFrame& frame = frames_.at(connection);
    if (usage.admitted_bytes + frame.size_bytes > options_.max_bytes) return;
    usage.waiters.pop_front();
    usage.admitted_bytes += frame.size_bytes;
    frame.is_admitted = true;
    on_admitted_(connection);
  }
}

void ReceiveBudget::schedule_stall_check() {
  if (frames_.empty() || timer_.is_running()) return;
  const Duration interval = options_.contended_stall_timeout / 4;
  timer_.start(interval, [this, interval] {
    close_stalled_connections(interval);
    schedule_stall_check();
  });
}

void ReceiveBudget::close_stalled_connections(Duration elapsed) {
  std::vector<ConnectionId> stalled_connections;
  for (auto& [connection, frame] : frames_) {
    if (!frame.is_admitted) continue;
    const size_t missing_bytes = count_missing_bytes_(connection);
    const bool has_grown = std::exchange(frame.missing_bytes, missing_bytes) != missing_bytes;
    frame.stall_duration = has_grown ? 0s : frame.stall_duration + elapsed;
    const bool is_contended = !usages_.at(frame.key_name).waiters.empty();
    if (frame.stall_duration >
        (is_contended ? options_.contended_stall_timeout : options_.stall_timeout)) {
      stalled_connections.push_back(connection);
    }
  }
  for (const ConnectionId connection : stalled_connections) {
    RECKON_COUNT_EVENT("net_incomplete_frame_timed_out");
    on_stalled_(connection);
  }
}

}  // namespace reckon::net
