#pragma once

// Derives slot tables from the shard sets that the stores report. Pure.

#include "map/slot_placer.h"
#include "protocol/slot_table.h"

namespace reckon {

struct ReportedShardSet {
  SlotHolder holder;
  uint32_t slot = 0;
  // Without the corrupt ones.
  uint64_t shard_count = 0;
};

// Makes every one of `sets` a holder, so that none is dropped, and gives the `targets` their slots.
// No slot is complete, because the pg may have locators. A slot with neither a set nor a target has
// a holder that is lost.
SlotTable rebuild_slot_table(const ClusterMap& map, const PoolInfo& pool,
                             std::vector<ReportedShardSet> sets, std::span<const NodeId> targets);

// Returns whether `sets` cannot have k shards of each of `locator_count` records.
bool lacks_shards(ErasureProfile profile, std::span<const ReportedShardSet> sets,
                  uint64_t locator_count);

}  // namespace reckon
