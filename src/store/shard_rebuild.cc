#include "store/shard_rebuild.h"

#include "common/event_counter.h"
#include "store/log/batch_reader.h"

namespace reckon {

std::set<PgId> list_incomplete_shard_sets(const StoreState& state, const Checkpoint& checkpoint) {
  std::set<PgId> sets;
  for (const auto& [set, expected] : checkpoint.shards.sets) {
    if (state.shards.get_contents(set).digest != expected.contents.digest) sets.insert(set);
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
    if (shard == nullptr || !sets.contains(shard->pg) ||
        (!is_relocation_segment(position.segment) && position >= checkpoint.position)) {
      return;
    }
    const Sequence version = shard->object.info.sequence;
    if (!state.shards.find_row(shard->pg, version) &&
        reader.read_record(position).value_or(std::nullopt)) {
      rows[{shard->pg, version}] = make_shard_row(*shard, located.location);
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
