#pragma once

// A pool name denotes whichever pool has it at the time of a request. A pinned name, "NAME@ID",
// denotes one pool for good, so a decision about that pool never applies to a re-created one. Every
// function of the client accepts both forms.

#include "map/cluster_map.h"

namespace reckon {

std::string pin_pool_name(std::string_view name, PoolId id);
// Returns a name that denotes only a pool called exactly `text`, even if `text` has the form of a
// pinned name. Apply it to every name from a user.
std::string quote_pool_name(std::string_view text);
// Returns `name` without its id, if it has one.
std::string_view unpin_pool_name(std::string_view name);

// Returns the pool of `map` that `name` denotes, or null.
const PoolInfo* resolve_pool_name(const ClusterMap& map, std::string_view name);

}  // namespace reckon
