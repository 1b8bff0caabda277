#pragma once

#include <map>

#include "common/ids.h"
#include "runtime/transport.h"

namespace reckon {

// A sum over pg replicas that have their pg's whole history.
struct UsageSample {
  uint64_t replica_count = 0;
  uint64_t size_bytes = 0;

  UsageSample& operator+=(const UsageSample& other) {
    replica_count += other.replica_count;
    size_bytes += other.size_bytes;
    return *this;
  }
};

// From the monitor leader to a storage node. The reply has only the pools with a quota, and nothing
// per pg, so that the leader's work does not grow with the pg count.
struct SampleUsageRequest {
  static constexpr MessageType kType{316};
  using Reply = std::map<PoolId, UsageSample>;
};

}  // namespace reckon
