#pragma once

// The states that a pool passes through while its replica count changes. See
// journal/replica-count.md.

#include "map/map_editor.h"

namespace reckon {

// Sets the count that the monitors work toward, and raises the minimum client level of `map`. A
// change in progress continues or is reversed. Fails with InvalidArgument if the cluster cannot
// have `target_count`.
Result<void> set_target_replica_count(MapEditor& map, PoolInfo& pool, uint32_t target_count);

// The following require PoolInfo::replica_change.

// Returns the count that the next step gives to a slice of the pgs, or that all of them have.
uint32_t get_step_replica_count(const PoolInfo& pool);
// Returns how many of the DomainConversion::kSliceCount slices have that count.
int count_finished_slices(const PoolInfo& pool);
// Gives that count to one more slice. If all have it, it becomes PoolInfo::replica_count.
void advance_replica_change(PoolInfo& pool);

}  // namespace reckon
