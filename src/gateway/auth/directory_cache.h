#pragma once

#include <mutex>

#include "protocol/gateway_messages.h"
#include "rpc/leader_connection.h"

namespace reckon::gateway {

// The monitors confirm a change of keys or buckets after 400 ms, so a gateway has it by then.
inline constexpr Duration kDirectoryPollInterval = 100ms;

using DirectoryPointer = std::shared_ptr<const GatewayDirectory>;

// The newest keys and buckets that the monitors have sent. Thread-safe.
class DirectoryCache {
 public:
  DirectoryPointer get_directory() const;

  // `leader` belongs to the calling thread.
  Task<Result<void>> refresh_directory(LeaderConnection& leader, Duration timeout);

 private:
  mutable std::mutex mutex_;
  DirectoryPointer directory_ = std::make_shared<GatewayDirectory>();
};

}  // namespace reckon::gateway
