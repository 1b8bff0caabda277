#include "datagram/ticket_service.h"

#include "datagram/wire_format.h"

namespace reckon::datagram {
namespace {

Bytes copy_bytes(std::span<const uint8_t> bytes) {
  return Bytes::create(bytes.size(), [&](char* data) { std::ranges::copy(bytes, data); });
}

}  // namespace

Result<TicketRequest::Reply> issue_ticket(DatagramHost& host, ConnectionId connection,
                                          const AccessKey& access_key, bool is_forwarded) {
  const std::optional<IpAddress> ip = host.find_peer_ip(connection);
  if (!ip || is_forwarded) {
    return make_error(ErrorCode::ProtocolError, "a datagram ticket requires a direct connection");
  }
  const std::optional<DatagramHost::IssuingKey> key = host.find_issuing_key();
  const auto* const key_secret = key ? host.find_ticket_key(key->id) : nullptr;
  if (key_secret == nullptr) return make_error(ErrorCode::Unavailable, "no ticket key is known");
  RandomId ticket_id;
  host.fill_random(ticket_id);
  const TicketSecret secret = derive_ticket_secret(*key_secret, ticket_id, access_key, *ip);
  return TicketRequest::Reply{key->id, copy_bytes(ticket_id), access_key.name,
                              copy_bytes(secret.bytes), key->ticket_lifetime};
}

void serve_ticket_requests(Messenger& messenger) {
  messenger.register_handler<TicketRequest>(
      {Role::Client, Role::Admin, Role::Gateway, Role::Node},
      [&messenger](TicketRequest /*request*/, const Responder<TicketRequest::Reply>& responder) {
        responder.send_result(issue_ticket(messenger, responder));
      });
}

}  // namespace reckon::datagram
