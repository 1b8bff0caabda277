#pragma once

#include <map>

#include "common/operation_statistics.h"
#include "reckon/error.h"

namespace reckon {

// Counters since the process started.
struct ClientStatistics {
  OperationStatistics reads;
  OperationStatistics mutations;
  std::map<ErrorCode, uint64_t> error_counts;
  uint64_t map_update_bytes = 0;
  uint64_t full_map_count = 0;
};

}  // namespace reckon
