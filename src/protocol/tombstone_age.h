#pragma once

#include "runtime/scheduler.h"

namespace reckon {

// At feature level 3, no tombstone is purged sooner after its commit. A client that reads a key at
// shorter intervals therefore misses no deletion.
inline constexpr Duration kMinTombstoneAge = 5s;

}  // namespace reckon
