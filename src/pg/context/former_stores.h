#pragma once

// What this node stored before its present process started, which a quarantine may still hold.

#include "pg/context/pg_context.h"

namespace reckon {

// Returns whether the pg is known to have no holder on the node of `self`, or else all its R
// members are up and have reported the whole history. The report of an earlier process of that node
// does not count.
bool are_former_stores_redundant(const ClusterMap& map, const PgRecord& record, const Member& self);

// Completes once that has been true for the record of every pg.
Task<void> wait_until_former_stores_are_redundant(const PgContext& context);

}  // namespace reckon
