#pragma once

#include <absl/random/random.h>

#include "bench/bench_options.h"
#include "bench/bench_result.h"
#include "bench/operation.h"
#include "client/client_core.h"
#include "net/tls_transport.h"

namespace reckon::bench {

// The logical clients of one thread, spread evenly over its connection pools. Clients in different
// pools share only the event loop.
class ClientGroup {
 public:
  // Receives the reply, and the serial number and map stamp of the client.
  using ReplyHandler = Callback<const Reply&, uint64_t, MapStamp>;

  ClientGroup(EventLoop& loop, const BenchOptions& options, uint32_t thread_index);

  size_t get_client_count() const { return clients_.size(); }
  Epoch get_max_epoch() const;

  // Makes the first `client_count` clients fetch the map, all at once. Reports the first error.
  void fetch_maps(size_t client_count, Callback<Result<void>> on_done);

  void send_operation(size_t client_index, const Operation& operation, ReplyHandler on_reply);

  // A replacement has no connection and no map. Its predecessor exits once its operations have
  // completed. These require one pool for each client.
  void replace_all_clients();
  // Gives the clients exponentially distributed lifetimes, from `start_time` on.
  void start_replacements(MonotonicTime start_time, Duration mean_lifetime);
  void stop_replacements() { replacement_timer_.cancel(); }

  // Returns the cumulative counters of the clients and transports.
  BenchCounters get_counters() const;
  size_t get_connection_count() const;

 private:
  struct ConnectionPool {
    ConnectionPool(EventLoop& loop, const BenchOptions& options);
    BenchCounters get_counters() const;

    TlsTransport transport;
    Messenger messenger;
    ClientContext context;
  };

  struct Client {
    Client(ConnectionPool& pool, uint64_t number) : core(pool.context), serial_number(number) {}

    // Set once the client has been replaced.
    std::unique_ptr<ConnectionPool> retired_pool;
    ClientCore core;
    uint64_t serial_number;
    size_t in_flight_count = 0;
  };

  void start_operation(ClientCore& client, const Operation& operation, Callback<Reply> on_reply);
  void replace_client(size_t index);
  void remove_client_if_finished(const Client& client);

  EventLoop& loop_;
  const BenchOptions& options_;
  std::vector<std::unique_ptr<ConnectionPool>> connection_pools_;
  std::vector<std::unique_ptr<Client>> clients_;
  // By serial number.
  std::map<uint64_t, std::unique_ptr<Client>> retired_clients_;
  BenchCounters exited_counters_;
  uint64_t next_serial_number_ = 0;
  absl::InsecureBitGen random_;
  Timer replacement_timer_{loop_};
};

}  // namespace reckon::bench
