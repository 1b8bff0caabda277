#include "monitor/state/pg_reset.h"

#include "protocol/cluster_status.h"

namespace reckon {
namespace {

// Exceeds the writes that a record can be unaware of: members report their ranges in each
// `node.purge_interval`, and this is a month at 100 writes a second.
constexpr Sequence kResetSequenceJump = Sequence{1} << 28;

}  // namespace

Result<void> check_can_reset_pg(const ClusterMap& map, PgId pg, const PgRecord& record) {
  if (record.holders.empty()) {
    return make_error(ErrorCode::Unsafe, "pg {} is not lost: it has no data to give up", pg);
  }
  std::set<NodeId> node_ids;
  for (const Holder& holder : record.holders) {
    if (!is_store_lost(map, holder.node_id, holder.store_id)) node_ids.insert(holder.node_id);
  }
  if (node_ids.empty()) return {};
  return make_error(
      ErrorCode::Unsafe,
      "pg {} is not lost: {} may have its data; start each, or run `reckon node lost` "
      "if its disk is gone",
      pg, format_node_ids(node_ids));
}

void reset_pg_record(PgRecord& record) {
  Sequence known_end = std::max(record.writable.start_after, record.purge_floor);
  for (const Holder& holder : std::exchange(record.holders, {})) {
    record.abandoned_stores[holder.store_id] = holder.node_id;
    if (holder.ranges.is_empty()) continue;
    known_end = std::max(known_end, holder.ranges.ranges.back().through);
  }
  record.reset_floor = known_end + kResetSequenceJump;
  // Empties a store that was released earlier, and fails each swap that is in flight.
  record.purge_floor = record.compared_floor = record.reset_floor;
  record.writable.members.clear();
  record.writable.start_after = record.reset_floor;
  ++record.version;
}

}  // namespace reckon
