#pragma once

#include "common/units.h"

namespace reckon {

struct TlsTransportOptions {
  // Above this count the least recently used connection is closed. The default is the process's
  // descriptor limit less a reserve; transports in one process must divide that between them.
  size_t max_connection_count = get_process_connection_limit();

  // An inbound connection is not read while more than this is queued for it.
  size_t backpressure_threshold_bytes = 4 * kMiB;
  // Above this total over all connections, the one with the longest queue is closed.
  size_t max_queued_bytes = 1 * kGiB;
  // These threads encrypt, send, receive and decrypt large frames. They start on demand.
  size_t max_transfer_thread_count = 3;

  // These two are short because TCP doubles its retransmission interval, so that a new connection
  // notices a healed partition sooner than an old one.
  Duration connect_timeout = 2s;
  Duration dead_peer_timeout = 4s;
  // Longer than a busy server needs to work through a full listen backlog.
  Duration handshake_timeout = 10s;

  // Raises the soft descriptor limit to the hard limit and returns the share for connections.
  // The rest is for files, whose number grows with the capacity of the process's data disk.
  static size_t get_process_connection_limit(uint64_t disk_capacity_bytes = 0);
};

}  // namespace reckon
