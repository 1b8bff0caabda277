#include "node/map_follower.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "protocol/monitor_messages.h"

namespace reckon {
namespace {

// More than one, so that a silent peer does not prevent catching up from another.
constexpr size_t kMaxConcurrentFetchCount = 3;

}  // namespace

MapFollower::MapFollower(const NodeOptions& options, Scheduler& scheduler, Messenger& messenger)
    : options_(options),
      scheduler_(scheduler),
      messenger_(messenger),
      history_(options.map_history) {}

void MapFollower::add_listener(Callback<const MapPointer&> listener) {
  listeners_.push_back(std::move(listener));
}

void MapFollower::set_boot_id(BootId boot_id) {
  if (map_) return;
  boot_id_ = boot_id;
  if (history_.get_map() && apply_map(history_.get_map())) resume_waiters();
}

void MapFollower::apply_update(const MapUpdate& update) {
  if (update.encoded.empty()) return;
  const Result<std::vector<MapPointer>> maps = history_.apply_update(update);
  if (has_error_code(maps, ErrorCode::MapConflict)) return scheduler_.stop_with_error(maps.error());
  if (!maps) {
    RECKON_COUNT_EVENT("node_map_update_discarded");
    spdlog::warn("discarded a map update: {}", maps.error().message);
    return;
  }
  if (maps->empty()) return;
  pending_maps_.insert(pending_maps_.end(), maps->begin(), maps->end());
  apply_pending_maps();
}

void MapFollower::apply_pending_maps() {
  while (!pending_maps_.empty()) {
    const MapPointer map = pending_maps_.front();
    if (can_prepare_map(*map) && !prepare_map_(map)) {
      RECKON_COUNT_EVENT("node_map_preparation_continued");
      preparation_timer_.start(options_.pg.map_slice_interval, [this] { apply_pending_maps(); });
      break;
    }
    pending_maps_.pop_front();
    if (!apply_map(map)) return;
  }
  resume_waiters();
}

// Pgs that the preparer has moved and pgs that it has not must find the same pools and nodes.
bool MapFollower::can_prepare_map(const ClusterMap& map) const {
  const ClusterMap& newest_map = *history_.get_map();
  return prepare_map_ && map_ && map.get_epoch().value == map_->get_epoch().value + 1 &&
         map.get_liveness(options_.node_id).boot_id == boot_id_ &&
         newest_map.get_shared_settings() == map_->get_shared_settings() &&
         newest_map.get_shared_topology() == map_->get_shared_topology();
}

bool MapFollower::verify_stamp(MapStamp stamp) {
  const Result<void> result = history_.check_stamp(stamp);
  if (!result) scheduler_.stop_with_error(result.error());
  return result.has_value();
}

bool MapFollower::apply_map(const MapPointer& map) {
  const BootId listed_boot_id = map->get_liveness(options_.node_id).boot_id;
  const bool precedes_registration = boot_id_ == BootId{} || (!map_ && listed_boot_id < boot_id_);
  if (precedes_registration) return true;
  if (listed_boot_id != boot_id_) {
    RECKON_COUNT_EVENT("node_superseded");
    const std::string cause =
        map->find_node(options_.node_id) == nullptr
            ? "the node was removed from the cluster"
            : fmt::format("another process registered with boot id {}", listed_boot_id);
    scheduler_.stop_with_error({ErrorCode::AlreadyExists,
                                fmt::format("storage node {} with boot id {} stops at epoch {}: {}",
                                            options_.node_id, boot_id_, map->get_epoch(), cause)});
    return false;
  }
  spdlog::info("applied map epoch={} hash={:016x}", map->get_epoch(), map->get_stamp().hash);
  map_ = map;
  for (auto& listener : listeners_) listener(map);
  return true;
}

void MapFollower::record_current_epoch(Epoch epoch, MonotonicTime time) {
  if (get_epoch() >= epoch && confirmation_time_ < time) confirmation_time_ = time;
}

std::optional<Duration> MapFollower::get_max_map_age() const {
  if (!confirmation_time_) return std::nullopt;
  return add_drift_margin(scheduler_.get_time() - *confirmation_time_);
}

void MapFollower::resume_waiters() {
  while (!waiters_.empty() && waiters_.begin()->first.first <= get_epoch()) {
    waiters_.extract(waiters_.begin()).mapped()();
  }
}

Task<bool> MapFollower::wait_for_epoch(Epoch epoch, Duration timeout) {
  if (epoch <= get_epoch()) co_return true;
  const Future<> wake_up;
  const std::pair key(epoch, ++wait_count_);
  waiters_.emplace(key, wake_up.get_callback());
  const absl::Cleanup remove_waiter = [&] { waiters_.erase(key); };
  Timer timer(scheduler_);
  timer.start(timeout, wake_up.get_callback());
  co_await wake_up;
  co_return epoch <= get_epoch();
}

Task<bool> MapFollower::catch_up_with_peer(MapStamp stamp, NodeId peer) {
  if (stamp.epoch > get_epoch()) {
    if (stamp.epoch > history_.get_stamp().epoch &&
        fetch_sources_.size() < kMaxConcurrentFetchCount && fetch_sources_.insert(peer).second) {
      tasks_.spawn(fetch_updates(peer));
    }
    if (!co_await wait_for_epoch(stamp.epoch, options_.map_wait_timeout)) co_return false;
  }
  co_return verify_stamp(stamp);
}

Task<void> MapFollower::fetch_updates(NodeId peer) {
  // The peer may advance, and show this node a still newer epoch, while a fetch is in flight.
  while (const NodeInfo* node = map_->find_node(peer)) {
    RECKON_COUNT_EVENT("node_map_fetched_from_peer");
    const auto reply = co_await messenger_.call(
        {peer, node->address}, GetMapRequest{history_.get_stamp(), /*needs_every_epoch=*/true}, {});
    if (!reply || reply->map_update.encoded.empty()) break;
    apply_update(reply->map_update);
    if (waiters_.empty() || history_.get_stamp().epoch < reply->map_stamp.epoch) break;
  }
  fetch_sources_.erase(peer);
}

}  // namespace reckon
