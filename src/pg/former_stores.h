#pragma once

// The stores that this node had before its present one.

#include "pg/pg_context.h"

namespace reckon {

// Returns whether stores that are up hold everything that a former store of `self` may hold.
bool are_former_stores_redundant(const ClusterMap& map, const PgRecord& record, const Member& self);

// Completes once that has been true for the record of every pg.
Task<void> wait_until_former_stores_are_redundant(const PgContext& context);

}  // namespace reckon
