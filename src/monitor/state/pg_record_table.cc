#include "monitor/state/pg_record_table.h"

#include <algorithm>
#include <limits>

#include "common/stored_value.h"
#include "map/placement.h"
#include "monitor/state/pg_reset.h"

namespace reckon {
namespace {

bool is_member(const PgRecord& record, const Holder& holder) {
  return record.writable.find_member(holder.store_id) != nullptr;
}

void add_ranges(Holder& holder, const auto& ranges) {
  holder.ranges.add(ranges);
  holder.ranges = truncate_holder_ranges(std::move(holder.ranges));
}

void end_writable_activation(PgRecord& record, Sequence end) {
  for (Holder& holder : record.holders) {
    if (!is_member(record, holder)) continue;
    add_ranges(holder, SequenceRange{record.writable.start_after, end});
    holder.last_activation_end = end;
  }
}

void start_writable_activation(PgRecord& record, const ActivatePgRequest& request) {
  record.writable = request.activation;
  record.read_only.reset();
  record.compared_floor = std::min(record.compared_floor, record.purge_floor);
  std::erase_if(record.holders, [&](const Holder& holder) { return is_member(record, holder); });
  for (size_t index = 0; index < request.member_ranges.size(); ++index) {
    const Member& member = request.activation.members[index];
    record.holders.push_back({.node_id = member.node_id,
                              .store_id = member.store_id,
                              .ranges = truncate_holder_ranges(request.member_ranges[index]),
                              .last_activation = request.activation.id});
  }
}

// Returns the end of the longest prefix of the history that every member has reported.
Sequence get_replicated_prefix_end(const PgRecord& record) {
  Sequence prefix_end = std::numeric_limits<Sequence>::max();
  for (const Holder& holder : record.holders) {
    if (is_member(record, holder)) {
      prefix_end = std::min(prefix_end, holder.ranges.get_prefix_end());
    }
  }
  return prefix_end;
}

// Returns the highest purge floor up to which every holder claims the whole history.
Sequence compute_replicated_floor(const PgRecord& record) {
  if (record.holders.empty() || record.holders.size() != record.writable.members.size()) {
    return record.purge_floor;
  }
  return std::max(record.purge_floor, get_replicated_prefix_end(record));
}

// A former member may hold any part of the history up to its end, whatever its `ranges` list.
void release_holders(PgRecord& record) {
  const Sequence prefix_end = get_replicated_prefix_end(record);
  std::erase_if(record.holders, [&](const Holder& holder) {
    return !is_member(record, holder) && holder.last_activation_end <= prefix_end;
  });
}

// The count decides whether the members have stored the tail, and whether they will take writes.
bool is_staged_for_current_count(const ActivatePgRequest& request, const ClusterMap& map) {
  return request.replica_count == 0 ? !map.find_pool(request.pg.pool)->replica_change
                                    : request.replica_count == get_replica_count(map, request.pg);
}

}  // namespace

Result<PgRecordTable> PgRecordTable::decode_records(EncodedRecords encoded_records,
                                                    const ClusterMap& map) {
  PgRecordTable table;
  for (const auto& [id, encodings] : encoded_records) {
    const PoolInfo* const pool = map.find_pool(id);
    if (pool == nullptr || get_pg_count(*pool) != encodings.size()) {
      return make_error(ErrorCode::ProtocolError, "the {} pg records of pool {} do not fit the map",
                        encodings.size(), id);
    }
    table.ordinals_.update_pool(*pool);
    for (const Bytes& encoding : encodings) {
      Result<PgRecord> record = decode_stored<PgRecord>(encoding);
      RECKON_RETURN_IF_ERROR(record);
      std::vector<PgRecord>& records = table.records_[id];
      records.push_back(std::move(*record));
      table.index_abandoned_stores(get_pg_at(*pool, records.size() - 1));
    }
  }
  table.encoded_records_ = std::move(encoded_records);
  return table;
}

void PgRecordTable::update_pools(const ClusterMap& map) {
  const auto is_deleted = [&](const auto& entry) { return !map.find_pool(entry.first); };
  ordinals_.erase_deleted_pools(map);
  std::erase_if(records_, is_deleted);
  std::erase_if(encoded_records_, is_deleted);
  const Bytes default_encoding = encode_stored(PgRecord{});
  for (const PoolInfo& pool : map.get_pools()) {
    const auto encodings =
        encoded_records_.try_emplace(pool.id, get_pg_count(pool), default_encoding);
    ordinals_.update_pool(pool, records_[pool.id], encodings.first->second);
  }
  for (auto& [store_id, pgs] : abandoning_pgs_) {
    std::erase_if(pgs, is_deleted);
    for (auto& [id, pg] : pgs) pg = list_overlapping_pgs(*map.find_pool(id), pg).front();
  }
}

const PgRecord* PgRecordTable::find_record(PgId pg) const {
  const std::optional<uint32_t> ordinal = ordinals_.find_ordinal(pg);
  return ordinal ? &records_.at(pg.pool)[*ordinal] : nullptr;
}

tl::unexpected<Error> PgRecordTable::make_unknown_pg_error(PgId pg) const {
  return make_error(records_.contains(pg.pool) ? ErrorCode::NotFound : ErrorCode::PoolNotFound,
                    "pg {} is not in the map of the monitors", pg);
}

PgRecord& PgRecordTable::get_record(PgId pg) {
  return records_.at(pg.pool)[ordinals_.find_ordinal(pg).value()];
}

bool PgRecordTable::can_activate_pg(const ActivatePgRequest& request, const ClusterMap& map) const {
  const PgRecord* const record = find_record(request.pg);
  return record != nullptr && record->get_latest_activation().id == request.expected_activation &&
         request.activation.id > request.expected_activation &&
         record->purge_floor == request.expected_purge_floor &&
         is_staged_for_current_count(request, map) &&
         request.activation.members == get_members(map, compute_replica_set(map, request.pg));
}

void PgRecordTable::activate_pg(const ActivatePgRequest& request, const ClusterMap& map) {
  if (!can_activate_pg(request, map)) return;
  PgRecord& record = get_record(request.pg);
  ++record.version;
  if (!request.activation.is_writable(get_replica_count(map, request.pg))) {
    record.read_only = request.activation;
  } else {
    end_writable_activation(record, request.activation.start_after);
    start_writable_activation(record, request);
    release_holders(record);
  }
  encode_record(request.pg);
}

void PgRecordTable::update_holder(const UpdateHolderRequest& request) {
  if (find_record(request.pg) == nullptr) return;
  PgRecord& record = get_record(request.pg);
  if (record.writable.id != request.activation || !record.writable.find_member(request.store_id)) {
    return;
  }
  ++record.version;
  add_ranges(*std::ranges::find(record.holders, request.store_id, &Holder::store_id),
             request.ranges);
  record.compared_floor = std::max(record.compared_floor, request.compared_through);
  release_holders(record);
  encode_record(request.pg);
}

void PgRecordTable::raise_purge_floor(const PurgeFloorChange& change) {
  if (find_record(change.pg) == nullptr) return;
  PgRecord& record = get_record(change.pg);
  if (record.writable.id != change.activation || record.purge_floor >= change.purge_floor) return;
  ++record.version;
  record.purge_floor = change.purge_floor;
  encode_record(change.pg);
}

void PgRecordTable::reset_pg(PgId pg, const ClusterMap& map) {
  const PgRecord* const record = find_record(pg);
  if (record == nullptr || !check_can_reset_pg(map, pg, *record)) return;
  reset_pg_record(get_record(pg));
  encode_record(pg);
  index_abandoned_stores(pg);
}

std::optional<PgId> PgRecordTable::find_abandoning_pg(StoreId store_id) const {
  const auto entry = abandoning_pgs_.find(store_id);
  if (entry == abandoning_pgs_.end() || entry->second.empty()) return std::nullopt;
  return entry->second.begin()->second;
}

void PgRecordTable::index_abandoned_stores(PgId pg) {
  for (const auto& [store_id, node_id] : find_record(pg)->abandoned_stores) {
    abandoning_pgs_[store_id][pg.pool] = pg;
  }
}

void PgRecordTable::set_record(PgId pg, PgRecord record) {
  get_record(pg) = std::move(record);
  encode_record(pg);
  index_abandoned_stores(pg);
}

void PgRecordTable::restore_purge_floors(FeatureLevel level) {
  // A monitor of release 0.2 may have raised a floor without a comparison, and must derive the same
  // state from the same log.
  const auto compute_floor =
      level < kRelease03FeatureLevel ? compute_replicated_floor : compute_max_purge_floor;
  change_all_records([&](PgRecord& record) { record.purge_floor = compute_floor(record); });
}

void PgRecordTable::skip_versions(uint64_t count) {
  change_all_records([count](PgRecord& record) { record.version += count; });
}

void PgRecordTable::change_all_records(const std::function<void(PgRecord&)>& change_record) {
  for (auto& [pool, records] : records_) {
    for (uint32_t ordinal = 0; ordinal < records.size(); ++ordinal) {
      change_record(records[ordinal]);
      encode_record(ordinals_.get_pg(pool, ordinal));
    }
  }
}

void PgRecordTable::encode_record(PgId pg) {
  encoded_records_[pg.pool][ordinals_.find_ordinal(pg).value()] = encode_stored(*find_record(pg));
}

Sequence compute_max_purge_floor(const PgRecord& record) {
  return std::max(record.purge_floor,
                  std::min(compute_replicated_floor(record), record.compared_floor));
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
