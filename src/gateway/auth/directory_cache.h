#pragma once

#include <atomic>
#include <mutex>

#include "gateway/auth/directory_lease.h"
#include "rpc/leader_connection.h"

namespace reckon::gateway {

// The monitors confirm a change of keys or buckets after 400 ms, so a gateway has it by then.
inline constexpr Duration kDirectoryPollInterval = 100ms;

using DirectoryPointer = std::shared_ptr<const GatewayDirectory>;

// The newest keys and buckets that the monitors have sent. Thread-safe.
class DirectoryCache {
 public:
  DirectoryPointer get_directory() const;

  DirectoryLease get_lease() const;

  // `scheduler` and `leader` belong to the calling thread. Only DirectoryPoller sets
  // `gateway_name`.
  Task<Result<void>> refresh_directory(Scheduler& scheduler, LeaderConnection& leader,
                                       Duration timeout, std::string gateway_name = {});
  // Returns that of the leader that last confirmed the directory.
  uint64_t get_confirmed_rebuild_number() const { return rebuild_number_; }
  // `epoch` is that of a map. The directory has no lease while it is from before the rebuild that
  // `epoch` follows, because the storage nodes keep serving beside such monitors.
  void record_epoch(Epoch epoch);
  // Records `epoch`, because a node's reply can be the first sign of a rebuild. Fails with
  // Unavailable if a directory with `rebuild_number` is from before one.
  Result<void> check_rebuild_number(uint64_t rebuild_number, Epoch epoch);
  // See DirectoryLease.
  void record_node_answers(const NodeAnswers& answers);
  // Waits for a poll or two, as after a pause of the process. Fails with Unavailable.
  Task<Result<void>> wait_for_lease(Scheduler& scheduler) const;

  void set_monitor_addresses(std::vector<Address> addresses);
  // Gives `leader` the addresses that were set last, if any.
  void update_monitor_addresses(LeaderConnection& leader) const;

  // Waits for a refresh that began after this call, and so has every change committed before it.
  // It starts none, so that requests cannot load the monitors. Fails with Unavailable.
  Task<Result<void>> wait_until_current(Scheduler& scheduler, Duration timeout) const;

 private:
  std::atomic<uint64_t> started_refresh_count_ = 0;
  // The highest number, counted from 1, of a refresh that has succeeded.
  std::atomic<uint64_t> finished_refresh_number_ = 0;
  mutable std::mutex mutex_;
  DirectoryPointer directory_ = std::make_shared<GatewayDirectory>();
  DirectoryLease lease_;
  // These change only under `mutex_`. The second is the highest one of any map.
  std::atomic<uint64_t> rebuild_number_ = 0;
  std::atomic<uint64_t> min_rebuild_number_ = 0;
  std::vector<Address> monitor_addresses_;
};

}  // namespace reckon::gateway
