#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>

#include "protocol/object.h"
#include "store/index/index.h"

namespace reckon {

RequestRow make_request_row(const LogEntry& entry);

// The request rows of one pg, by ascending sequence number, in about 40 bytes each.
class RequestTable {
 public:
  RequestTable() = default;
  RequestTable(const RequestTable&) = delete;
  RequestTable& operator=(const RequestTable&) = delete;

  std::optional<RequestRow> find_row(const RequestId& id) const;
  std::vector<RequestRow> list_rows(SequenceRange range, size_t max_count) const;
  // Returns the creation time of the lowest row, which expires first.
  std::optional<ClusterTime> get_lowest_row_time() const {
    return rows_.empty() ? std::nullopt : std::optional(rows_.front().creation_time);
  }
  // Covers removed rows too.
  ClusterTime get_max_creation_time() const { return max_creation_time_; }

  // Ignores `row` unless it is above the highest row.
  void add_row(const RequestRow& row);
  // Adds ascending `rows` at any position, in time linear in the number of rows from there on.
  void merge_rows(const std::vector<RequestRow>& rows);
  // Copies the rows of `parent` that may concern a key of `child`. Requires that this table is
  // empty. `pool_pg_count` is PoolInfo::pg_count.
  void inherit_rows(const RequestTable& parent, PgId child, uint32_t pool_pg_count);
  void remove_rows_after(Sequence sequence);
  // Removes the lowest rows for as long as their creation time is below `floor`.
  void expire_rows(ClusterTime floor);

  // Updates the copy of this table in `index`: adds chunks with the new rows, and erases the
  // chunks whose rows were removed.
  void save_rows(Index& index, PgId pg);
  void load_rows(Index& index, PgId pg);
  // Returns the common prefix of the keys of the chunks.
  static std::string make_chunk_prefix(PgId pg);
  void erase_saved_rows(Index& index, PgId pg);

 private:
  struct PackedRow {
    uint64_t client_id = 0;
    uint64_t number = 0;
    Sequence sequence = 0;
    ClusterTime creation_time;
    MutationOutcome outcome{};
    uint32_t key_hash_hint = 0;

    RequestId get_id() const { return {client_id, number, creation_time}; }
    RequestRow unpack_row() const { return {get_id(), sequence, outcome, key_hash_hint}; }
  };

  // The index of a row in `rows_` plus the number of expired rows, modulo 2^32.
  using RowNumber = uint32_t;

  // Hashes and compares row numbers by their request ids.
  struct ById {
    using is_transparent = void;

    RequestId get_id(RowNumber number) const { return table->get_row(number).get_id(); }
    static RequestId get_id(const RequestId& id) { return id; }
    size_t operator()(const auto& key) const { return absl::HashOf(get_id(key)); }
    bool operator()(const auto& left, const auto& right) const {
      return get_id(left) == get_id(right);
    }

    const RequestTable* table;
  };

  const PackedRow& get_row(RowNumber number) const { return rows_[number - first_row_number_]; }
  void remove_from_hash_set(RowNumber number);

  std::deque<PackedRow> rows_;
  RowNumber first_row_number_ = 0;
  ClusterTime max_creation_time_;
  // Covers the first `hashed_count_` rows. Filled by find_row(), which mostly a primary calls.
  mutable absl::flat_hash_set<RowNumber, ById, ById> hash_set_{0, ById{this}, ById{this}};
  mutable size_t hashed_count_ = 0;
  // The last sequence number in each saved chunk, ascending.
  std::vector<Sequence> chunk_ends_;
  // The chunks that end above this differ from `rows_`.
  Sequence valid_through_ = 0;
};

}  // namespace reckon
