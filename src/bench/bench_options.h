#pragma once

#include "bench/rate_change.h"
#include "bench/workload.h"
#include "common/local_file.h"
#include "config/client_config.h"

namespace reckon::bench {

struct BenchOptions {
  ClientConfig cluster;
  std::string pool = "default";
  // Must need no JSON escapes.
  std::string key_prefix;
  Workload workload;

  // 1 <= thread_count <= connection_pool_count <= client_count.
  uint32_t thread_count = 1;
  uint32_t connection_pool_count = 1;
  uint32_t client_count = 64;
  // These two require one connection pool for each client. With the first, the clients enter the
  // timed phase without connections or maps. The second is a mean, and 0 stands for no limit.
  bool starts_cold = false;
  Duration client_lifetime = 0s;

  // If set, the loop is open, with Poisson arrivals. Otherwise `concurrency` operations are in
  // flight.
  std::optional<double> ops_per_s;
  std::vector<RateChange> rate_changes;
  uint32_t concurrency = 64;
  Duration duration = 10s;
  Duration timeout = 10s;
  bool reads_only_from_primary = false;
  bool uses_datagrams = true;

  bool skips_preload = false;
  // This process preloads and reads back the objects whose index modulo `preload_shard_count` is
  // `preload_shard`.
  size_t preload_shard = 0;
  size_t preload_shard_count = 1;
  // The timed phase starts no earlier than this.
  WallTime start_time;
  std::shared_ptr<OutputFile> history_file;
  // Created when the preload is complete.
  std::optional<std::string> ready_path;

  // Returns the part of `total` that falls to one thread.
  uint64_t get_thread_share(uint64_t total, uint32_t thread_index) const {
    return total / thread_count + (thread_index < total % thread_count ? 1 : 0);
  }
};

}  // namespace reckon::bench
