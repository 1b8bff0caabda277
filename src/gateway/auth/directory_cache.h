#pragma once

#include <atomic>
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
  // Waits for a refresh that began after this call, and so has every change committed before it.
  // It starts none, so that requests cannot load the monitors. Fails with Unavailable.
  Task<Result<void>> wait_until_current(Scheduler& scheduler, Duration timeout) const;

 private:
  std::atomic<uint64_t> started_refresh_count_ = 0;
  // The highest number, counted from 1, of a refresh that has succeeded.
  std::atomic<uint64_t> finished_refresh_number_ = 0;
  mutable std::mutex mutex_;
  DirectoryPointer directory_ = std::make_shared<GatewayDirectory>();
};

}  // namespace reckon::gateway
