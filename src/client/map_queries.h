#pragma once

// Answers from the cluster map, which each function first fetches from a storage node.

#include "client/request_router.h"
#include "reckon/types.h"

namespace reckon {

Task<Result<ObjectLocation>> locate_object(RequestRouter& router, std::string pool, std::string key,
                                           Duration timeout);

// Sorted.
Task<Result<std::vector<std::string>>> list_pool_names(RequestRouter& router, Duration timeout);

}  // namespace reckon
