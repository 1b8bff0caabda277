#pragma once

// Converts between the versions that nodes store and those that users see, which are higher by
// PoolInfo::version_floor.

#include "protocol/object.h"
#include "reckon/types.h"

namespace reckon {

// Both wrap around.
inline ObjectVersion& operator+=(ObjectVersion& version, uint64_t version_floor) {
  return version = ObjectVersion{get_write_sequence(version) + version_floor};
}

inline ObjectVersion& operator-=(ObjectVersion& version, uint64_t version_floor) {
  return version += -version_floor;
}

// 0 means no version, and stays 0.
inline void add_version_floor(Sequence& sequence, uint64_t version_floor) {
  if (sequence != 0) sequence += version_floor;
}

inline void add_version_floor(ObjectVersion& version, uint64_t version_floor) {
  if (version != ObjectVersion{}) version += version_floor;
}

inline void add_version_floor(ObjectInfo& info, uint64_t version_floor) {
  add_version_floor(info.sequence, version_floor);
  add_version_floor(info.original_version, version_floor);
  add_version_floor(info.expired_version, version_floor);
}

// Returns `version`, which includes the floor, in the type of the public API.
inline Version to_public_version(ObjectVersion version) { return get_write_sequence(version); }

}  // namespace reckon
