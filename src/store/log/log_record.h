#pragma once

// The records of the segment log. docs/formats.md describes their layout.

#include <bit>
#include <variant>

#include "protocol/object.h"
#include "protocol/pg_record.h"
#include "protocol/shard.h"
#include "reckon/error.h"
#include "store/log/block_checksums.h"

namespace reckon {

// Segments are numbered from 1, in log order.
using SegmentNumber = uint64_t;

// Segments from this number on are outside the log's order. See RelocationLog.
inline constexpr SegmentNumber kFirstRelocationSegment = 500'000'000'001;

constexpr bool is_relocation_segment(SegmentNumber number) {
  return number >= kFirstRelocationSegment;
}

inline constexpr size_t kRecordPrefixSize = 20;

struct LogPosition {
  static constexpr bool kHasFixedLayout = true;
  SegmentNumber segment = 1;
  uint64_t offset = 0;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

// A record is a header followed by the data of its object, if it has one.
struct RecordLocation {
  static constexpr bool kHasFixedLayout = true;
  LogPosition position;
  uint32_t header_size = 0;
  uint32_t data_size = 0;

  uint64_t get_size() const { return uint64_t{header_size} + data_size; }

  friend bool operator==(const RecordLocation&, const RecordLocation&) = default;
};

// Unless noted, a record stands for the Store method of the same name.
namespace log_record {

// Ends the records of one disk write. Replay applies all of a batch or none of it.
struct EndBatch {
  static constexpr size_t kVersion1FieldCount = 2;
  // The next batch starts at a multiple of this, or in the next segment.
  uint16_t alignment = 0;
  bool ends_segment = false;

  bool is_valid() const { return alignment > 0; }
};

struct AppendEntry {
  static constexpr size_t kVersion1FieldCount = 2;
  PgId pg;
  LogEntry entry;
  // Zeros that give large data the same offset in a sector as it has in memory, so that the disk
  // can read it from there. Every release skips them, and RecordCodec removes them.
  Bytes padding;
};

struct CommitEntries {
  static constexpr size_t kVersion1FieldCount = 2;
  PgId pg;
  Sequence through = 0;
};

struct DiscardPending {
  static constexpr size_t kVersion1FieldCount = 1;
  PgId pg;
};

// One entry of the tail of the next AddStage.
struct StageEntry {
  static constexpr size_t kVersion1FieldCount = 2;
  PgId pg;
  LogEntry entry;
};

struct AddStage {
  static constexpr size_t kVersion1FieldCount = 4;
  PgId pg;
  ActivationId activation;
  Sequence committed = 0;
  uint64_t entry_count = 0;
  ActivationId predecessor;
  ActivationEnds former_ends;
  std::optional<ClusterTime> max_missing_request_time;
  // Set only if `pg` has a split depth above 0.
  uint32_t pool_pg_count = 0;
};

struct InstallStage {
  static constexpr size_t kVersion1FieldCount = 2;
  PgId pg;
  ActivationId activation;
};

struct RemoveStages {
  static constexpr size_t kVersion1FieldCount = 2;
  PgId pg;
  ActivationId through;
};

// Also written by compaction. Replaces the same version of the key or a lower one.
struct InsertCopy {
  static constexpr size_t kVersion1FieldCount = 2;
  PgId pg;
  StoredObject object;
};

struct AddClaim {
  static constexpr size_t kVersion1FieldCount = 2;
  PgId pg;
  SequenceRange range;
};

struct RaisePurgeFloor {
  static constexpr size_t kVersion1FieldCount = 2;
  PgId pg;
  Sequence floor = 0;
};

struct AddRequests {
  static constexpr size_t kVersion1FieldCount = 2;
  PgId pg;
  std::vector<RequestRow> rows;
  // Not empty for Store::add_missing_requests().
  RangeSet fetched_sequences;
};

struct DropPg {
  static constexpr size_t kVersion1FieldCount = 1;
  PgId pg;
};

struct RaiseRequestFloor {
  static constexpr size_t kVersion1FieldCount = 1;
  ClusterTime floor;
};

// Proves that the log was durable up to `end`, and lets replay restore the batch from `start` to
// `end` if that is corrupt.
struct BatchSummary {
  static constexpr size_t kVersion1FieldCount = 3;
  LogPosition start;
  LogPosition end;
  // An encoded std::vector<LocatedRecord>: the batch's changes, without object data and metadata.
  Bytes changes;

  bool has_changes() const;
};

struct InsertPlaceholder {
  static constexpr size_t kVersion1FieldCount = 3;
  PgId pg;
  std::string key;
  ObjectInfo info;
  // See PlaceholderCause::LackOfSpace. Set only at feature level 4.
  bool lacks_space = false;
};

// The next three need feature level 5. Their `pg` is a shard set, as that of a DropPg may be.

// ShardStore::write_shard(). Also written by compaction. Replaces a shard with the same id.
struct InsertShard {
  PgId pg;
  // The key, info and metadata of the ShardHeader, and the data of the shard.
  StoredObject object;
  Locator locator;

  ShardId get_id() const { return {object.info.sequence, locator.content_hash}; }
};

struct InsertShardPlaceholder {
  PgId pg;
  ShardId id;
  uint64_t key_hash = 0;
};

// ShardStore::erase_shard(). It leaves no row.
struct EraseVersion {
  PgId pg;
  ShardId id;
};

// Needs feature level 5. With a shard set, ShardStore::split_set().
struct SplitPg {
  PgId pg;
  uint32_t pool_pg_count = 0;

  bool is_valid() const { return std::has_single_bit(pool_pg_count); }
};

}  // namespace log_record

// The order of the alternatives is part of the disk format.
using LogRecord =
    std::variant<log_record::EndBatch, log_record::AppendEntry, log_record::CommitEntries,
                 log_record::DiscardPending, log_record::StageEntry, log_record::AddStage,
                 log_record::InstallStage, log_record::RemoveStages, log_record::InsertCopy,
                 log_record::AddClaim, log_record::RaisePurgeFloor, log_record::AddRequests,
                 log_record::DropPg, log_record::RaiseRequestFloor, log_record::BatchSummary,
                 log_record::InsertPlaceholder, log_record::InsertShard,
                 log_record::InsertShardPlaceholder, log_record::EraseVersion, log_record::SplitPg>;

struct LocatedRecord {
  static constexpr bool kHasFixedLayout = true;
  LogRecord record;
  RecordLocation location;

  LogPosition get_next_position() const;
};

// These return nothing for a record type without that part.
std::optional<PgId> find_record_pg(const LogRecord& record);
LogEntry* find_record_entry(LogRecord& record);
StoredObject* find_record_object(LogRecord& record);

log_record::BatchSummary summarize_batch(LogPosition start, LogPosition end,
                                         std::vector<LocatedRecord> changes);

// Encodes and decodes records. A checksum covers the store's secret `salt` and the record's
// position, so a record is invalid anywhere else and object data cannot imitate one. Decoding is
// safe on arbitrary input.
class RecordCodec {
 public:
  explicit RecordCodec(uint64_t salt) : salt_(salt) {}

  // `record` holds no object data; `data_size` is the size of that data.
  static RecordLocation compute_location(const LogRecord& record, size_t data_size,
                                         LogPosition position);
  // Writes `location.header_size` bytes to `destination`. `checksums` is empty, or is the result of
  // find_precomputed_checksums() for `data`.
  void encode_header(const LogRecord& record, std::string_view data, const RecordLocation& location,
                     char* destination, std::string_view checksums = {}) const;

  // Returns the unverified location of the record at the start of `input`, or nothing if `input`
  // does not start with a record prefix for `position`.
  std::optional<RecordLocation> decode_location(std::string_view input, LogPosition position) const;
  // Returns the first offset in `input`, which starts at `position`, that has a record prefix or is
  // followed by too few bytes for one.
  size_t find_next_prefix(std::string_view input, LogPosition position) const;
  // Verifies and decodes the header at the start of `input`. The object's data is left empty.
  std::optional<LocatedRecord> decode_header(const Bytes& input, LogPosition position) const;
  // As above, but with the data, which shares the memory of `input`.
  std::optional<LocatedRecord> decode_record(const Bytes& input, LogPosition position) const;

  // An end marker shows that no write has reached the sector at `position`, in a reused file in
  // which zeros cannot show that. It is no record. Writes fewer than 512 bytes to `destination`.
  void encode_end_marker(LogPosition position, char* destination) const;
  bool starts_with_end_marker(std::string_view input, LogPosition position) const;

  // Verifies `blocks`, which start at the block boundary `data_offset`, against a verified header.
  // `checksums` is as in encode_header().
  static bool verify_blocks(std::string_view header, uint64_t data_offset, std::string_view blocks,
                            std::string_view checksums = {});

 private:
  uint64_t hash_position(LogPosition position) const;
  uint64_t compute_header_checksum(std::string_view header, LogPosition position) const;

  uint64_t salt_;
};

}  // namespace reckon
