#pragma once

// What a pg's record and the map imply about its availability and redundancy. Pure.

#include <absl/functional/function_ref.h>

#include "protocol/cluster_status.h"
#include "protocol/pg_record.h"
#include "protocol/slot_table.h"

namespace reckon {

struct PgAvailability {
  // The fewest copies, on nodes that are up, of any of the pg's data. Absent if it was never
  // active.
  std::optional<uint32_t> copy_count;
  // See Redundancy.
  std::optional<int> spare_slot_count;
  // Peering cannot finish, or the nodes that are up have no copy of some data, or too few shards.
  bool is_blocked = false;
  // The down nodes that could unblock the pg.
  std::set<NodeId> needed_nodes;
};

// Assumes that each store that is up holds what `record` and, unless it is null, `slot_table` say.
PgAvailability assess_availability(const ClusterMap& map, const PgRecord& record,
                                   const SlotTable* slot_table = nullptr);

// What the heartbeats of a pg's current replica set add to its record.
struct PgObservation {
  // The replica set does not serve yet.
  bool is_peering = false;
  std::set<NodeId> unresponsive_members;
  // For a preview: the change adds the first full member.
  bool gets_full_member = false;
  bool has_irreparable_object = false;
  // The verified slots whose holders are up, but may have restarted on an old disk.
  int uncompared_slot_count = 0;
};

// Returns the `members` that are up but block every write: one whose disk is stalled, or from which
// another member gets no answer on any path. The monitors keep such a node up while too few hosts
// would remain. `find_report` returns a node's latest report, or null.
std::set<NodeId> list_unresponsive_members(
    std::span<const Member> members, absl::FunctionRef<const NodeReport*(NodeId)> find_report);

void add_pg_to_summary(PgSummary& summary, const ClusterMap& map, PgId pg, const PgRecord& record,
                       PgObservation observation, const SlotTable* slot_table = nullptr);

// Returns whether every pool would be writable if `excluded_nodes` were down.
bool has_enough_hosts(const ClusterMap& map, const std::set<NodeId>& excluded_nodes = {});
// Returns how many pools would be writable if `excluded_nodes` were down.
size_t count_writable_pools(const ClusterMap& map, const std::set<NodeId>& excluded_nodes);
// Returns how many pools would be writable if the nodes that satisfy `is_usable` were up and in.
size_t count_writable_pools_among(const ClusterMap& map, absl::FunctionRef<bool(NodeId)> is_usable);

// Returns whether `holder` may have data that no store that is up has.
bool holds_unreachable_data(const ClusterMap& map, const PgRecord& record, const Holder& holder);

// Returns whether a holder that is not up may have shards without which a record is unreadable.
bool has_unreachable_shards(const ClusterMap& map, const PgRecord& record, const SlotTable& table);

// Returns the holders of every slot of `table`, which may be null.
std::vector<SlotHolder> list_slot_holders(const SlotTable* table);

// Returns whether `holder` is the current store of one of `node_ids`.
bool is_holder_among(const ClusterMap& map, const Holder& holder, const std::set<NodeId>& node_ids);

// Returns whether the current store of one of `node_ids` is a holder in `record`.
bool has_holder_among(const ClusterMap& map, const PgRecord& record,
                      const std::set<NodeId>& node_ids);

}  // namespace reckon
