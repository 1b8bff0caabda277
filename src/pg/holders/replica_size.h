#pragma once

#include "store/store.h"

namespace reckon {

// Returns about the bytes that a copy of the store's replica of `pg` would transfer.
inline uint64_t estimate_replica_bytes(const Store& store, PgId pg) {
  const PgContents contents = store.get_contents(pg);
  const uint64_t bytes =
      contents.usage.size_bytes + contents.upload_bytes + contents.overhead_bytes;
  return bytes - std::min(bytes, contents.coded_bytes);
}

}  // namespace reckon
