#include "simulation/cluster/faulty_index_store.h"

#include "map/pg_layout.h"
#include "protocol/stored_key.h"
#include "store/index/range_digests.h"

namespace reckon::simulation {
namespace {

SequenceRange make_unit_range(Sequence sequence) { return {sequence - 1, sequence}; }

bool is_in_range(Sequence sequence, SequenceRange range) {
  return range.after < sequence && sequence <= range.through;
}

void erase_key(std::vector<IndexedObject>& objects, const IndexedObject& row) {
  std::erase_if(objects,
                [&](const auto& other) { return other.pg == row.pg && other.key == row.key; });
}

bool is_selected(const KeyScanRequest& request, const KeyScan& scan, const IndexedObject& row) {
  return row.pg.pool == request.pool &&
         (!request.pg_indexes || std::ranges::count(*request.pg_indexes, row.pg.index) > 0) &&
         (request.includes_tombstones ? row.info.sequence > 0 : row.info.exists()) &&
         row.key.starts_with(request.range.prefix) && row.key >= request.range.start_key &&
         (!scan.next_key || row.key < *scan.next_key);
}

}  // namespace

void FaultyIndexStore::set_wrong_row(PgId pg, StoredObject object, IndexFaultScope scope) {
  const Sequence hidden_sequence = store_.find_object(pg, object.key).sequence;
  const std::pair key(pg, object.key);
  wrong_rows_[key] = {std::move(object), scope, hidden_sequence};
}

const FaultyIndexStore::WrongRow* FaultyIndexStore::find_wrong_row(PgId pg,
                                                                   std::string_view key) const {
  if (wrong_rows_.empty()) return nullptr;
  const auto row = wrong_rows_.find({pg, std::string(key)});
  if (row == wrong_rows_.end()) return nullptr;
  const Sequence sequence = store_.find_object(pg, key).sequence;
  return sequence <= std::max(row->second.hidden_sequence, row->second.object.info.sequence)
             ? &row->second
             : nullptr;
}

std::vector<IndexedObject> FaultyIndexStore::list_wrong_scan_rows() const {
  std::vector<IndexedObject> rows;
  for (const auto& [key, row] : wrong_rows_) {
    if (row.scope == IndexFaultScope::WholeIndex && find_wrong_row(key.first, key.second)) {
      rows.push_back({key.first, key.second, row.object.info});
    }
  }
  return rows;
}

void FaultyIndexStore::drop_pg(PgId pg) {
  std::erase_if(wrong_rows_, [&](const auto& entry) { return entry.first.first == pg; });
  store_.drop_pg(pg);
}

void FaultyIndexStore::clear_wrong_row(PgId pg, const std::string& key) {
  std::erase_if(wrong_rows_, [&](const auto& entry) {
    return entry.first.first.overlaps(pg) && entry.first.second == key;
  });
}

void FaultyIndexStore::split_pg(PgId pg, uint32_t pool_pg_count) {
  const HashRange lower_range = get_hash_range({.pg_count = pool_pg_count}, pg.get_lower_child());
  for (auto& [id, row] : std::exchange(wrong_rows_, {})) {
    const bool is_lower = lower_range.contains(get_key_hash(id.second));
    const PgId child = is_lower ? pg.get_lower_child() : pg.get_upper_child();
    wrong_rows_[{id.first == pg ? child : id.first, id.second}] = std::move(row);
  }
  store_.split_pg(pg, pool_pg_count);
}

void FaultyIndexStore::insert_copy(PgId pg, StoredObject object) {
  const WrongRow* const row = find_wrong_row(pg, object.key);
  if (row != nullptr && object.info.sequence > row->object.info.sequence) {
    clear_wrong_row(pg, object.key);
  }
  store_.insert_copy(pg, std::move(object));
}

ObjectInfo FaultyIndexStore::find_object(PgId pg, std::string_view key) {
  const WrongRow* const row = find_wrong_row(pg, key);
  return row != nullptr ? row->object.info : store_.find_object(pg, key);
}

void FaultyIndexStore::read_object(PgId pg, std::string_view key, ByteRange range,
                                   Callback<Result<StoredObject>> on_done) {
  const WrongRow* const row = find_wrong_row(pg, key);
  if (row == nullptr) return store_.read_object(pg, key, range, std::move(on_done));
  StoredObject object = row->object;
  if (object.info.kind == ObjectKind::Inline && !object.info.is_coded()) {
    object.data = object.data.slice(range.offset, range.length);
  }
  on_done(std::move(object));
}

void FaultyIndexStore::try_read_object(PgId pg, std::string_view key, ByteRange range,
                                       Callback<Result<StoredObject>> on_done) {
  if (find_wrong_row(pg, key) != nullptr) return read_object(pg, key, range, std::move(on_done));
  store_.try_read_object(pg, key, range, std::move(on_done));
}

Task<KeyScan> FaultyIndexStore::scan_keys(KeyScanRequest request) {
  KeyScan scan = co_await store_.scan_keys(request);
  for (const IndexedObject& row : list_wrong_scan_rows()) {
    erase_key(scan.objects, row);
    if (!is_selected(request, scan, row)) continue;
    scan.objects.insert(std::ranges::lower_bound(scan.objects, row.key, {}, &IndexedObject::key),
                        row);
  }
  co_return scan;
}

Task<SequenceScan> FaultyIndexStore::scan_sequences(PgId pg, SequenceRange range,
                                                    size_t max_count) {
  SequenceScan scan = co_await store_.scan_sequences(pg, range, max_count);
  for (const IndexedObject& row : list_wrong_scan_rows()) {
    erase_key(scan.objects, row);
    if (row.pg != pg || !is_in_range(row.info.sequence, {scan.remainder.through, range.through})) {
      continue;
    }
    scan.objects.push_back(row);
    std::ranges::sort(scan.objects, std::greater(),
                      [](const IndexedObject& object) { return object.info.sequence; });
  }
  co_return scan;
}

Task<RangeSet> FaultyIndexStore::list_verified_sequences(PgId pg, SequenceRange range) {
  RangeSet sequences = co_await store_.list_verified_sequences(pg, range);
  for (const IndexedObject& row : list_wrong_scan_rows()) {
    if (row.pg != pg) continue;
    const Sequence hidden_sequence = store_.find_object(pg, row.key).sequence;
    if (hidden_sequence > 0) sequences.remove(make_unit_range(hidden_sequence));
    if (is_in_range(row.info.sequence, range)) sequences.add(make_unit_range(row.info.sequence));
  }
  co_return sequences;
}

PgContents FaultyIndexStore::get_contents(PgId pg) const {
  PgContents contents = store_.get_contents(pg);
  for (const IndexedObject& row : list_wrong_scan_rows()) {
    if (row.pg != pg) continue;
    const ObjectInfo hidden = store_.find_object(pg, row.key);
    if (hidden.exists()) contents.digest += -VersionDigest::from_version(row.key, hidden.sequence);
    if (hidden.is_coded()) contents.locator_digest += -ShardId::from_locator(hidden).get_digest();
    if (row.info.is_coded())
      contents.locator_digest += ShardId::from_locator(row.info).get_digest();
    if (row.info.exists())
      contents.digest += VersionDigest::from_version(row.key, row.info.sequence);
  }
  return contents;
}

std::vector<PgId> FaultyIndexStore::list_expiring_pgs() const {
  std::vector<PgId> pgs = store_.list_expiring_pgs();
  for (const IndexedObject& row : list_wrong_scan_rows()) {
    if (!row.info.get_lifetime() || std::ranges::binary_search(pgs, row.pg)) continue;
    pgs.insert(std::ranges::lower_bound(pgs, row.pg), row.pg);
  }
  return pgs;
}

std::vector<RangeDigest> FaultyIndexStore::list_expiring_ranges(PgId pg) const {
  RangeDigests digests{store_.list_expiring_ranges(pg)};
  for (const IndexedObject& row : list_wrong_scan_rows()) {
    if (row.pg != pg || !row.info.get_lifetime()) continue;
    const Sequence sequence = row.info.sequence;
    digests.apply_change(sequence, VersionDigest::from_version(row.key, sequence));
  }
  return digests.ranges;
}

}  // namespace reckon::simulation
