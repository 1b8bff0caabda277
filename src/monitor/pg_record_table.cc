#include "monitor/pg_record_table.h"

#include <algorithm>
#include <limits>

#include "map/placement.h"

namespace reckon {
namespace {

bool is_member(const PgRecord& record, const Holder& holder) {
  return record.writable.find_member(holder.store_id) != nullptr;
}

void end_writable_activation(PgRecord& record, Sequence end) {
  for (Holder& holder : record.holders) {
    if (!is_member(record, holder)) continue;
    holder.ranges.add({record.writable.start_after, end});
    holder.last_activation_end = end;
  }
}

void start_writable_activation(PgRecord& record, const ActivatePgRequest& request) {
  record.writable = request.activation;
  record.read_only.reset();
  std::erase_if(record.holders, [&](const Holder& holder) { return is_member(record, holder); });
  for (size_t index = 0; index < request.member_ranges.size(); ++index) {
    const Member& member = request.activation.members[index];
    record.holders.push_back({.node_id = member.node_id,
                              .store_id = member.store_id,
                              .ranges = request.member_ranges[index],
                              .last_activation = request.activation.id});
  }
}

void release_holders(PgRecord& record) {
  const auto is_replaced = [&](const Holder& former) {
    return !is_member(record, former) &&
           std::ranges::all_of(record.writable.members, [&](const Member& member) {
             return record.find_holder(member.store_id)->ranges.contains(former.ranges);
           });
  };
  // Not std::erase_if, whose predicate must not read the elements that it moves.
  for (auto holder = record.holders.begin(); holder != record.holders.end();) {
    holder = is_replaced(*holder) ? record.holders.erase(holder) : holder + 1;
  }
}

void raise_purge_floor(PgRecord& record) {
  if (record.holders.size() != record.writable.members.size()) return;
  Sequence prefix_end = std::numeric_limits<Sequence>::max();
  for (const Holder& holder : record.holders) {
    prefix_end = std::min(prefix_end, holder.ranges.get_prefix_end());
  }
  record.purge_floor = std::max(record.purge_floor, prefix_end);
}

}  // namespace

void PgRecordTable::update_pools(const ClusterMap& map) {
  std::erase_if(records_, [&](const auto& entry) { return !map.find_pool(entry.first); });
  for (const PoolInfo& pool : map.get_pools()) records_[pool.id].resize(pool.pg_count);
}

const PgRecord* PgRecordTable::find_record(PgId pg) const {
  const auto pool = records_.find(pg.pool);
  if (pool == records_.end() || pg.index >= pool->second.size()) return nullptr;
  return &pool->second[pg.index];
}

bool PgRecordTable::can_activate_pg(const ActivatePgRequest& request, const ClusterMap& map) const {
  const PgRecord* const record = find_record(request.pg);
  return record != nullptr && record->get_latest_activation().id == request.expected_activation &&
         request.activation.id > request.expected_activation &&
         record->purge_floor == request.expected_purge_floor &&
         request.activation.members == get_members(map, compute_replica_set(map, request.pg));
}

void PgRecordTable::activate_pg(const ActivatePgRequest& request, const ClusterMap& map) {
  if (!can_activate_pg(request, map)) return;
  PgRecord& record = records_[request.pg.pool][request.pg.index];
  ++record.version;
  if (request.activation.members.size() < map.find_pool(request.pg.pool)->replica_count) {
    record.read_only = request.activation;
    return;
  }
  end_writable_activation(record, request.activation.start_after);
  start_writable_activation(record, request);
  release_holders(record);
}

void PgRecordTable::update_holder(const UpdateHolderRequest& request) {
  if (find_record(request.pg) == nullptr) return;
  PgRecord& record = records_[request.pg.pool][request.pg.index];
  if (record.writable.id != request.activation || !record.writable.find_member(request.store_id)) {
    return;
  }
  ++record.version;
  std::ranges::find(record.holders, request.store_id, &Holder::store_id)
      ->ranges.add(request.ranges);
  release_holders(record);
  raise_purge_floor(record);
}

void PgRecordTable::skip_versions(uint64_t count) {
  for (auto& [pool, records] : records_) {
    for (PgRecord& record : records) record.version += count;
  }
}

std::vector<Member> list_unsealed_members(const PgRecord& record,
                                          const ActivatePgRequest& request) {
  std::vector<Member> members = record.writable.members;
  if (record.read_only) std::ranges::copy(record.read_only->members, std::back_inserter(members));
  std::erase_if(members, [&](const Member& member) {
    return std::ranges::count(request.sealed_members, member) > 0;
  });
  return members;
}

}  // namespace reckon
