#include "node/peer_health.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "protocol/latency_limit.h"

namespace reckon {

PeerHealth::PeerHealth(PeerHealthOptions options, MonotonicTime now)
    : options_(options), last_poll_time_(now), window_end_time_(now + options.window) {}

void PeerHealth::record_response(NodeId peer_id, Duration latency, bool has_answered,
                                 MonotonicTime now) {
  detect_own_stall(now);
  Peer& peer = peers_[peer_id];
  const MonotonicTime start_time = now - latency;
  if (start_time < std::max(stall_end_time_, peer.reset_time)) return;
  peer.total_latency += latency;
  ++peer.response_count;
  if (latency > kMinSlowLatency && start_time >= peer.slow_exchange_end_time) {
    ++peer.slow_exchange_count;
    peer.slow_exchange_end_time = now;
  }
  if (has_answered) {
    peer.last_answer_time = peer.silent_until = now;
    peer.failure_time.reset();
  } else if (peer.last_answer_time <= start_time) {
    if (!peer.failure_time) {
      spdlog::info("no answer from peer={}", peer_id);
      peer.failure_time = now;
    }
    // No exchange may follow that could refute a first failure, so its report must lapse before the
    // monitors act on it.
    const bool is_repeated = start_time >= *peer.failure_time;
    peer.silent_until = std::max(peer.silent_until, now + options_.window / (is_repeated ? 1 : 2));
  }
}

void PeerHealth::advance_map(const MapPointer& map, MonotonicTime now) {
  for (auto& [peer_id, peer] : peers_) {
    if (map_->get_liveness(peer_id) != map->get_liveness(peer_id)) {
      peer = {.reset_time = now};
    }
  }
  map_ = map;
}

std::vector<NodeId> PeerHealth::list_failing_peers(MonotonicTime now) {
  detect_own_stall(now);
  last_poll_time_ = now;
  if (now >= window_end_time_) {
    close_window();
    window_end_time_ = now + options_.window;
  }
  std::vector<NodeId> failing_peers;
  for (const auto& [peer_id, peer] : peers_) {
    if ((now < peer.silent_until || peer.is_slow) && map_->get_liveness(peer_id).is_up) {
      failing_peers.push_back(peer_id);
    }
  }
  return failing_peers;
}

void PeerHealth::detect_own_stall(MonotonicTime now) {
  if (now - last_poll_time_ <= options_.max_poll_interval) return;
  RECKON_COUNT_EVENT("node_event_loop_stalled");
  spdlog::warn("the event loop was stalled duration_ms={}", (now - last_poll_time_) / 1ms);
  last_poll_time_ = stall_end_time_ = now;
}

Duration PeerHealth::compute_median_latency() const {
  std::vector<Duration> means;
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.response_count > 0) means.push_back(peer.total_latency / peer.response_count);
  }
  return compute_lower_median(std::move(means));
}

void PeerHealth::close_window() {
  const Duration median = compute_median_latency();
  const Duration limit = get_latency_limit(median);
  for (auto& [peer_id, peer] : peers_) {
    const bool is_window_slow = peer.total_latency > limit * peer.response_count;
    if (is_window_slow) {
      ++peer.slow_window_count;
    } else if (peer.response_count > 0) {
      peer.slow_window_count = peer.slow_exchange_count = 0;
    }
    const bool was_slow = peer.is_slow;
    peer.is_slow = is_window_slow && peer.slow_window_count >= options_.slow_window_count &&
                   peer.slow_exchange_count >= options_.slow_exchange_count;
    if (peer.is_slow && !was_slow) {
      RECKON_COUNT_EVENT("node_slow_peer");
      spdlog::warn("reporting slow peer={} mean_latency_ms={} median_of_peers_ms={}", peer_id,
                   peer.total_latency / peer.response_count / 1ms, median / 1ms);
    }
    peer.total_latency = {};
    peer.response_count = 0;
  }
}

}  // namespace reckon
