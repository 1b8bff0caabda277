#include "pg/holders/version_scan.h"

namespace reckon {
namespace {

constexpr size_t kVersionScanPageSize = 1024;

}  // namespace

// A row only moves upward, to the watermark. So the scan is complete once the watermark has not
// moved during a round.
Task<std::vector<IndexedObject>> VersionScan::read_page() {
  if (range_.is_empty()) {
    const Sequence committed = store_.get_replica(pg_).committed;
    range_ = {std::exchange(round_watermark_, committed), committed};
  }
  SequenceScan scan = co_await store_.scan_sequences(pg_, range_, kVersionScanPageSize);
  range_ = scan.remainder;
  std::erase_if(scan.objects, [](const IndexedObject& row) { return !row.info.exists(); });
  co_return std::move(scan.objects);
}

}  // namespace reckon
