#pragma once

#include "pg/peering/pg_table.h"
#include "protocol/scrub_messages.h"

namespace reckon {

// Answers a ListReplicaUsageRequest. Waits for former members for at most a second.
Task<ListReplicaUsageRequest::Reply> list_replica_usage(PgContext& context, PgTable& pgs);

}  // namespace reckon
