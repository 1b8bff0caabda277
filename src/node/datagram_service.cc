#include "node/datagram_service.h"

namespace reckon {

DatagramService::DatagramService(const NodeOptions& options, Messenger& messenger,
                                 MapFollower& maps, const ClusterClock& clock,
                                 const AccessKeyTable& keys)
    : server_(messenger, clock,
              {.node_id = options.node_id,
               .message_types = {PingRequest::kType, GetMapRequest::kType, ReadRequest::kType,
                                 MutateRequest::kType},
               .key_lookup = std::bind_front(&AccessKeyTable::find_key, &keys)}) {
  maps.add_listener([this, &options, &maps](const MapPointer& /*map*/) {
    if (!std::exchange(has_started_, true))
      server_.listen(options.listen_address, maps.get_boot_id());
  });
}

}  // namespace reckon
