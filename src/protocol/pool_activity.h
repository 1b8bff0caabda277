#pragma once

#include <map>

#include "common/ids.h"
#include "runtime/transport.h"

namespace reckon {

// What one pool amounts to on one or more storage nodes. Each replica counts.
struct PoolActivity {
  uint64_t size_bytes = 0;
  // Objects, chunks and markers.
  uint64_t record_count = 0;
  // Of client requests, which count only on the node that answers them.
  uint64_t requests_per_second = 0;
  uint64_t bytes_per_second = 0;

  PoolActivity& operator+=(const PoolActivity& other) {
    size_bytes += other.size_bytes;
    record_count += other.record_count;
    requests_per_second += other.requests_per_second;
    bytes_per_second += other.bytes_per_second;
    return *this;
  }
  PoolActivity operator-() const {
    return {-size_bytes, -record_count, -requests_per_second, -bytes_per_second};
  }

  friend bool operator==(const PoolActivity&, const PoolActivity&) = default;
};

// Feature level 5. From a storage node to the leader, while any pool is autoscaled. It replaces the
// node's previous report.
struct ReportPoolActivityRequest {
  static constexpr MessageType kType{800};
  // A node reports at the first interval while its activity changes, and otherwise at the second.
  static constexpr Duration kMinInterval = 2s;
  static constexpr Duration kMaxInterval = 20s;
  struct Reply {};

  NodeId node_id;
  // Omits the pools that have neither data nor load on the node.
  std::map<PoolId, PoolActivity> pools;
};

}  // namespace reckon
