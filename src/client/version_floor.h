#pragma once

// Converts between the versions that nodes store and those that users see, which are higher by
// PoolInfo::version_floor.

#include "protocol/object.h"

namespace reckon {

// 0 means no version, and stays 0.
inline void add_version_floor(Sequence& sequence, uint64_t version_floor) {
  if (sequence != 0) sequence += version_floor;
}

inline void add_version_floor(ObjectInfo& info, uint64_t version_floor) {
  add_version_floor(info.sequence, version_floor);
  add_version_floor(info.original_version, version_floor);
}

}  // namespace reckon
