#include "pg/context/former_stores.h"

#include "map/pg_layout.h"
#include "protocol/rebuild.h"

namespace reckon {

bool are_former_stores_redundant(const ClusterMap& map, const PgRecord& record,
                                 const Member& self) {
  // A rebuilt record has no holder for a store that was in the quarantine.
  const bool is_rebuilt = get_rebuild_number(map.get_epoch()) > 0;
  if (!is_rebuilt && std::ranges::count(record.holders, self.node_id, &Holder::node_id) == 0) {
    return true;
  }
  return std::ranges::all_of(record.writable.members, [&](const Member& member) {
    if (member.node_id == self.node_id && member != self) return false;
    const Holder* const holder = record.find_holder(member.store_id);
    return holder != nullptr && is_store_up(map, member.node_id, member.store_id) &&
           holder->ranges.get_prefix_end() >= record.writable.start_after;
  });
}

Task<void> wait_until_former_stores_are_redundant(const PgContext& context) {
  const MapPointer map = context.map;
  for (const PoolInfo& pool : map->get_pools()) {
    for (uint32_t ordinal = 0; ordinal < get_pg_count(pool);) {
      const PgId pg = get_pg_at(pool, ordinal);
      const Result<PgRecord> record = co_await context.services.read_pg_record({pg});
      if (has_error_code(record, ErrorCode::PoolNotFound)) break;
      if (record && are_former_stores_redundant(*context.map, *record, context.self)) {
        ++ordinal;
      } else {
        co_await sleep_for(context.scheduler, context.options.maintenance_interval);
      }
    }
  }
}

}  // namespace reckon
