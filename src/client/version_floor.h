#pragma once

// Converts between the versions that nodes store and those that users see, which are higher by
// PoolInfo::version_floor.

#include "protocol/object.h"

namespace reckon {

inline void add_version_floor(ObjectInfo& info, uint64_t version_floor) {
  if (info.sequence != 0) info.sequence += version_floor;
  if (info.original_version != 0) info.original_version += version_floor;
}

}  // namespace reckon
