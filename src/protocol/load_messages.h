#pragma once

// From an admin key to a storage node, for `reckon top`.

#include <map>

#include "runtime/transport.h"

namespace reckon {

// Totals of answered client requests. A listing counts as a read.
struct LoadCounters {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t error_count = 0;
  uint64_t total_latency_ns = 0;
  uint64_t max_latency_ns = 0;

  uint64_t get_request_count() const { return read_count + write_count; }
  uint64_t get_total_bytes() const { return read_bytes + written_bytes; }

  LoadCounters& operator+=(const LoadCounters& other) {
    read_count += other.read_count;
    write_count += other.write_count;
    read_bytes += other.read_bytes;
    written_bytes += other.written_bytes;
    error_count += other.error_count;
    total_latency_ns += other.total_latency_ns;
    max_latency_ns = std::max(max_latency_ns, other.max_latency_ns);
    return *this;
  }
};

struct ClientLoad {
  std::string key_name;
  // The sender's IP address, or empty if its connection had closed.
  std::string address;
  // The sender is a gateway or a relay.
  bool is_proxy = false;
  LoadCounters counters;
};

struct LoadSample {
  Duration duration{};
  LoadCounters total;
  // These omit the requests of the rows that exceeded the node's limits.
  std::map<std::string, LoadCounters> keys;
  std::map<PoolId, LoadCounters> pools;
  std::vector<ClientLoad> clients;
};

// The node counts the requests that it answers during `duration`, and then replies.
struct SampleLoadRequest {
  static constexpr MessageType kType{190};
  static constexpr Duration kMaxDuration = 1min;
  using Reply = LoadSample;

  Duration duration{};
};

}  // namespace reckon
