#pragma once

// Objects and log entries, as they appear in messages and on disk.

#include <algorithm>
#include <optional>

#include "common/ids.h"
#include "common/units.h"
#include "protocol/object_version.h"
#include "protocol/range_set.h"
#include "protocol/stored_key.h"
#include "reckon/bytes.h"

namespace reckon {

// The most data in one stored object. Larger user objects are split into chunks.
inline constexpr size_t kMaxInlineSize = kMiB;
// Encoded size: 8 KiB of names and values, and their lengths.
inline constexpr size_t kMaxMetadataSize = 24 * kKiB;
inline constexpr size_t kMaxTagSize = 64;
inline constexpr size_t kMaxStorageClassSize = 32;

// A clock shared by the cluster. It advances with each node's monotonic clock and jumps forward to
// the highest value heard from a node or monitor, so no wall clock can affect it.
struct ClusterClockTag;
using ClusterTime = std::chrono::time_point<ClusterClockTag, std::chrono::duration<uint32_t>>;

// A mutation is executed only if it was created within this interval of the primary's cluster time.
inline constexpr ClusterTime::duration kRequestLifetime{60};

// The time from the write of a version to its expiry.
using Lifetime = ClusterTime::duration;

// Identifies one mutation across all its retries.
struct RequestId {
  static constexpr bool kHasFixedLayout = true;
  // Random.
  uint64_t client_id = 0;
  uint64_t number = 0;
  ClusterTime creation_time;

  friend auto operator<=>(const RequestId&, const RequestId&) = default;

  template <typename State>
  friend State AbslHashValue(State state, const RequestId& id) {
    return State::combine(std::move(state), id.client_id, id.number);
  }
};

enum class ObjectKind : uint8_t {
  // The key is absent.
  Tombstone = 0,
  // `data` is the content.
  Inline = 1,
  // `data` describes the chunks that hold the content.
  Manifest = 2,
};

// What the index knows about a key. The default value describes a key that was never written.
struct ObjectInfo {
  static constexpr size_t kVersion1FieldCount = 5;
  // The position of the record in the pg's log. See get_version().
  Sequence sequence = 0;
  ObjectKind kind = ObjectKind::Tombstone;
  // The size of the content.
  uint64_t size_bytes = 0;
  WallTime modified_time;
  // Chosen by the writer and returned by listings, such as a content digest.
  std::string tag;
  // Set if the entry at `sequence` stored that earlier version again.
  ObjectVersion original_version{};
  // `modified_time` plus Mutation::lifetime.
  std::optional<WallTime> expiry_time;
  // The replicas disagreed on whether the key had been deleted, and nothing shows which were right.
  // Clients read it as corrupt. Set only at feature level 3, by DisputeService.
  bool is_disputed = false;
  // `modified_time` by the expiry clock, or at feature level 3 in cluster time. Chunks have none.
  std::optional<ClusterTime> write_time;
  // Feature level 5. Not 0 if the content is in shards. `data` is then a Locator (shard.h), which
  // is read whole, and `size_bytes` remains the size of the content.
  uint64_t content_hash = 0;
  // Feature level 5, for objects and their tombstones. The entry of this version was appended by
  // `write_time` plus this. It is 0 except after an edit of the metadata, which keeps `write_time`.
  std::optional<ClusterTime::duration> edit_delay;
  // Feature level 5. Set in a tombstone that records the expiry of that version.
  ObjectVersion expired_version{};
  // Feature level 5. The primary copies it from an object's metadata, which listings do not read.
  std::string storage_class;

  // Returns the version that clients see and that conditions compare.
  ObjectVersion get_version() const {
    return original_version != ObjectVersion{} ? original_version : ObjectVersion{sequence};
  }
  // Returns the key's last put or delete by a client, which is what orders S3 writes.
  ObjectVersion get_last_write() const {
    return expired_version != ObjectVersion{} ? expired_version : get_version();
  }
  // False for a node's rewrite or expiry of a version.
  bool is_client_write() const {
    return original_version == ObjectVersion{} && expired_version == ObjectVersion{};
  }
  bool exists() const { return kind != ObjectKind::Tombstone; }
  bool is_coded() const { return content_hash != 0; }
  // Returns nothing unless the version expires by itself.
  std::optional<Lifetime> get_lifetime() const {
    if (!expiry_time || !write_time) return std::nullopt;
    using std::chrono::seconds;
    const seconds lifetime =
        std::chrono::ceil<seconds>(*expiry_time) - std::chrono::ceil<seconds>(modified_time);
    // Release 0.3 stored an `expiry_time` that had overflowed.
    if (lifetime < seconds(0)) return Lifetime::max();
    return std::clamp<seconds>(lifetime, seconds(1), Lifetime::max());
  }
  bool is_valid() const {
    return kind <= ObjectKind::Manifest && tag.size() <= kMaxTagSize &&
           storage_class.size() <= kMaxStorageClassSize;
  }

  friend bool operator==(const ObjectInfo&, const ObjectInfo&) = default;
};

// One version of a stored key.
struct StoredObject {
  static constexpr size_t kVersion1FieldCount = 4;
  std::string key;
  ObjectInfo info;
  Bytes metadata;
  Bytes data;

  bool is_valid() const {
    return is_valid_key(key) && metadata.size() <= kMaxMetadataSize &&
           data.size() <= kMaxInlineSize;
  }

  friend bool operator==(const StoredObject&, const StoredObject&) = default;
};

// Selects part of an inline object's data; clamped to its size. A manifest is always read whole.
struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = kMaxInlineSize;
  // If the clamped range is longer than this, it selects nothing.
  uint64_t length_limit = kMaxInlineSize;

  uint64_t get_clamped_length(uint64_t size_bytes) const {
    return std::min(length, size_bytes - std::min(offset, size_bytes));
  }
};

enum class MutationOutcome : uint8_t { Applied = 0, ConditionFailed = 1, NotFound = 2 };

// One change in a pg's order, at `object.info.sequence`.
struct LogEntry {
  static constexpr size_t kVersion1FieldCount = 3;
  RequestId request_id;
  // Unless it is Applied, the entry records the result and changes no object.
  MutationOutcome outcome = MutationOutcome::Applied;
  StoredObject object;
  // The next entry belongs to the same mutation, and has no request id; see
  // pg/context/entry_group.h.
  bool is_continued = false;

  Sequence get_sequence() const { return object.info.sequence; }
  bool is_valid() const { return outcome <= MutationOutcome::NotFound; }

  friend bool operator==(const LogEntry&, const LogEntry&) = default;
};

// One row of a pg's request table.
struct RequestRow {
  static constexpr size_t kVersion1FieldCount = 3;
  RequestId request_id;
  Sequence sequence = 0;
  MutationOutcome outcome = MutationOutcome::Applied;
  // 1 plus the bits of the key hash that can select a pg, so that a split gives the row to only one
  // child. It is 0 if unknown, as in a row that release 0.4 has stored or sent.
  uint32_t key_hash_hint = 0;

  friend bool operator==(const RequestRow& left, const RequestRow& right) {
    return left.request_id == right.request_id && left.sequence == right.sequence &&
           left.outcome == right.outcome;
  }
};

}  // namespace reckon
