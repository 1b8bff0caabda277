#include "monitor/liveness/join_queue.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "monitor/liveness/busy_latency.h"

namespace reckon {
namespace {

// Must stay below LeaderCallOptions::attempt_timeout.
constexpr Duration kJoinCollectionTime = 500ms;

}  // namespace

Task<bool> JoinQueue::wait_for_admission(NodeId id) {
  if (context_.state.get_map()->find_node(id) != nullptr) co_return true;
  if (waiters_.empty()) {
    if (!measure_latency()) co_return true;
    timer_.start(kJoinCollectionTime, [this] { resume_waiters(); });
  }
  const Future<bool> is_admitted;
  waiters_.emplace(id, is_admitted.get_callback());
  co_return co_await is_admitted;
}

std::optional<Duration> JoinQueue::measure_latency() const {
  return measure_busy_node_latency(*context_.state.get_map(), liveness_.get_detector());
}

void JoinQueue::resume_waiters() {
  size_t batch_size = waiters_.size();
  if (const std::optional<Duration> latency = measure_latency()) {
    const size_t node_count = context_.state.get_map()->get_nodes().size();
    batch_size = std::min(
        batch_size, pacer_.decide_batch_size(node_count, *latency, context_.scheduler.get_time()));
  }
  if (batch_size > 0) {
    RECKON_COUNT_EVENT("monitor_join_batch_admitted");
    spdlog::info("admitting {} of {} new nodes", batch_size, waiters_.size());
  }
  for (size_t index = 0; auto& [id, on_done] : std::exchange(waiters_, {})) {
    on_done(index++ < batch_size);
  }
}

}  // namespace reckon
