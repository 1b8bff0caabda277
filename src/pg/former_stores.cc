#include "pg/former_stores.h"

namespace reckon {

bool are_former_stores_redundant(const ClusterMap& map, const PgRecord& record,
                                 const Member& self) {
  RangeSet needed;
  RangeSet available;
  for (const Holder& holder : record.holders) {
    if (holder.node_id == self.node_id && holder.store_id != self.store_id) {
      if (record.writable.find_member(holder.store_id) != nullptr) return false;
      needed.add(SequenceRange{0, holder.last_activation_end});
    } else if (is_store_up(map, holder.node_id, holder.store_id)) {
      available.add(holder.ranges);
    }
  }
  return available.contains(needed);
}

Task<void> wait_until_former_stores_are_redundant(const PgContext& context) {
  const MapPointer map = context.map;
  for (const PoolInfo& pool : map->get_pools()) {
    for (PgId pg{pool.id, 0}; pg.index < pool.pg_count;) {
      const Result<PgRecord> record = co_await context.services.read_pg_record({pg});
      if (has_error_code(record, ErrorCode::PoolNotFound)) break;
      if (record && are_former_stores_redundant(*context.map, *record, context.self)) {
        ++pg.index;
      } else {
        co_await sleep_for(context.scheduler, context.options.maintenance_interval);
      }
    }
  }
}

}  // namespace reckon
