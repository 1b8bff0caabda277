#pragma once

#include "monitor/rebuild/monitor_rebuild.h"
#include "monitor/rebuild/store_survey.h"
#include "monitor/rebuild/survivor.h"

namespace reckon {

struct RebuiltState {
  ReplicatedState state;
  RebuildSummary summary;
};

// Returns the record of `survivor`, updated with the monitor key and `options.restored_keys`.
Result<ClusterRecord> merge_access_keys(const RebuildOptions& options, const Survivor& survivor);

// Combines the newest map, the pg records that the stores imply, and the admin state of `survivor`,
// whose access is suspended. Every counter continues from the first epoch of `rebuild_number`.
// `survey` is complete. Pure.
Result<RebuiltState> rebuild_state(const RebuildOptions& options, const Survivor& survivor,
                                   const StoreSurvey& survey, uint64_t rebuild_number);

}  // namespace reckon
