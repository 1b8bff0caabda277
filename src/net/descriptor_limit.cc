#include "net/descriptor_limit.h"

#include <sys/resource.h>

#include <algorithm>

#include "common/units.h"

namespace reckon {
namespace {

rlim_t get_soft_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace

void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

size_t get_process_connection_limit(uint64_t disk_capacity_bytes) {
  // For log segments, index files and everything else that is not a connection.
  constexpr rlim_t kMinReservedCount = 896;
  constexpr uint64_t kDiskBytesPerDescriptor = 4 * kGiB;
  const rlim_t reserved_count = kMinReservedCount + disk_capacity_bytes / kDiskBytesPerDescriptor +
                                (disk_capacity_bytes > 0 ? get_direct_descriptor_limit() : 0);
  const rlim_t limit = get_soft_descriptor_limit();
  return limit - std::min(reserved_count, limit / 2);
}

size_t get_direct_descriptor_limit() { return get_soft_descriptor_limit() / 32; }

}  // namespace reckon
