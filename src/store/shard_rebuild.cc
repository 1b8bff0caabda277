#include "store/shard_rebuild.h"

#include "common/event_counter.h"
#include "store/log/batch_reader.h"

namespace reckon {

std::set<PgId> list_incomplete_shard_sets(const StoreState& state, const Checkpoint& checkpoint) {
  std::set<PgId> sets;
  const ShardIndex::State& copied = state.shards.get_state();
  for (const auto& [set, expected] : checkpoint.shards.sets) {
    const auto is_incomplete = [&](SourceId id) {
      return copied.sources.at(id).contents.digest !=
             checkpoint.shards.sources.at(id).contents.digest;
    };
    if (copied.sets.at(set).contents.digest != expected.contents.digest ||
        std::ranges::any_of(copied.splits.get_sources(set), is_incomplete)) {
      sets.insert(set);
    }
  }
  return sets;
}

Result<bool> restore_shard_rows(StoreState& state, const Checkpoint& checkpoint,
                                const std::set<SegmentNumber>& segments) {
  const std::set<PgId> sets = list_incomplete_shard_sets(state, checkpoint);
  if (sets.empty()) return false;
  BatchReader reader(state.file_system, state.segments.get_segments(), state.codec);
  // The last record of a version is most likely that of its current shard.
  std::map<std::pair<PgId, Sequence>, ShardRow> rows;
  const auto add_record = [&](LocatedRecord& located) {
    const auto* const shard = std::get_if<log_record::InsertShard>(&located.record);
    const LogPosition position = located.location.position;
    if (shard == nullptr ||
        (!is_relocation_segment(position.segment) && position >= checkpoint.position)) {
      return;
    }
    const PgId set = state.shards.resolve_set(shard->pg, shard->object.key);
    const Sequence version = shard->object.info.sequence;
    if (sets.contains(set) && !state.shards.find_row(set, version) &&
        reader.read_record(position).value_or(std::nullopt)) {
      rows[{set, version}] = make_shard_row(*shard, located.location);
    }
  };
  for (const SegmentNumber segment : segments) {
    RECKON_RETURN_IF_ERROR(reader.scan_segment({segment, 0}, add_record));
  }
  for (const auto& [id, row] : rows) {
    RECKON_COUNT_EVENT("store_shard_row_restored");
    state.shards.insert_row(id.first, id.second, row);
  }
  return !list_incomplete_shard_sets(state, checkpoint).empty();
}

}  // namespace reckon
