#pragma once

#include "client/client_core.h"
#include "config/client_config.h"
#include "net/tls_transport.h"

namespace reckon {

// A logical client with its own event loop and connections. One thread at a time runs it.
struct ClientLoop {
  // `helper_thread_factor` multiplies the limits on the threads that handle large objects.
  ClientLoop(const ClientConfig& config, size_t max_connection_count,
             size_t helper_thread_factor = 1)
      : event_loop(4 * helper_thread_factor),
        transport(event_loop, config.key, {.max_connection_count = max_connection_count}),
        context(event_loop, messenger,
                {config.monitor_addresses, config.contact_addresses, config.zone}) {
    event_loop.get_io_threads().set_max_thread_count(3 * helper_thread_factor);
  }

  EventLoop event_loop;
  TlsTransport transport;
  Messenger messenger{event_loop, transport};
  ClientContext context;
  ClientCore core{context};
  // That of the last ticket exchanged with a SharedClientState, which must not install a ticket
  // again after a node has refused it.
  MonotonicTime shared_ticket_expiry_time;
};

}  // namespace reckon
