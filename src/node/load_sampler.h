#pragma once

#include "node/request_origin.h"
#include "protocol/load_messages.h"
#include "rpc/messenger.h"

namespace reckon {

using PoolLoads = absl::flat_hash_map<PoolId, LoadCounters>;

// Adds up requests by key, pool and client, in bounded memory.
class LoadTable {
 public:
  // For each of the three. The busiest rows are very likely among the first to get a request.
  static constexpr size_t kMaxRowCount = 4096;
  // A sample has this many clients with the most requests, and as many with the most bytes.
  static constexpr size_t kReportedClientCount = 64;

  // Allocates only for a new row.
  void add_request(const RequestOrigin& origin, PoolId pool, const LoadCounters& counters);
  LoadSample build_sample(Duration duration) const;

 private:
  LoadCounters total_;
  absl::flat_hash_map<std::string, LoadCounters> keys_;
  PoolLoads pools_;
  absl::flat_hash_map<RequestOrigin, LoadCounters> clients_;
};

// Serves SampleLoadRequest. While no such request is in progress, it counts only by pool.
class LoadSampler {
 public:
  static constexpr size_t kMaxSampleCount = 16;

  LoadSampler(Scheduler& scheduler, Messenger& messenger);

  void record_request(const RequestOrigin& origin, PoolId pool, const LoadCounters& counters) {
    for (Sample& sample : samples_) sample.table.add_request(origin, pool, counters);
    if (counters.error_count == 0) pool_loads_[pool] += counters;
  }

  // Returns the requests that have succeeded since the previous call.
  PoolLoads take_pool_loads() { return std::exchange(pool_loads_, {}); }

 private:
  struct Sample {
    Sample(Scheduler& scheduler, ConnectionId caller) : timer(scheduler), connection(caller) {}

    Timer timer;
    ConnectionId connection;
    LoadTable table;
  };

  void start_sample(SampleLoadRequest request, const Responder<LoadSample>& responder);

  Scheduler& scheduler_;
  std::list<Sample> samples_;
  PoolLoads pool_loads_;
};

}  // namespace reckon
