#include "store/log_extractor.h"

#include <absl/hash/hash.h>

#include "common/result.h"
#include "common/stored_value.h"
#include "runtime/numbered_files.h"
#include "store/log/segment_list.h"
#include "store/store_identity.h"

namespace reckon {
namespace {

// `expected` follows the last readable record, and `position` is that of the next.
bool is_record_missing(LogPosition expected, LogPosition position) {
  if (is_relocation_segment(position.segment)) {
    return position != expected && position.offset != round_up_to_sector(expected.offset);
  }
  return position != expected && (position.offset != 0 || expected.offset != 0);
}

bool is_unwritten(File& file, const RecordCodec& codec, LogPosition start) {
  for (uint64_t offset = start.offset;; offset += kMiB) {
    const Result<Bytes> contents = file.read(offset, kMiB);
    if (contents && codec.starts_with_end_marker(contents->view(), start)) return true;
    if (!contents || contents->view().find_first_not_of('\0') != std::string_view::npos)
      return false;
    if (contents->size() < kMiB) return true;
  }
}

struct ScannedSegment {
  uint64_t size_bytes = 0;
  // Follows the last readable record, so it is in the next segment if this one is complete.
  LogPosition end;
};

using ScannedSegments = std::map<SegmentNumber, ScannedSegment>;

// Returns where the log may have had further records, although no byte is unreadable.
std::set<LogPosition> list_missing_parts(const ScannedSegments& segments, const SegmentList& list) {
  std::set<LogPosition> positions;
  for (const auto& [number, min_end_offset] : list.min_end_offsets) {
    const LogPosition end =
        segments.contains(number) ? segments.at(number).end : LogPosition{number, 0};
    if (end.segment == number && round_up_to_sector(end.offset) < min_end_offset) {
      positions.insert(end);
    }
  }
  SegmentNumber next_number = LogPosition().segment;
  LogPosition log_end;
  for (const auto& [number, segment] : segments) {
    if (is_relocation_segment(number)) break;
    if (next_number < number && !list.are_segments_removed(next_number, number - 1)) {
      positions.insert(LogPosition{next_number, 0});
    }
    if (segment.end != LogPosition{number, 0} || log_end.segment == next_number)
      log_end = segment.end;
    next_number = number + 1;
  }
  // Only preallocated space after the last record shows that the log was not truncated there.
  const auto last = segments.find(log_end.segment);
  if (last == segments.end() || last->second.size_bytes <= log_end.offset)
    positions.insert(log_end);
  return positions;
}

}  // namespace

// Follows the pending entries and stages of one log until they commit or are discarded.
class LogExtractor::EntryReplayer {
 public:
  EntryReplayer(LogExtractor& extractor, Log& log) : extractor_(extractor), log_(log) {}

  void apply_record(LocatedRecord& located) {
    LogRecord& record = located.record;
    const std::optional<PgId> pg = find_record_pg(record);
    if (!pg || pg->pool != extractor_.pool_) return;
    if (pg->is_shard_set()) {
      extractor_.has_new_shards_ = true;
      return extractor_.shards_.add_record(located, log_.reader);
    }
    Entries& entries = entries_[*pg];
    if (std::optional<Write> write = make_write(located)) {
      if (std::holds_alternative<log_record::AppendEntry>(record)) {
        entries.pending.push_back(std::move(*write));
      } else if (std::holds_alternative<log_record::StageEntry>(record)) {
        entries.next_tail.push_back(std::move(*write));
      } else {
        commit_write(std::move(*write));
      }
    } else if (const auto* commit = std::get_if<log_record::CommitEntries>(&record)) {
      commit_writes(entries.pending, commit->through);
    } else if (std::holds_alternative<log_record::DiscardPending>(record)) {
      entries.pending.clear();
    } else if (const auto* stage = std::get_if<log_record::AddStage>(&record)) {
      if (stage->pool_pg_count > 0)
        extractor_.splits_.record_pg_count(pg->pool, stage->pool_pg_count);
      entries.stages[stage->activation] = {stage->committed + stage->entry_count,
                                           std::exchange(entries.next_tail, {})};
    } else if (const auto* installation = std::get_if<log_record::InstallStage>(&record)) {
      install_stage(*pg, entries, installation->activation);
      entries.activation = installation->activation;
    } else if (const auto* removal = std::get_if<log_record::RemoveStages>(&record)) {
      entries.stages.erase(entries.stages.begin(), entries.stages.upper_bound(removal->through));
    } else if (std::holds_alternative<log_record::DropPg>(record)) {
      mark_undecided(entries);
    } else if (const auto* split = std::get_if<log_record::SplitPg>(&record)) {
      extractor_.splits_.record_pg_count(pg->pool, split->pool_pg_count);
      copy_entries(entries, pg->get_lower_child());
      copy_entries(entries, pg->get_upper_child());
      entries_.erase(*pg);
    }
  }

  // Adds the versions of a damaged batch, so that no older one is taken for current.
  void apply_summary(const log_record::BatchSummary& summary) {
    auto changes = decode_stored<std::vector<LocatedRecord>>(summary.changes);
    if (!changes) return;
    for (LocatedRecord& change : *changes) {
      std::optional<Write> write = make_write(change);
      if (write && write->pg.pool == extractor_.pool_ && !write->pg.is_shard_set()) {
        extractor_.undecided_tails_.push_back({.writes = {std::move(*write)}});
      }
    }
  }

  // For the end of the log, and for records that are unreadable or that compaction has removed.
  void mark_all_undecided() {
    for (auto& [pg, entries] : std::exchange(entries_, {})) mark_undecided(entries);
  }

 private:
  using Writes = std::vector<Write>;

  struct Entries {
    // The one that has logged `pending`, if the log still shows that.
    std::optional<ActivationId> activation;
    Writes pending;
    Writes next_tail;
    // The end and the tail of each.
    std::map<ActivationId, std::pair<Sequence, Writes>> stages;
  };

  void copy_entries(const Entries& parent, PgId child) {
    Entries& entries = entries_[child] = parent;
    entries.next_tail.clear();
    for (Write& write : entries.pending) write.pg = child;
    for (auto& [id, stage] : entries.stages) {
      for (Write& write : stage.second) write.pg = child;
    }
  }

  std::optional<Write> make_write(LocatedRecord& located) const {
    const StoredObject* const object = find_record_object(located.record);
    const auto* const placeholder = std::get_if<log_record::InsertPlaceholder>(&located.record);
    if (object == nullptr && placeholder == nullptr) return std::nullopt;
    const ObjectInfo& info = object ? object->info : placeholder->info;
    const PgId pg = *find_record_pg(located.record);
    Write write{pg, object ? object->key : placeholder->key, make_version(info)};
    write.version.records.push_back({&log_, located.location.position});
    const LogEntry* const entry = find_record_entry(located.record);
    if (entry != nullptr && entry->outcome != MutationOutcome::Applied) write.key.clear();
    return write;
  }

  void commit_write(Write write) {
    extractor_.histories_[write.pg].write_hashes[write.version.sequence] = write.compute_hash();
    extractor_.add_version(std::move(write));
  }

  void commit_writes(Writes& writes, Sequence through) {
    auto write = writes.begin();
    for (; write != writes.end() && write->version.sequence <= through; ++write) {
      commit_write(std::move(*write));
    }
    writes.erase(writes.begin(), write);
  }

  void install_stage(PgId pg, Entries& entries, ActivationId id) {
    const auto stage = entries.stages.find(id);
    if (stage == entries.stages.end()) return mark_undecided(entries);
    auto& [end, tail] = stage->second;
    extractor_.histories_[pg].activation_starts[id] = end;
    commit_writes(entries.pending, end);
    commit_writes(tail, end);
    entries.pending.clear();
    entries.stages.erase(entries.stages.begin(), std::next(stage));
  }

  void mark_undecided(Entries& entries) {
    const auto add_tail = [&](std::optional<ActivationId> activation, Writes& writes) {
      if (!writes.empty()) extractor_.undecided_tails_.push_back({activation, std::move(writes)});
    };
    add_tail(entries.activation, entries.pending);
    add_tail(std::nullopt, entries.next_tail);
    for (auto& [id, stage] : entries.stages) add_tail(id, stage.second);
    entries = {};
  }

  LogExtractor& extractor_;
  Log& log_;
  std::map<PgId, Entries> entries_;
};

Result<std::set<LogPosition>> LogExtractor::add_log(FileSystem& file_system) {
  const Result<StoreIdentity> identity = read_any_identity(file_system);
  RECKON_RETURN_IF_ERROR(identity);
  const auto numbers = list_file_numbers(file_system, kSegmentFilePrefix);
  RECKON_RETURN_IF_ERROR(numbers);
  const Result<SegmentList> segment_list = load_segment_list(file_system);
  RECKON_RETURN_IF_ERROR(segment_list);
  Log& log = logs_.emplace_back(file_system, identity->checksum_salt);
  EntryReplayer replayer(*this, log);
  std::set<LogPosition> gaps;
  ScannedSegments scanned_segments;
  LogPosition expected;
  LogPosition gap_end{0, 0};
  SegmentNumber last_segment = 0;
  // Only the log's last segments can be without a record.
  std::optional<SegmentNumber> empty_segment;
  const auto visit_record = [&](LocatedRecord& located) {
    const LogPosition position = located.location.position;
    if (position != expected) replayer.mark_all_undecided();
    if (is_record_missing(expected, position) || empty_segment) {
      gaps.insert(empty_segment ? LogPosition{*empty_segment, 0} : expected);
      gap_end = position;
      empty_segment.reset();
    }
    last_segment = position.segment;
    expected = located.get_next_position();
    const auto* const summary = std::get_if<log_record::BatchSummary>(&located.record);
    if (summary != nullptr && summary->start < gap_end) replayer.apply_summary(*summary);
    replayer.apply_record(located);
  };
  for (const SegmentNumber number : *numbers) {
    auto file = file_system.open_file(get_segment_file_name(number), OpenMode::Existing);
    RECKON_RETURN_IF_ERROR(file);
    const Result<uint64_t> size = (*file)->get_size();
    RECKON_RETURN_IF_ERROR(size);
    log.segments[number].file = std::move(*file);
    if (is_relocation_segment(number)) {
      expected = {number, 0};
      empty_segment.reset();
    }
    RECKON_RETURN_IF_ERROR(log.reader.scan_segment({number, 0}, visit_record));
    if (last_segment != number) empty_segment = number;
    const LogPosition end = last_segment == number ? expected : LogPosition{number, 0};
    if (is_relocation_segment(number)
            ? is_record_missing(end, {number, *size})
            : end.segment == number && !is_unwritten(*log.segments[number].file, log.codec, end)) {
      gaps.insert(end);
    }
    scanned_segments[number] = {*size, end};
  }
  gaps.merge(list_missing_parts(scanned_segments, *segment_list));
  replayer.mark_all_undecided();
  return gaps;
}

LogExtractor::Version LogExtractor::make_version(const ObjectInfo& info) {
  Version version{.sequence = info.sequence,
                  .info_hash = absl::HashOf(
                      info.size_bytes, info.modified_time.time_since_epoch().count(), info.tag),
                  .exists = info.exists(),
                  .client_version = info.get_version()};
  if (info.is_coded()) version.stripe = ShardId::from_locator(info);
  return version;
}

bool LogExtractor::has_effect(const Write& write) const {
  return !write.key.empty() && splits_.has_key(write.pg, write.key);
}

void LogExtractor::add_version(Write write) {
  if (!has_effect(write)) return;
  Version& version = versions_[std::move(write.key)];
  Version& added = write.version;
  if (added.client_version == version.client_version && added.info_hash == version.info_hash) {
    version.sequence = std::max(version.sequence, added.sequence);
    version.records.insert(version.records.end(), added.records.begin(), added.records.end());
    if (!version.stripe) version.stripe = added.stripe;
  } else if (added.sequence >= version.sequence) {
    version = std::move(added);
  }
}

// Only a committed version has shards. Too few of them to decode still show that another version of
// the key is outdated.
void LogExtractor::add_coded_versions() {
  for (ShardExtractor::CodedVersion& coded : shards_.list_versions()) {
    if (!coded.is_live && !versions_.contains(coded.header.key)) continue;
    Version version = make_version(coded.header.info);
    version.stripe = coded.header.get_id();
    add_version({coded.pg, std::move(coded.header.key), std::move(version)});
  }
}

// A copy of a tombstone may lack the time of its deletion.
size_t LogExtractor::Write::compute_hash() const {
  return absl::HashOf(key, version.exists ? version.info_hash : 0);
}

bool LogExtractor::is_discarded(const Write& write, std::optional<ActivationId> activation) {
  // The history of a child continues those of its ancestors, so the earliest successor comes last.
  std::optional<Sequence> successor_start;
  for (PgId pg = write.pg;; pg = pg.get_parent()) {
    const PgHistory& history = histories_[pg];
    const auto committed = history.write_hashes.find(write.version.sequence);
    if (committed != history.write_hashes.end()) return committed->second != write.compute_hash();
    const auto& starts = history.activation_starts;
    const auto successor = activation ? starts.upper_bound(*activation) : starts.end();
    if (successor != starts.end()) successor_start = successor->second;
    if (pg.get_split_depth() == 0) break;
  }
  return successor_start && *successor_start < write.version.sequence;
}

void LogExtractor::split_tails(std::vector<Tail>& tails) const {
  // Without the pool's pg count, nothing shows which child has a key.
  if (!splits_.pools.contains(pool_)) return;
  std::set<PgId> pgs;
  for (const auto& [pg, history] : histories_) pgs.insert(pg);
  for (const Tail& tail : tails) pgs.insert(tail.writes.front().pg);
  for (size_t index = 0; index < tails.size(); ++index) {
    while (has_descendant_in(pgs, tails[index].writes.front().pg)) {
      Tail upper_tail = tails[index];
      for (Write& write : upper_tail.writes) write.pg = write.pg.get_upper_child();
      for (Write& write : tails[index].writes) write.pg = write.pg.get_lower_child();
      tails.push_back(std::move(upper_tail));
    }
  }
}

// An undecided put may have been acknowledged, unless it or an earlier entry of its tail was
// discarded. An undecided deletion may never have committed, so it hides no object.
void LogExtractor::resolve_undecided_writes() {
  std::vector<Tail> tails = std::exchange(undecided_tails_, {});
  if (!tails.empty()) split_tails(tails);
  std::map<std::pair<PgId, Sequence>, std::set<size_t>> hashes;
  for (auto& [activation, writes] : tails) {
    const auto first_discarded = std::ranges::find_if(
        writes, [&, id = activation](const Write& write) { return is_discarded(write, id); });
    writes.erase(first_discarded, writes.end());
    for (const Write& write : writes) {
      hashes[{write.pg, write.version.sequence}].insert(write.compute_hash());
    }
  }
  std::map<std::string, std::vector<ConflictingPut>> conflicts;
  for (const Tail& tail : tails) {
    bool has_conflict = false;
    for (const Write& write : tail.writes) {
      has_conflict |= hashes.at({write.pg, write.version.sequence}).size() > 1;
      if (!write.version.exists || !has_effect(write)) continue;
      if (has_conflict) {
        conflicts[write.key].push_back({&tail, &write});
      } else {
        add_version(write);
      }
    }
  }
  for (const auto& [key, puts] : conflicts) resolve_conflict(key, puts);
  if (std::exchange(has_new_shards_, false)) add_coded_versions();
}

// Prefers a known activation, because compaction has more likely removed the earlier one's record.
void LogExtractor::resolve_conflict(const std::string& key,
                                    const std::vector<ConflictingPut>& puts) {
  const Tail* const preferred_tail =
      std::ranges::max(puts, {}, [](const ConflictingPut& put) {
        return std::pair(put.tail->activation, put.write->version.sequence);
      }).tail;
  const auto get_identity = [](const Write& write) {
    return std::pair(write.version.sequence, write.compute_hash());
  };
  const Sequence undisputed_sequence = versions_.contains(key) ? versions_.at(key).sequence : 0;
  for (const auto& [tail, write] : puts) {
    if (std::ranges::count(preferred_tail->writes, get_identity(*write), get_identity) > 0) {
      add_version(*write);
    } else if (write->version.sequence > undisputed_sequence) {
      ambiguous_keys_.insert(key);
    }
  }
}

bool LogExtractor::is_ambiguous(const std::string& key) {
  resolve_undecided_writes();
  return ambiguous_keys_.contains(key);
}

std::vector<std::string> LogExtractor::list_keys() {
  resolve_undecided_writes();
  std::vector<std::string> keys;
  for (const auto& [key, version] : versions_) {
    if (version.exists) keys.push_back(key);
  }
  std::ranges::sort(keys, {}, [&](const std::string& key) {
    const std::vector<Record>& records = versions_.at(key).records;
    return records.empty() ? Record() : records.front();
  });
  return keys;
}

Result<StoredObject> LogExtractor::read_object(const std::string& key) {
  resolve_undecided_writes();
  if (const auto version = versions_.find(key); version != versions_.end()) {
    for (const Record& candidate : version->second.records) {
      auto record = candidate.log->reader.read_record(candidate.position);
      RECKON_RETURN_IF_ERROR(record);
      StoredObject* const object = *record ? find_record_object((*record)->record) : nullptr;
      if (object != nullptr && object->info.exists() && !object->info.is_coded()) {
        return std::move(*object);
      }
    }
    if (const auto& stripe = version->second.stripe) {
      return shards_.decode_record(key, *stripe);
    }
  }
  return make_error(ErrorCode::Corrupt, "no log has an intact record of stored key {:?}", key);
}

}  // namespace reckon
