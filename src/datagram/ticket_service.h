#pragma once

#include "protocol/ticket_messages.h"
#include "rpc/messenger.h"

namespace reckon::datagram {

// Returns a ticket for `access_key` at the peer address of `connection`, and keeps no state.
Result<TicketRequest::Reply> issue_ticket(DatagramHost& host, ConnectionId connection,
                                          const AccessKey& access_key, bool is_forwarded);

// The same for the sender of the request that `responder` answers.
template <typename Reply>
Result<TicketRequest::Reply> issue_ticket(Messenger& messenger, const Responder<Reply>& responder) {
  return issue_ticket(messenger.get_transport().get_datagram_host(), responder.get_connection(),
                      responder.get_peer_key(), responder.is_forwarded());
}

// Answers each TicketRequest.
void serve_ticket_requests(Messenger& messenger);

}  // namespace reckon::datagram
