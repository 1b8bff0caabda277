// The methods of ObjectIndex that split a pg and migrate its rows.

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "store/index/index_key.h"
#include "store/index/object_index.h"

namespace reckon {
namespace {

// Returns an upper bound of the sequence numbers of the rows that `totals` counts.
Sequence get_sequence_bound(const IndexedPg& totals) {
  const std::vector<RangeDigest>& ranges = totals.range_digests.ranges;
  return ranges.empty() ? 0 : ranges.back().range.through;
}

}  // namespace

void ObjectIndex::record_pool_pg_count(PoolId pool, uint32_t pg_count) {
  state_.splits.record_pg_count(pool, pg_count);
}

void ObjectIndex::split_pg(PgId pg, uint32_t pool_pg_count) {
  auto parent = state_.pgs.extract(pg);
  if (parent.empty()) return state_.splits.record_split(pg, pool_pg_count, std::nullopt);
  for (const PgId child : {pg.get_lower_child(), pg.get_upper_child()}) {
    get_or_create_pg(child).purge_floor = parent.mapped().purge_floor;
  }
  std::optional<SourceId> source;
  if (get_sequence_bound(parent.mapped()) > 0) {
    source = {pg, parent.mapped().generation};
    state_.sources.emplace(*source, std::move(parent.mapped()));
  }
  state_.splits.record_split(pg, pool_pg_count, source);
  for (auto position = state_.corrupt_keys.lower_bound({pg, {}});
       position != state_.corrupt_keys.end() && position->first == pg; ++position) {
    state_.corrupt_keys.emplace(resolve_pg(pg, position->second), position->second);
  }
  forget_pg(pg);
}

PgId ObjectIndex::resolve_pg(PgId pg, std::string_view key) const {
  if (!state_.splits.has_splits(pg.pool)) return pg;
  return state_.splits.resolve_pg(pg, get_key_hash(key), state_.pgs);
}

Sequence ObjectIndex::get_unmigrated_bound(PgId pg) const {
  const std::optional<SourceId> source = find_next_source(pg);
  return source ? get_sequence_bound(state_.sources.at(*source)) : 0;
}

std::optional<SourceId> ObjectIndex::find_next_source(PgId pg) const {
  const std::span<const SourceId> sources = state_.splits.get_sources(pg);
  if (sources.empty()) return std::nullopt;
  return std::ranges::max(
      sources, {}, [&](SourceId source) { return get_sequence_bound(state_.sources.at(source)); });
}

SequenceSelection ObjectIndex::begin_range_migration(SourceId source) const {
  const std::vector<RangeDigest>& ranges = state_.sources.at(source).range_digests.ranges;
  return {source.pg.pool, source.generation,
          ranges.empty() ? SequenceRange() : ranges.back().range};
}

Task<void> ObjectIndex::move_source_rows(SequenceSelection& remainder, size_t max_count) {
  const PoolId pool = remainder.pool;
  const SequenceRows scan = co_await sequences_.scan_rows(remainder, max_count);
  for (const SequenceRow& sequence_row : scan.rows) {
    const std::string& key = sequence_row.key;
    std::optional<ObjectRow> row = resolve_row(remainder, sequence_row);
    if (!row) continue;
    const std::optional<PgId> heir = find_row_pg(pool, key, *row);
    if (!heir) {
      erase_row(pool, key, *row);
      continue;
    }
    RECKON_COUNT_EVENT("store_row_migrated");
    unlink_row(pool, key, *row);
    row->pg_index = heir->index;
    row->generation = get_generation(*heir);
    link_row(pool, key, *row);
    index_.put_value(make_object_row_key(pool, key), encode_stored(*row).view());
  }
  remainder.range = scan.remainder;
}

void ObjectIndex::finish_range_migration(SourceId source, Sequence after) {
  const Sequence bound = get_sequence_bound(state_.sources.at(source));
  // No row enters a source, so its digest shows whether the scan was complete.
  if (bound > after) {
    return index_.report_damage(
        fmt::format("the rows of sequence numbers {} to {} in generation {} of split pg {} do not "
                    "match their digest",
                    after + 1, bound, source.generation, source.pg));
  }
  if (bound > 0) return;
  RECKON_COUNT_EVENT("store_pg_migrated");
  state_.sources.erase(source);
  for (const PgId heir : state_.splits.remove_source(source)) {
    set_purge_floor(heir, state_.pgs.at(heir).purge_floor);
  }
}

void ObjectIndex::restore_generations(const State& state) {
  state_.last_generation = state.last_generation;
  state_.splits = state.splits;
  for (const auto& [pg, totals] : state.pgs) state_.pgs[pg].generation = totals.generation;
  for (const auto& [id, totals] : state.sources) state_.sources[id].generation = id.generation;
}

void ObjectIndex::restore_row(PoolId pool, std::string_view key, const ObjectRow& row) {
  if (find_totals(row.get_source_id(pool)) == nullptr || find_any_row(pool, key)) return;
  link_row(pool, key, row);
  index_.put_value(make_object_row_key(pool, key), encode_stored(row).view());
  const std::optional<PgId> pg = find_row_pg(pool, key, row);
  if (pg && row.info.is_disputed) mark_corrupt(*pg, key);
}

}  // namespace reckon
