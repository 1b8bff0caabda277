#pragma once

#include "node/map_file.h"
#include "node/map_follower.h"
#include "node/node_options.h"
#include "node/witness_file.h"
#include "protocol/rebuild.h"

namespace reckon {

// A storage node's part in a rebuild of the monitors' state.
class StoreReporter {
 public:
  StoreReporter(const NodeOptions& options, Scheduler& scheduler, Messenger& messenger,
                Store& store, WitnessFile& witness, MapFile& map_file, const MapFollower& maps);

  void start_reports();
  // Must precede any change to the store, because a rebuild relies on what was reported.
  void stop_reports() { tasks_.cancel_all(); }

  // Returns whether the node has taken part in a rebuild, and has witnessed no commit since.
  bool awaits_rebuilt_monitors() const;

  // Fails if the monitor that sent `stamp` descends from a rebuild that did not read this store.
  // Its pg records may then have reused the store's sequence numbers, and its map may lack pools
  // that the store holds.
  Result<void> check_rebuild_number(const CommitStamp& stamp) const;
  // Records that the store belongs to the rebuild of `stamp`, which has passed that check. Shard
  // sets have no epoch that would show it. Must precede the node's first map. Blocks.
  Result<void> save_rebuild_number(const CommitStamp& stamp);

 private:
  Task<void> send_reports(Address address);
  Task<Result<void>> exchange_reports(Address address);
  Result<InventoryPage> make_page(uint64_t first_index);
  Task<Result<void>> persist_fence(CommitStamp fence);
  std::optional<uint64_t> find_rebuild_number() const;

  const NodeOptions& options_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  Store& store_;
  WitnessFile& witness_;
  MapFile& map_file_;
  const uint64_t process_nonce_;
  // Spares check_rebuild_number() a scan of the store for every heartbeat.
  mutable uint64_t checked_rebuild_number_ = 0;
  TaskScope tasks_;
  TaskScope summary_tasks_;
};

}  // namespace reckon
