#pragma once

// Keeps PoolInfo::lifecycle equal to the enabled rules of each bucket. Both functions are pure.

#include "monitor/state/state_draft.h"

namespace reckon {

// Requires `request.lifecycle_rules`. Leaves `draft` unchanged if it fails.
Result<void> set_lifecycle_rules(StateDraft& draft, const UpdateBucketRequest& request);

// For a state of unknown age, any of whose rules may since have been removed.
void disable_lifecycle_rules(BucketTable& buckets, MapSettings& map_settings);

}  // namespace reckon
