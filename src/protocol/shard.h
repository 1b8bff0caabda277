#pragma once

// The stored form of an erasure-coded record: k+m shards, each in the shard set of one slot, and a
// locator that replaces the record on the members of its pg. docs/formats.md defines the bytes.

#include <optional>
#include <vector>

#include "common/erasure_profile.h"
#include "common/result.h"
#include "protocol/object.h"
#include "protocol/version_digest.h"

namespace reckon {

enum class ErasureCodec : uint8_t {
  // Contiguous data shards, and Reed-Solomon parity from a Cauchy matrix over GF(2^8).
  CauchyReedSolomon = 1,
};

// Identifies the shards of one record within their pg. The version alone does not: a rebuild of the
// monitors that accepts data loss can assign a version again.
struct ShardId {
  static constexpr bool kHasFixedLayout = true;
  // ObjectInfo::get_version() of the record.
  Sequence version = 0;
  uint64_t content_hash = 0;

  // Requires `info.is_coded()`.
  static ShardId from_locator(const ObjectInfo& info) {
    return {get_write_sequence(info.get_version()), info.content_hash};
  }

  // A shard set and the locators of its pg have equal sums of this if they list the same records.
  VersionDigest get_digest() const;

  friend auto operator<=>(const ShardId&, const ShardId&) = default;
};

// Describes the shards of a record. Its stored encoding is the `data` of a record whose
// ObjectInfo::is_coded(). It is a pure function of the content, the codec and the profile.
struct Locator {
  ErasureCodec codec = ErasureCodec::CauchyReedSolomon;
  ErasureProfile profile;
  // Of the content.
  uint64_t size_bytes = 0;
  // Never 0.
  uint64_t content_hash = 0;
  // By slot.
  std::vector<uint64_t> shard_hashes;

  // Accepts any `codec`, so that a store can keep what it cannot decode.
  bool is_valid() const {
    return profile.is_valid() && size_bytes > 0 && size_bytes <= kMaxInlineSize &&
           content_hash != 0 && shard_hashes.size() == profile.get_slot_count();
  }

  friend bool operator==(const Locator&, const Locator&) = default;
};

// The headers of a record's shards differ only in `slot`. Any k shards restore the whole record,
// without the monitors or a member of its pg.
struct ShardHeader {
  SlotIndex slot = 0;
  Locator locator;
  // The record as it was first written: `info.sequence` is its version, and it is not coded.
  std::string key;
  ObjectInfo info;
  Bytes metadata;

  ShardId get_id() const { return {info.sequence, locator.content_hash}; }
  bool is_valid() const;

  friend bool operator==(const ShardHeader&, const ShardHeader&) = default;
};

struct Shard {
  ShardHeader header;
  Bytes data;

  // Does not hash `data`; verify_shard() of erasure/codec.h does.
  bool is_valid() const { return data.size() <= kMaxInlineSize; }

  friend bool operator==(const Shard&, const Shard&) = default;
};

struct IndexedShard {
  ShardId id;
  // get_key_hash() of the record's key.
  uint64_t key_hash = 0;
  // It is a placeholder, or a read, compaction or scrub has found its record corrupt.
  bool is_corrupt = false;

  friend bool operator==(const IndexedShard&, const IndexedShard&) = default;
};

struct ShardScan {
  // By ascending version.
  std::vector<IndexedShard> shards;
  // The scan covered every version below this one. Absent if it reached the end of the set.
  std::optional<Sequence> next_version;
};

struct ShardSetContents {
  // The sum of ShardId::get_digest(), corrupt shards included.
  VersionDigest digest;
  // Of the shards' data.
  uint64_t size_bytes = 0;
  uint64_t corrupt_count = 0;

  friend bool operator==(const ShardSetContents&, const ShardSetContents&) = default;
};

// Returns an upper bound of the size of `data` in the record that `info` describes.
inline uint64_t get_max_data_size(const ObjectInfo& info) {
  constexpr uint64_t kMaxLocatorSize = 64 + 10 * kMaxSlotCount;
  return info.is_coded() ? kMaxLocatorSize : std::min(info.size_bytes, kMaxInlineSize);
}

// Returns the header of the shard in `slot`. `record` is the replicated record or its locator.
ShardHeader make_shard_header(const StoredObject& record, Locator locator, SlotIndex slot);

// Returns the record that replaces the one in `header`. Its commit assigns `info.sequence`.
StoredObject make_locator_record(const ShardHeader& header);

// Fails with Corrupt unless `record` is coded and its data is a locator that agrees with its info.
Result<Locator> parse_locator(const StoredObject& record);

}  // namespace reckon
