#include "store/log/version_search.h"

#include "common/result.h"

namespace reckon {
namespace {

// A record of a sibling does not match, because that may have committed an entry that the pg of the
// key has discarded.
const VersionId* find_version(const std::set<VersionId>& versions, PgId record_pg,
                              const StoredObject& object) {
  const Sequence sequence = object.info.sequence;
  for (auto id = versions.lower_bound({PgId(), object.key, sequence});
       id != versions.end() && id->key == object.key && id->sequence == sequence; ++id) {
    if (record_pg == id->pg || record_pg.is_ancestor_of(id->pg)) return &*id;
  }
  return nullptr;
}

}  // namespace

Result<std::map<VersionId, LoggedVersion>> find_logged_versions(
    BatchReader& reader, const std::set<SegmentNumber>& segments, LogPosition end,
    const std::set<VersionId>& versions) {
  // A copy is always of a committed version. An entry may have been discarded, and then a later
  // entry with its sequence number is the committed one. So an entry counts only if it is the last
  // of its version and every later record is readable.
  std::map<VersionId, LoggedVersion> copies;
  std::map<VersionId, LoggedVersion> entries;
  // These have a copy that another record contradicts, and that is not known to be the later one.
  std::set<VersionId> ambiguous_versions;
  std::map<VersionId, ObjectInfo> last_infos;
  const auto add_record = [&](LocatedRecord& located) {
    const StoredObject* const object = find_record_object(located.record);
    if (object == nullptr || !object->info.exists()) return;
    const LogEntry* const entry = find_record_entry(located.record);
    if (entry != nullptr && entry->outcome != MutationOutcome::Applied) return;
    const VersionId* const match = find_version(versions, *find_record_pg(located.record), *object);
    if (match == nullptr) return;
    const VersionId& id = *match;
    const LogPosition position = located.location.position;
    if (entry != nullptr && copies.contains(id) && copies.at(id).info != object->info) {
      ambiguous_versions.insert(id);
    }
    const ObjectInfo last_info = std::exchange(last_infos[id], object->info);
    if (is_relocation_segment(position.segment)) {
      if (last_info.exists() && last_info != object->info) ambiguous_versions.insert(id);
      // A crash may have torn its data, in which case the original is the current record.
      if (!reader.read_record(position).value_or(std::nullopt)) return;
    }
    (entry != nullptr ? entries : copies)[id] = {object->info, located.location};
  };
  for (const SegmentNumber segment : segments) {
    LogPosition expected{segment, 0};
    if (is_relocation_segment(segment)) {
      RECKON_RETURN_IF_ERROR(reader.scan_segment(expected, add_record));
      continue;
    }
    RECKON_RETURN_IF_ERROR(reader.scan_segment(expected, [&](LocatedRecord& located) {
      if (expected >= end) return;
      if (located.location.position != expected) entries.clear();
      expected = located.get_next_position();
      if (located.location.position < end) add_record(located);
    }));
    if (expected.segment == segment && expected < end) entries.clear();
  }
  copies.merge(entries);
  for (const VersionId& id : ambiguous_versions) copies.erase(id);
  return copies;
}

}  // namespace reckon
