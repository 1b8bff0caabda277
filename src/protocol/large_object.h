#pragma once

// The stored form of an object that is too large for one log entry. All keys are in its pg.
//
//   'u' hash upload                 the marker, which exists while the upload can commit
//   'u' hash extent                 the marker of a part's writer, which exists while it can commit
//   'c' hash upload extent index    a chunk; its metadata is the name of the object
//   'c' hash upload 0 number        a part of a multipart upload: a Manifest with one extent
//   'c' hash upload 2 extent        the commit record of an extent; its tag is the part number
//   'r' hash upload                 the receipt of a completed or aborted multipart upload
//   'o' name                        the Manifest
//
// Chunks, parts and the manifest are written only if the marker is present, and a deleted marker is
// never created again. So once the marker is absent, a chunk that the object's current manifest
// does not reference will never be referenced.
//
// One mutation writes the manifest and the receipt and deletes the marker, so an upload closes
// once. One mutation writes a part and rewrites the marker, so the marker's version identifies the
// parts. It also writes the commit record, which is an empty chunk to release 0.3. An extent whose
// commit record is older than its part has been replaced, and will never be referenced either.
//
// A part's writer creates its own marker before its first chunk, and writes the part only if that
// is present. So while the upload is open, an extent that has neither that marker nor a commit
// record will never be referenced.

#include "protocol/object.h"
#include "reckon/types.h"

namespace reckon {

inline constexpr uint8_t kLargeObjectFormatVersion = 1;

// Both are random.
using UploadId = TaggedInteger<struct UploadIdTag, uint64_t>;
using ExtentId = TaggedInteger<struct ExtentIdTag, uint64_t>;

inline constexpr ExtentId kPartListExtentId{0};
inline constexpr ExtentId kCommitListExtentId{2};
// Streams, and the parts of release 0.3 and earlier, have odd extent ids and no such marker.
constexpr bool has_writer_marker(ExtentId id) {
  return id.value % 2 == 0 && id.value > kCommitListExtentId.value;
}
// The tag of a multipart upload's marker.
inline constexpr std::string_view kMultipartTag = "multipart";

// The chunks written by one stream. Each has `chunk_size` bytes, except the last.
struct Extent {
  static constexpr size_t kVersion1FieldCount = 3;
  ExtentId id;
  uint64_t size_bytes = 0;
  uint64_t chunk_size = 0;

  bool is_valid() const {
    return size_bytes <= kMaxPutSize && chunk_size > 0 && chunk_size <= kMaxInlineSize;
  }
};

struct Manifest {
  static constexpr size_t kVersion1FieldCount = 3;
  uint8_t format_version = kLargeObjectFormatVersion;
  UploadId upload_id;
  // The content is their concatenation.
  std::vector<Extent> extents;
  // Of a part: it was copied from a private object.
  bool is_private = false;

  uint64_t get_size_bytes() const;
  bool is_valid() const { return format_version == kLargeObjectFormatVersion; }
};

// The lifetimes of markers and receipts that clients of every release use.
inline constexpr Lifetime kStreamUploadLifetime = std::chrono::minutes(30);
inline constexpr Lifetime kMultipartUploadLifetime = std::chrono::days(14);

// Stored with kind Manifest, so that its deletion notifies the chunk collector. A receipt has
// this format too.
struct UploadMarker {
  static constexpr size_t kVersion1FieldCount = 4;
  uint8_t format_version = kLargeObjectFormatVersion;
  std::string object_name;
  WallTime creation_time;
  // The writer's estimate of the end of `lifetime`. Release 0.3 renews and deletes by this alone.
  ClusterTime expiry_time;
  // In a receipt: identifies the request that closed the upload.
  uint64_t request_digest = 0;
  // The upload was created as public-read, so a private part does not make the object private.
  bool is_public = false;
  // The collector deletes the marker once it is this old. Writers renew it before half of that.
  // Release 0.3 left it 0.
  Lifetime lifetime{};
  // Feature level 5. The access key that created the upload, if that has NarrowRights.
  std::string creator_name;

  bool is_valid() const { return format_version == kLargeObjectFormatVersion; }
};

// Returns the name of the object to which a record belongs. A receipt has none, and neither has the
// tombstone of a chunk or a marker.
std::string find_object_name(std::string_view key, const Bytes& metadata, const Bytes& data);
inline std::string find_object_name(const StoredObject& record) {
  return find_object_name(record.key, record.metadata, record.data);
}

// Builds the stored keys of one upload.
struct UploadKeys {
  uint64_t key_hash = 0;
  UploadId upload_id;

  // Returns the upload that a marker or chunk key belongs to, or nothing for any other key.
  static std::optional<UploadKeys> parse_key(std::string_view key);

  std::string make_marker_key() const;
  // Requires has_writer_marker(). To every release, it is a stream's marker without chunks.
  std::string make_writer_marker_key(ExtentId extent_id) const;
  std::string make_receipt_key() const;
  // The prefix of every chunk key and part key.
  std::string make_chunk_prefix() const;
  std::string make_extent_prefix(ExtentId extent_id) const;
  std::string make_chunk_key(ExtentId extent_id, uint64_t chunk_index) const;
  std::string make_part_key(uint32_t part_number) const;
  std::string make_commit_record_key(ExtentId extent_id) const;
};

// A part of one chunk.
struct ChunkRange {
  std::string key;
  ByteRange range;
};

// A position in a range of a large object's content. The range must lie within the content.
class ChunkCursor {
 public:
  ChunkCursor() = default;
  ChunkCursor(uint64_t key_hash, uint64_t offset, uint64_t length)
      : key_hash_(key_hash), extent_offset_(offset), remaining_size_(length) {}

  bool is_at_end() const { return remaining_size_ == 0; }
  // Returns the bytes from the position to the end of their chunk or of the range. Requires
  // !is_at_end(), and the same `manifest` in each call.
  ChunkRange locate_chunk(const Manifest& manifest);
  void advance(uint64_t size_bytes) {
    extent_offset_ += size_bytes;
    remaining_size_ -= size_bytes;
  }

 private:
  uint64_t key_hash_ = 0;
  size_t extent_index_ = 0;
  // May be past the end of the extent.
  uint64_t extent_offset_ = 0;
  uint64_t remaining_size_ = 0;
};

// Each returns 0 unless `key` has the length of a chunk key.
ExtentId get_extent_id(std::string_view key);
uint64_t get_chunk_index(std::string_view key);
uint32_t get_part_number(std::string_view key);

}  // namespace reckon
