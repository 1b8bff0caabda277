#pragma once

#include "common/units.h"
#include "net/descriptor_limit.h"
#include "net/receive_budget.h"

namespace reckon {

struct TlsTransportOptions {
  // At this count, a new connection replaces the least recently used one.
  size_t max_connection_count = get_process_connection_limit();
  // The same for the sockets of all transports in the process. Each transport may keep a few
  // connections regardless, because idle transports do not release theirs.
  size_t max_process_connection_count = get_process_connection_limit();

  // An inbound connection is not read while more than this is queued for it.
  size_t backpressure_threshold_bytes = 4 * kMiB;
  // Above this total over all connections, the one with the longest queue is closed.
  size_t max_queued_bytes = 1 * kGiB;
  // Applies to the inbound connections of keys with Role::Client.
  net::ReceiveBudgetOptions receive_budget;

  // Between servers, these two are short because TCP doubles its retransmission interval, so that a
  // new connection notices a healed partition sooner than an old one.
  Duration connect_timeout = 2s;
  Duration dead_peer_timeout = 4s;
  // This replaces both on a client's connections. Thousands of clients that gave up on a congested
  // machine and connected again would keep it congested (journal/client-attempts.md).
  Duration client_dead_peer_timeout = 30s;
  // Longer than a busy server needs to work through a full listen backlog.
  Duration handshake_timeout = 10s;
  // Resumed connections have forward secrecy after this time.
  Duration ticket_key_lifetime = 1h;
};

}  // namespace reckon
