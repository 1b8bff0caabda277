#pragma once

#include "protocol/large_object.h"

namespace reckon {

// Returns whether `key` is that of a chunk of content, which never changes. Parts and commit
// records share its key space, and do change.
inline bool is_content_chunk_key(std::string_view key) {
  const ExtentId extent_id = get_extent_id(key);
  return get_key_space(key) == KeySpace::Chunk && extent_id != kPartListExtentId &&
         extent_id != kCommitListExtentId;
}

// Together with a key, it names data that never changes. That of a chunk is the default value.
struct CachedVersion {
  ObjectVersion version{};
  // A pg whose data was lost may assign a version again.
  WallTime modified_time;

  static CachedVersion from_info(const ObjectInfo& info) {
    return {info.get_version(), info.modified_time};
  }

  // Returns whether the record of `key` with `info` has that data.
  bool matches_record(std::string_view key, const ObjectInfo& info) const {
    if (info.kind != ObjectKind::Inline || info.is_disputed) return false;
    return *this == (is_content_chunk_key(key) ? CachedVersion() : from_info(info));
  }

  friend auto operator<=>(const CachedVersion&, const CachedVersion&) = default;
};

}  // namespace reckon
