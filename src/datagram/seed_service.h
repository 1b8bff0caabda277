#pragma once

// Lets a starting client get its first map from a storage node, so that a burst of clients costs
// the monitors one datagram each, or nothing. See journal/client-start.md.

#include <absl/functional/function_ref.h>

#include "datagram/wire_format.h"
#include "map/cluster_map.h"
#include "protocol/monitor_messages.h"
#include "runtime/scheduler.h"

namespace reckon::datagram {

// A datagram to a monitor or a storage node, under derive_seed_secret(). It has no effect, so it
// may be replayed.
struct SeedRequest {
  static constexpr MessageType kType{405};
  static constexpr size_t kMaxSeedCount = 3;
  struct Reply {
    // Random storage nodes that are up. If it is empty, the client should ask a monitor for the
    // map.
    std::vector<BootstrapRequest::Seed> seeds;
  };

  // No reply is larger than its request, so that a replay with a forged source amplifies nothing.
  std::string padding = std::string(400, ' ');
};

// Replies to `fragment` if it is an authentic SeedRequest. Only then it calls `get_map`, whose
// result supplies the seeds, or is null for an empty reply.
void answer_seed_request(DatagramHost& host, const KeyLookup& key_lookup, const UdpEndpoint& source,
                         const Fragment& fragment, absl::FunctionRef<MapPointer()> get_map);

// Answers the SeedRequests that reach a monitor's port. It names seeds only while many clients
// start, since a monitor that has just answered is otherwise the most reliable source of the map.
class SeedService {
 public:
  // The number of clients that get no seeds in a burst, and in each kInterval.
  static constexpr int kMaxAcceptedClientCount = 16;
  static constexpr Duration kInterval = 100ms;

  // `get_map` may return null.
  SeedService(Scheduler& scheduler, Transport& transport, KeyLookup key_lookup,
              std::function<MapPointer()> get_map);
  SeedService(const SeedService&) = delete;
  ~SeedService() { host_.set_receiver(nullptr); }

  // After a failure, which it logs, clients wait for their connections.
  void listen(const Address& address);

 private:
  void handle_datagram(const UdpEndpoint& source, std::string_view datagram);
  // Returns whether the monitor itself serves the client whose request has just arrived.
  bool accept_client();

  Scheduler& scheduler_;
  const Transport& transport_;
  DatagramHost& host_;
  const KeyLookup key_lookup_;
  const std::function<MapPointer()> get_map_;
  // Each request moves it on by kInterval / kMaxAcceptedClientCount, up to a limit.
  MonotonicTime idle_time_ = MonotonicTime::min();
};

}  // namespace reckon::datagram
