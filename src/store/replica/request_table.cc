#include "store/replica/request_table.h"

#include <bit>

#include "common/assertion.h"
#include "common/stored_value.h"
#include "store/index/index_key.h"

namespace reckon {
namespace {

constexpr Sequence kMaxSequence = std::numeric_limits<Sequence>::max();
// About 90 KiB. A scan also loads the block after its last row, which must fit in the block cache.
constexpr size_t kMaxChunkRowCount = 4096;
// The length of the longest hash prefix of a pg.
constexpr uint32_t kHintBitCount = PgId::kSplitDepthShift;

IndexKey make_chunk_key(PgId pg, Sequence end) {
  return IndexKey(IndexTable::Requests, pg.pool.value, pg.index, end);
}

}  // namespace

RequestRow make_request_row(const LogEntry& entry) {
  RequestRow row{entry.request_id, entry.get_sequence(), entry.outcome};
  if (is_valid_key(entry.object.key)) {
    row.key_hash_hint = 1 + (get_key_hash(entry.object.key) >> (64 - kHintBitCount));
  }
  return row;
}

std::optional<RequestRow> RequestTable::find_row(const RequestId& id) const {
  for (; hashed_count_ < rows_.size(); ++hashed_count_) {
    hash_set_.insert(static_cast<RowNumber>(first_row_number_ + hashed_count_));
  }
  const auto position = hash_set_.find(id);
  if (position == hash_set_.end()) return std::nullopt;
  return get_row(*position).unpack_row();
}

std::vector<RequestRow> RequestTable::list_rows(SequenceRange range, size_t max_count) const {
  std::vector<RequestRow> rows;
  for (auto row = std::ranges::upper_bound(rows_, range.after, {}, &PackedRow::sequence);
       row != rows_.end() && row->sequence <= range.through && rows.size() < max_count; ++row) {
    rows.push_back(row->unpack_row());
  }
  return rows;
}

void RequestTable::add_row(const RequestRow& row) {
  if (!rows_.empty() && row.sequence <= rows_.back().sequence) return;
  valid_through_ = std::min(valid_through_, row.sequence - 1);
  const RequestId& id = row.request_id;
  rows_.push_back(
      {id.client_id, id.number, row.sequence, id.creation_time, row.outcome, row.key_hash_hint});
  max_creation_time_ = std::max(max_creation_time_, id.creation_time);
}

void RequestTable::merge_rows(const std::vector<RequestRow>& rows) {
  if (rows.empty()) return;
  const Sequence after = rows.front().sequence - 1;
  std::vector<RequestRow> merged_rows;
  std::ranges::merge(list_rows({after, kMaxSequence}, rows_.size()), rows,
                     std::back_inserter(merged_rows), {}, &RequestRow::sequence,
                     &RequestRow::sequence);
  remove_rows_after(after);
  for (const RequestRow& row : merged_rows) add_row(row);
}

void RequestTable::inherit_rows(const RequestTable& parent, PgId child, uint32_t pool_pg_count) {
  const uint32_t prefix_bit_count = std::countr_zero(pool_pg_count) + child.get_split_depth();
  const auto may_concern_child = [&](const PackedRow& row) {
    const uint64_t prefix = uint64_t{row.key_hash_hint - 1} << prefix_bit_count >> kHintBitCount;
    return row.key_hash_hint == 0 || prefix == child.get_hash_prefix();
  };
  std::ranges::copy_if(parent.rows_, std::back_inserter(rows_), may_concern_child);
  max_creation_time_ = parent.max_creation_time_;
}

void RequestTable::remove_rows_after(Sequence sequence) {
  for (; !rows_.empty() && rows_.back().sequence > sequence; rows_.pop_back()) {
    if (hashed_count_ == rows_.size()) remove_from_hash_set(first_row_number_ + rows_.size() - 1);
  }
  valid_through_ = std::min(valid_through_, sequence);
}

void RequestTable::expire_rows(ClusterTime floor) {
  for (; !rows_.empty() && rows_.front().creation_time < floor; rows_.pop_front()) {
    if (hashed_count_ > 0) remove_from_hash_set(first_row_number_);
    ++first_row_number_;
  }
  if (hash_set_.empty()) hash_set_.rehash(0);
}

void RequestTable::remove_from_hash_set(RowNumber number) {
  hash_set_.erase(number);
  --hashed_count_;
}

void RequestTable::save_rows(Index& index, PgId pg) {
  const Sequence lowest = rows_.empty() ? kMaxSequence : rows_.front().sequence;
  std::erase_if(chunk_ends_, [&](Sequence end) {
    const bool is_obsolete = end < lowest || end > valid_through_;
    if (is_obsolete) index.erase_value(make_chunk_key(pg, end));
    return is_obsolete;
  });
  while (true) {
    const Sequence saved_end = chunk_ends_.empty() ? 0 : chunk_ends_.back();
    std::vector<RequestRow> rows = list_rows({saved_end, kMaxSequence}, kMaxChunkRowCount);
    if (rows.empty()) break;
    // The index of a pool that has never split keeps the size and format of feature level 4.
    if (pg.get_split_depth() == 0) {
      for (RequestRow& row : rows) row.key_hash_hint = 0;
    }
    chunk_ends_.push_back(rows.back().sequence);
    index.put_value(make_chunk_key(pg, chunk_ends_.back()), encode_stored(rows).view());
  }
  valid_through_ = kMaxSequence;
}

std::string RequestTable::make_chunk_prefix(PgId pg) {
  return std::string(IndexKey(IndexTable::Requests, pg.pool.value, pg.index));
}

void RequestTable::load_rows(Index& index, PgId pg) {
  const std::string prefix = make_chunk_prefix(pg);
  const auto cursor = index.open_cursor(prefix, CursorMode::Blocking);
  for (cursor->seek_key(prefix); cursor->has_row(); cursor->advance_key()) {
    if (cursor->get_value().empty()) continue;
    const auto rows = decode_stored<std::vector<RequestRow>>(cursor->get_value());
    RECKON_ASSERT(rows && !rows->empty(), "the index returned a row that the store did not write");
    for (const RequestRow& row : *rows) add_row(row);
    chunk_ends_.push_back(rows->back().sequence);
  }
  valid_through_ = kMaxSequence;
}

void RequestTable::erase_saved_rows(Index& index, PgId pg) {
  for (const Sequence end : chunk_ends_) index.erase_value(make_chunk_key(pg, end));
  chunk_ends_.clear();
}

}  // namespace reckon
