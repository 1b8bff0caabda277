#pragma once

#include "common/units.h"
#include "runtime/transport.h"

namespace reckon::gateway {

// docs/s3.md describes each field.
struct GatewayOptions {
  Address listen_address;
  // PEM files. Without them the gateway serves plain HTTP.
  std::string certificate_path;
  std::string private_key_path;
  // If not empty, the host BUCKET.`domain` selects a bucket.
  std::string domain;

  uint32_t thread_count = 1;
  uint32_t max_connection_count = 20'000;
  // The limit for an idle connection, for a request's headers and for each 64 KiB of a body.
  Duration client_timeout = 60s;
  Duration cluster_timeout = 10s;
  Duration slow_request_threshold = 1s;

  // Covers the buffers of all transfers, and the cache.
  uint64_t memory_limit_bytes = 2 * kGiB;
  uint64_t cache_size_bytes = memory_limit_bytes / 2;
  uint64_t max_shared_size_bytes = 32 * kMiB;
  std::string spill_directory = "/var/tmp";
  uint64_t spill_limit_bytes = 20 * kGiB;

  // 0 lets the monitors choose.
  uint32_t bucket_pg_count = 0;
  uint32_t bucket_replica_count = 3;
};

}  // namespace reckon::gateway
