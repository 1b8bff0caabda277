#pragma once

// Lets a starting client get its first map from a storage node while the monitors have a backlog of
// handshakes. See journal/client-start.md.

#include "datagram/wire_format.h"
#include "map/cluster_map.h"
#include "protocol/monitor_messages.h"
#include "runtime/scheduler.h"

namespace reckon::datagram {

// A datagram to a monitor, under derive_seed_secret(). It has no effect, so it may be replayed.
struct SeedRequest {
  static constexpr MessageType kType{405};
  static constexpr size_t kMaxSeedCount = 3;
  struct Reply {
    // Random storage nodes that are up, at least one.
    std::vector<BootstrapRequest::Seed> seeds;
  };

  // No reply is larger than its request, so that a replay with a forged source amplifies nothing.
  std::string padding = std::string(400, ' ');
};

// Answers the SeedRequests that reach a monitor's port while handshakes wait for the monitor.
// Without a backlog, the client's connection is the shorter way.
class SeedService {
 public:
  // `get_map` may return null.
  SeedService(Scheduler& scheduler, Transport& transport, KeyLookup key_lookup,
              std::function<MapPointer()> get_map);
  SeedService(const SeedService&) = delete;
  ~SeedService() { host_.set_receiver(nullptr); }

  // After a failure, which it logs, clients wait for their connections.
  void listen(const Address& address);

 private:
  void handle_datagram(const UdpEndpoint& source, std::string_view datagram);
  SeedRequest::Reply draw_seeds(const ClusterMap& map);

  Scheduler& scheduler_;
  const Transport& transport_;
  DatagramHost& host_;
  const KeyLookup key_lookup_;
  const std::function<MapPointer()> get_map_;
  // When a request last found waiting handshakes.
  MonotonicTime backlog_time_ = MonotonicTime::min();
};

}  // namespace reckon::datagram
