#pragma once

#include "store/store.h"

namespace reckon {

// Lists the current versions of a pg in this store, without tombstones, while the pg takes writes.
// It returns every version that is current throughout the scan, even one that a node stores again
// meanwhile, which it may return twice. It may also return replaced versions.
class VersionScan {
 public:
  // Omits the rows at or below `after`.
  VersionScan(Store& store, PgId pg, Sequence after = 0)
      : store_(store), pg_(pg), round_watermark_(after) {}

  bool is_finished() const {
    return range_.is_empty() && round_watermark_ >= store_.get_replica(pg_).committed;
  }
  // Scans for a bounded time. The result may be empty.
  Task<std::vector<IndexedObject>> read_page();

 private:
  Store& store_;
  PgId pg_;
  // What remains of the current round, which runs from the highest row down.
  SequenceRange range_;
  // The watermark when the round began. The next round covers the rows above it.
  Sequence round_watermark_;
};

}  // namespace reckon
