#pragma once

// Derives a pg record from the stores alone. Pure. journal/monitor-rebuild.md has the argument,
// which needs one intact, reporting member of every activation.

#include <set>

#include "protocol/rebuild.h"

namespace reckon {

struct ReportedReplica {
  NodeId node_id;
  StoreId store_id;
  const ReplicaSummary* summary = nullptr;
};

struct RebuiltPgRecord {
  // Its members have boot id 0, so the next peering waits for all of them. The version is not set.
  PgRecord record;
  // False if no store holds some committed entry, or none has the end of the log.
  bool is_complete = true;
};

// Returns the default record if no store has installed or staged an activation.
RebuiltPgRecord rebuild_pg_record(std::span<const ReportedReplica> replicas);

// Returns the former members that the rebuilt `record` makes discard pending entries that may be
// one of the R copies of committed writes. Release 0.2 did not record which they are.
std::set<NodeId> find_undecided_copies(std::span<const ReportedReplica> replicas,
                                       const PgRecord& record);

}  // namespace reckon
