#pragma once

#include "client/client_core.h"
#include "gateway/auth/directory_cache.h"

namespace reckon::gateway {

// Keeps a DirectoryCache current: its contents, its lease, and the addresses of the monitors, which
// it takes from the map of the storage nodes. Not thread-safe.
class DirectoryPoller {
 public:
  // `gateway_name` is unique to this process, and shown to the operator. `timeout` bounds each
  // poll.
  DirectoryPoller(Scheduler& scheduler, Messenger& messenger, ClientCore& client,
                  DirectoryCache& directory, std::vector<Address> monitor_addresses,
                  std::string gateway_name, Duration timeout);

  // Fetches the directory and the map once.
  Task<Result<void>> connect_to_cluster();
  void start_polling();
  // Tells the leader that this gateway serves no more requests. After a failure, the leader removes
  // its name once it has been silent for long enough.
  Task<Result<void>> stop_polling();

  // Returns the time since the leader confirmed the directory.
  Duration get_directory_age() const;
  // Fails once that time exceeds kDirectoryLeaseDuration.
  Result<void> check_health() const;

 private:
  Task<Result<void>> refresh_directory();
  Task<Result<void>> refresh_map(Duration timeout);
  Task<void> poll_leader();
  Task<void> poll_map();
  Task<void> poll_nodes();
  Task<void> ask_nodes_for_leader(MapPointer map);

  Scheduler& scheduler_;
  Messenger& messenger_;
  ClientCore& client_;
  DirectoryCache& directory_;
  LeaderConnection leader_;
  const std::string gateway_name_;
  const Duration timeout_;
  TaskScope tasks_;
};

}  // namespace reckon::gateway
