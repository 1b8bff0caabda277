#pragma once

#include "net/event_loop.h"
#include "runtime/transport.h"

namespace reckon {

struct TlsTransportOptions {
  // Above this count the least recently used connection is closed. The default is the process's
  // descriptor limit less a reserve; transports in one process must divide that between them.
  size_t max_connection_count = get_process_connection_limit();

  // Raises the soft descriptor limit to the hard limit and returns the share for connections.
  static size_t get_process_connection_limit();
};

struct TransportStatistics {
  size_t connection_count = 0;
  uint64_t handshake_count = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
};

// The production Transport: TCP and TLS 1.3 with a pre-shared key.
class TlsTransport final : public Transport {
 public:
  // Outbound connections present `key`.
  TlsTransport(EventLoop& loop, AccessKey key, TlsTransportOptions options = {});
  ~TlsTransport() override;

  void set_handler(TransportHandler* handler) override;
  Result<void> listen(const Address& address, KeyLookup key_lookup) override;
  ConnectionId connect(const Address& address, Channel channel) override;
  void send(ConnectionId connection, Frame frame) override;
  void close(ConnectionId connection) override;
  void close_revoked_connections() override;

  TransportStatistics get_statistics() const;
};

}  // namespace reckon
