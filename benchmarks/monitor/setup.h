#pragma once

// What the processes of the monitor benchmark share.

#include <atomic>
#include <filesystem>

#include "common/assertion.h"
#include "config/secret.h"
#include "net/tls_transport.h"
#include "rpc/leader_connection.h"

namespace reckon {

inline constexpr uint32_t kMonitorCount = 3;
inline constexpr uint32_t kZoneCount = 3;
inline constexpr uint32_t kRackSize = 40;
inline constexpr uint32_t kMaxNodeCount = 10'000;
// One thread has too little time, and one process too few descriptors, for many more.
inline constexpr uint32_t kNodesPerProcess = 500;
inline constexpr Duration kPollInterval = 5ms;

struct Arguments {
  std::filesystem::path directory;
  uint16_t base_port = 7100;
  uint32_t node_count = 1000;
  uint32_t pg_count = 32768;
  // About as many pgs as have a member in one rack of 25.
  uint32_t concurrency = 4096;
  bool is_coded = false;
};

struct Setup {
  uint32_t count_node_processes() const {
    return (arguments.node_count + kNodesPerProcess - 1) / kNodesPerProcess;
  }

  Arguments arguments;
  std::vector<Address> addresses;
  AccessKey monitor_key{"monitor", generate_secret(), Role::Monitor};
  AccessKey node_key{"node", generate_secret(), Role::Node};
  AccessKey admin_key{"admin", generate_secret(), Role::Admin};
};

inline uint32_t get_zone_index(NodeId id) { return id.value / kRackSize % kZoneCount; }

struct NodeProcessProgress {
  static constexpr uint32_t kOtherLiveness = kZoneCount + 1;

  // Of the process's map.
  std::atomic<Epoch> epoch;
  // That map has every node, and exactly those of this zone are down; kZoneCount if none is.
  std::atomic<uint32_t> down_zone_index = kOtherLiveness;
  // The epoch under which all pgs of the process have peered.
  std::atomic<Epoch> peered_epoch;
};

// In memory that all processes share.
struct Progress {
  // The nodes of this zone send nothing.
  std::atomic<uint32_t> silent_zone_index = kZoneCount;
  std::atomic<bool> may_register = false;
  std::atomic<bool> may_verify_slots = false;
  std::array<NodeProcessProgress, kMaxNodeCount / kNodesPerProcess> node_processes;
  // Registrations, requests about pg records, or slot updates.
  std::atomic<uint64_t> operation_count = 0;
  // The slot tables that nodes have read after a notification.
  std::atomic<uint64_t> read_table_count = 0;
  std::atomic<uint64_t> heartbeat_count = 0;
  // The heartbeats that got a lease in time to replace the previous one.
  std::atomic<uint64_t> renewal_count = 0;
  std::atomic<Duration> max_heartbeat_latency;
  std::atomic<uint64_t> election_count = 0;
  // The winner of the last election.
  std::atomic<uint32_t> leader_index = 0;
  // For each monitor, the CPU time of the thread that runs its event loop.
  std::array<std::atomic<Duration>, kMonitorCount> loop_cpu_times;
  // The most CPU time that a monitor has used between two runs of a timer.
  std::atomic<Duration> max_stall;
};

inline void raise_maximum(std::atomic<Duration>& maximum, Duration value) {
  Duration current = maximum;
  while (value > current && !maximum.compare_exchange_weak(current, value)) {
  }
}

struct Caller {
  Caller(EventLoop& loop, const AccessKey& key, const std::vector<Address>& addresses)
      : transport(loop, key), messenger(loop, transport), leader(loop, messenger, addresses) {}

  template <typename Request>
  Task<typename Request::Reply> call_leader(Request request, Duration attempt_timeout = 1s) {
    auto reply = co_await leader.call_leader(std::move(request), {10min, attempt_timeout});
    RECKON_ASSERT(reply, "{}", reply.error().message);
    co_return std::move(reply->body);
  }

  TlsTransport transport;
  Messenger messenger;
  LeaderConnection leader;
};

}  // namespace reckon
