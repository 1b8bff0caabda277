#include "node/peer_connector.h"

#include <set>

#include "map/placement.h"
#include "protocol/peer_messages.h"

namespace reckon {

PeerConnector::PeerConnector(const NodeOptions& options, Messenger& messenger)
    : options_(options), messenger_(messenger) {
  messenger_.register_handler<ConnectRequest>(
      {Role::Node},
      [this](const ConnectRequest& request, const Responder<ConnectRequest::Reply>& responder) {
        if (request.return_address.empty()) return responder.send_reply({});
        messenger_.call(request.return_address, ConnectRequest{}, {options_.peer_connect_timeout},
                        [responder](const Result<ConnectRequest::Reply>& reply) {
                          responder.send_result(reply);
                        });
      });
}

Task<void> PeerConnector::connect_to_peers(MapPointer map, std::vector<PgId> pgs) {
  std::set<NodeId> peers;
  for (const PgId pg : pgs) {
    const ReplicaSet members = compute_replica_set(*map, pg);
    peers.insert(members.begin(), members.end());
  }
  peers.erase(options_.node_id);

  std::vector<Future<Result<ConnectRequest::Reply>>> calls;
  calls.reserve(peers.size());
  for (const NodeId peer : peers) {
    calls.push_back(messenger_.call(map->find_node(peer)->address,
                                    ConnectRequest{options_.advertised_address},
                                    {options_.peer_connect_timeout}));
  }
  for (const auto& call : calls) std::ignore = co_await call;
}

void PeerConnector::advance_map(const MapPointer& map) {
  const MapPointer previous_map = std::exchange(map_, map);
  if (!previous_map) return;
  Transport& transport = messenger_.get_transport();
  const bool has_returned = has_come_up(*previous_map, *map, options_.node_id);
  for (const NodeInfo& node : map->get_nodes()) {
    if (has_returned || has_come_up(*previous_map, *map, node.id)) {
      transport.close_stalled_connections(node.address);
    }
  }
  if (!has_returned) return;
  for (const MonitorInfo& monitor : map->get_monitors()) {
    transport.close_stalled_connections(monitor.address);
  }
}

}  // namespace reckon
