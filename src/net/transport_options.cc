#include "net/transport_options.h"

#include <sys/resource.h>

#include <algorithm>

namespace reckon {

size_t TlsTransportOptions::get_process_connection_limit(uint64_t disk_capacity_bytes) {
  // For log segments, index files and everything else that is not a connection.
  constexpr rlim_t kMinReservedCount = 896;
  constexpr uint64_t kDiskBytesPerDescriptor = 4 * kGiB;
  const rlim_t reserved_count = kMinReservedCount + disk_capacity_bytes / kDiskBytesPerDescriptor;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  if (::setrlimit(RLIMIT_NOFILE, &raised_limit) == 0) limit = raised_limit;
  return limit.rlim_cur - std::min(reserved_count, limit.rlim_cur / 2);
}

}  // namespace reckon
