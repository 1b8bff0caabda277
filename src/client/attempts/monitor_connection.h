#pragma once

#include <absl/container/flat_hash_map.h>

#include "runtime/transport.h"

namespace reckon {

// Keeps the connection to a monitor open. The last one to be destroyed closes it, so running
// clients cost the monitors nothing, and a busy monitor skips the handshake of a client that
// another server has answered.
class MonitorConnection {
 public:
  // The number of users of each connection of a transport.
  using UseCounts = absl::flat_hash_map<ConnectionId, size_t>;

  MonitorConnection(Transport& transport, UseCounts& use_counts, const Destination& monitor)
      : transport_(transport),
        use_counts_(use_counts),
        connection_(transport.connect(monitor, Channel::Data)) {
    ++use_counts_[connection_];
  }
  MonitorConnection(const MonitorConnection&) = delete;

  ~MonitorConnection() {
    if (--use_counts_[connection_] > 0) return;
    use_counts_.erase(connection_);
    transport_.close(connection_);
  }

  bool is_stalled() const { return transport_.is_stalled(connection_); }

 private:
  Transport& transport_;
  UseCounts& use_counts_;
  const ConnectionId connection_;
};

}  // namespace reckon
