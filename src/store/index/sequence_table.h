#pragma once

#include "store/index/index_scanner.h"
#include "store/index/range_digests.h"

namespace reckon {

// Identifies the rows that a pg has added since it was last dropped. Never reused.
using Generation = uint64_t;

// A row of IndexTable::Sequences.
struct SequenceRow {
  static SequenceRow parse_row(std::string_view row_key, std::string_view value);

  Sequence sequence = 0;
  std::string key;
  bool is_tombstone = false;
};

struct SequenceRows {
  // By descending sequence number.
  std::vector<SequenceRow> rows;
  // The part of the range that the scan did not cover.
  SequenceRange remainder;
};

struct SequenceSelection {
  PoolId pool;
  Generation generation = 0;
  SequenceRange range;
  bool has_only_tombstones = false;
};

// Calls the callback, possibly inside this call, once the object row of the key is cached.
using RowPrefetcher = Callback<std::string_view, Callback<>>;

// The keys of the current versions, by generation and descending sequence number.
class SequenceTable {
 public:
  SequenceTable(Index& index, IndexScanner& scanner) : index_(index), scanner_(scanner) {}

  void put_row(Generation generation, Sequence sequence, std::string_view key, bool is_tombstone);
  void erase_row(Generation generation, Sequence sequence, std::string_view key);

  // Returns up to `max_count` of the newest selected rows, whose object rows are then cached. The
  // result describes the index at the time that the task completes. If given, `prefetch_row`
  // loads the rows that the index has not cached.
  Task<SequenceRows> scan_rows(SequenceSelection selection, size_t max_count,
                               RowPrefetcher prefetch_row = nullptr);

  // Reads all rows of `expected.range`, whose digest is `expected.digest` at the time of the call,
  // and returns their sequence numbers. Reports damage to the index if they have another digest.
  Task<RangeSet> verify_rows(Generation generation, RangeDigest expected);

 private:
  struct Verification {
    Generation generation = 0;
    // Describes the rows that it has yet to read.
    RangeDigest remainder;
  };

  Task<SequenceRows> read_rows(SequenceSelection selection, size_t max_count);
  void update_verifications(Generation generation, Sequence sequence, VersionDigest change);

  Index& index_;
  IndexScanner& scanner_;
  std::vector<std::weak_ptr<Verification>> verifications_;
};

}  // namespace reckon
