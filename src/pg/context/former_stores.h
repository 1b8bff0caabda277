#pragma once

// What this node stored before its present process started, which a quarantine may still hold.

#include "pg/context/pg_context.h"

namespace reckon {

// Returns whether the pg is known to have no holder on the node of `self`, or else all its R
// members are up and have reported the whole history. The report of an earlier process of that node
// does not count.
bool are_former_stores_redundant(const ClusterMap& map, const PgRecord& record, const Member& self);

// Returns whether `survey` shows that k slots of `table` are intact, among them all that the node
// of `self` holds, and that no former store of that node is a holder. A release alone proves too
// little, because placeholders may have replaced the shards of a former store.
bool are_former_shards_redundant(const SlotTable& table, const SlotSurvey& survey,
                                 const Member& self);

// Completes once these have been true for the record and the slot table of every pg.
Task<void> wait_until_former_stores_are_redundant(const PgContext& context);

}  // namespace reckon
