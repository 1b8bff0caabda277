#pragma once

#include "common/units.h"
#include "runtime/transport.h"

namespace reckon {

// journal/hot-objects.md explains the values.
struct HotObjectOptions {
  // A shorter read does not count, and is always served by the member.
  uint64_t min_read_size_bytes = kMinBulkSize;
  // An object gets one cache node for each this many reads and bytes of about the last second. It
  // is hot from the first.
  double reads_per_cache_node = 8;
  double bytes_per_cache_node = 16 * kMiB;
  // It also needs this share of the member's large reads. An even load gains nothing from moving.
  double min_share = 0.25;

  // An object of more than a quarter of this gets no cache nodes.
  uint64_t cache_bytes = 64 * kMiB;
  // Bounds how long a cache node can serve data that has been deleted.
  Duration cache_lifetime = 10s;
};

}  // namespace reckon
