#pragma once

#include <deque>

#include "bench/bench_options.h"
#include "bench/bench_result.h"
#include "bench/operation.h"
#include "client/client_core.h"
#include "net/tls_transport.h"

namespace reckon::bench {

// The logical clients of one thread, spread evenly over its connection pools.
class ClientGroup {
 public:
  ClientGroup(EventLoop& loop, const BenchOptions& options, uint32_t thread_index);

  size_t get_client_count() const { return clients_.size(); }
  MapStamp get_map_stamp(size_t client_index) const {
    return clients_[client_index].get_map_stamp();
  }
  Epoch get_max_epoch() const;

  // Makes every client fetch the map, all at once. Reports the first error.
  void fetch_maps(Callback<Result<void>> on_done);

  void send_operation(size_t client_index, const Operation& operation, Callback<Reply> on_reply);

  // Returns the cumulative counters of the clients and transports.
  BenchCounters get_counters() const;
  size_t get_connection_count() const;

 private:
  struct ConnectionPool {
    ConnectionPool(EventLoop& loop, const BenchOptions& options,
                   const TlsTransportOptions& transport_options);

    TlsTransport transport;
    Messenger messenger;
    ClientContext context;
  };

  const BenchOptions& options_;
  std::deque<ConnectionPool> connection_pools_;
  std::deque<ClientCore> clients_;
};

}  // namespace reckon::bench
