#pragma once

// Answers from the cluster map, which each function first fetches from a storage node.

#include "client/request_router.h"
#include "reckon/types.h"

namespace reckon {

Task<Result<ObjectLocation>> locate_object(RequestRouter& router, std::string pool, std::string key,
                                           Duration timeout);

// Sorted.
Task<Result<std::vector<std::string>>> list_pool_names(RequestRouter& router, Duration timeout);

// Fails below feature level 3, at which a server of release 0.2 would ignore a lifetime or a
// lifecycle rule. Fetches a map only if the cached one has a lower level.
Task<Result<void>> confirm_expiry_support(RequestRouter& router, RetrySchedule schedule);

}  // namespace reckon
