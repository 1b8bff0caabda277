#include "node/datagram_service.h"

#include "protocol/map_age.h"
#include "protocol/peer_messages.h"

namespace reckon {

DatagramService::DatagramService(const NodeOptions& options, Messenger& messenger,
                                 MapFollower& maps, const ClusterClock& clock,
                                 const AccessKeyTable& keys)
    : sender_(messenger, maps, clock),
      server_(
          messenger, clock,
          {.node_id = options.node_id,
           .message_types = {PingRequest::kType, GetMapRequest::kType, ReadRequest::kType,
                             MutateRequest::kType, AppendRequest::kType, CommitNotice::kType},
           .key_lookup = std::bind_front(&AccessKeyTable::find_key, &keys),
           .handle_reply = std::bind_front(&PeerDatagramSender::handle_reply_datagram, &sender_),
           .get_current_map = [&maps] {
             return is_current_map_age(maps.get_max_map_age()) ? maps.get_map() : nullptr;
           }}) {
  maps.add_listener([this, &options, &maps](const MapPointer& /*map*/) {
    if (!std::exchange(has_started_, true))
      server_.listen(options.listen_address, maps.get_boot_id());
  });
}

}  // namespace reckon
