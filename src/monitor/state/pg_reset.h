#pragma once

// The rules of `reckon pg reset`, which specs/pg_reset.pml checks. Pure.

#include "protocol/pg_record.h"

namespace reckon {

// Fails with Unsafe, naming the nodes, unless the pg has holders and all are lost.
Result<void> check_can_reset_pg(const ClusterMap& map, PgId pg, const PgRecord& record);

// Makes `record` that of a pg with no object, whose next write follows every earlier version.
void reset_pg_record(PgRecord& record);

}  // namespace reckon
