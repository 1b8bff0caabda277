#pragma once

#include <optional>

#include "protocol/object.h"
#include "protocol/witness.h"
#include "runtime/file_system.h"
#include "runtime/task.h"

namespace reckon {

// The node's WitnessState and its durable copy in the file "witness".
//
// The file has two 4 KiB slots that are overwritten alternately, so an update costs one write and a
// torn write leaves the previous state. A write waits for free space, and any other failure stops
// the process.
class WitnessFile {
 public:
  // An admitted stamp is written within `write_delay` even if nobody waits for it.
  WitnessFile(Scheduler& scheduler, Duration write_delay);

  // Loads the file, or creates it. Call this first. Blocks.
  Result<void> load_state(FileSystem& file_system);

  // May be ahead of the file.
  const WitnessState& get_state() const { return state_; }
  const WitnessState& get_durable_state() const { return durable_state_; }

  // As WitnessState::admit_stamp(), but it also refuses a stamp of another lineage than the highest
  // commit, whose sender may lack that commit. It passes such a stamp to the lineage listener.
  [[nodiscard]] bool admit_stamp(const CommitStamp& stamp);
  void set_lineage_listener(Callback<const CommitStamp&> listener) {
    lineage_listener_ = std::move(listener);
  }
  // As WitnessState::admit_stamp(). The sender of `stamp` has accounted for the highest commit.
  [[nodiscard]] bool admit_verified_stamp(const CommitStamp& stamp);
  // The lineages that lead to the highest commit or, after a fence or a leader of release 0.3, to
  // an earlier one. Empty if no leader has sent any.
  const std::vector<Lineage>& get_ancestors() const { return ancestors_; }
  // Returns whether they lead to the highest commit.
  bool has_current_ancestors() const;
  // They reach the disk with the next write.
  void set_ancestors(std::vector<Lineage> ancestors) { ancestors_ = std::move(ancestors); }
  // `count` is that of a map in the lineage of the highest commit.
  void record_monitor_count(uint32_t count);
  void raise_min_generation(uint64_t generation);

  // The file also keeps the cluster time, to within a few seconds. A restart of all servers could
  // otherwise take it back so far that nodes refuse the request ids of running clients.
  ClusterTime get_cluster_time() const { return cluster_time_; }
  void record_cluster_time(ClusterTime time);

  // Returns once the state at the time of the call is durable. Concurrent calls share writes.
  Task<void> sync_state();
  // Completes at the end of a write, which it starts even if the state is already durable.
  Future<> rewrite_state();
  // Returns the duration of the last write, or of the write in progress if that is longer.
  Duration get_write_latency() const {
    return std::max(last_write_latency_,
                    write_start_time_ ? scheduler_.get_time() - *write_start_time_ : 0s);
  }

 private:
  Task<void> save_ancestors();
  void start_write();
  Task<void> write_slot();

  Scheduler& scheduler_;
  Duration write_delay_;
  std::shared_ptr<File> file_;
  WitnessState state_;
  WitnessState durable_state_;
  std::vector<Lineage> ancestors_;
  ClusterTime cluster_time_;
  ClusterTime durable_cluster_time_;
  // The number of the write that holds `durable_state_`. Its parity selects the slot.
  uint64_t write_number_ = 0;
  bool is_writing_ = false;
  // Empty between the attempts of a write that waits for free space, too.
  std::optional<MonotonicTime> write_start_time_;
  Duration last_write_latency_{};
  std::vector<Callback<>> write_waiters_;
  Callback<const CommitStamp&> lineage_listener_ = [](const CommitStamp&) {};
  Timer write_timer_;
  TaskScope tasks_;
};

}  // namespace reckon
