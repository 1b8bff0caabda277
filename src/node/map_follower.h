#pragma once

#include <deque>
#include <set>

#include "node/node_options.h"

namespace reckon {

// The node's map. It takes updates from monitors and peers, applies each epoch in order, and lets
// requests wait for an epoch. It applies nothing before the map that contains this process's boot
// id, so the node's epoch never moves backward across a restart.
//
// It stops the process if a trusted sender has another hash for an epoch, or if the map shows that
// this process has been superseded.
class MapFollower {
 public:
  MapFollower(const NodeOptions& options, Scheduler& scheduler, Messenger& messenger);

  // Listeners run in the order in which they were added, before the waiters for that epoch.
  void add_listener(Callback<const MapPointer&> listener);

  // `prepare_map` does a bounded part of the listeners' work for the next epoch, and returns
  // whether that is done. It is called once in each loop iteration until then, so that an epoch
  // that moves many pgs does not delay the heartbeats. It gets only epochs that change nothing but
  // liveness.
  void set_preparer(std::function<bool(const MapPointer&)> prepare_map) {
    prepare_map_ = std::move(prepare_map);
  }

  // 0 before registration.
  BootId get_boot_id() const { return boot_id_; }
  void set_boot_id(BootId boot_id);

  // The last applied map and its epoch: null and 0 until the node has joined.
  const MapPointer& get_map() const { return map_; }
  Epoch get_epoch() const { return map_ ? map_->get_epoch() : Epoch{}; }
  // Everything received, which includes maps from before the node joined. Afterwards its map
  // differs from get_map() at most in liveness.
  const MapHistory& get_history() const { return history_; }

  // The sender of these is a monitor or a storage node.
  void apply_update(const MapUpdate& update);
  // Returns false, after stopping the process, on a conflict.
  bool verify_stamp(MapStamp stamp);

  // Records that the monitors had committed no epoch after `epoch` at `time`.
  void record_current_epoch(Epoch epoch, MonotonicTime time);
  // See ReplyHeader::max_map_age.
  std::optional<Duration> get_max_map_age() const;

  // Returns whether `epoch` was applied within `timeout`. Does not suspend if it already is.
  Task<bool> wait_for_epoch(Epoch epoch, Duration timeout);
  // As NodeServices::wait_for_map().
  Task<bool> catch_up_with_peer(MapStamp stamp, NodeId peer);

 private:
  void apply_pending_maps();
  bool can_prepare_map(const ClusterMap& map) const;
  // Returns false if this process has been superseded.
  bool apply_map(const MapPointer& map);
  void resume_waiters();
  Task<void> fetch_updates(NodeId peer);

  const NodeOptions& options_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  MapHistory history_;
  BootId boot_id_;
  MapPointer map_;
  // Received, and not yet applied.
  std::deque<MapPointer> pending_maps_;
  std::function<bool(const MapPointer&)> prepare_map_;
  Timer preparation_timer_{scheduler_};
  // `map_` includes every change that was committed before this time.
  std::optional<MonotonicTime> confirmation_time_;
  std::vector<Callback<const MapPointer&>> listeners_;
  // Keyed by the awaited epoch and the number of the wait.
  std::map<std::pair<Epoch, uint64_t>, Callback<>> waiters_;
  uint64_t wait_count_ = 0;
  // The peers with a fetch in flight.
  std::set<NodeId> fetch_sources_;
  TaskScope tasks_;
};

}  // namespace reckon
