#pragma once

#include <set>
#include <tuple>

#include "store/log/batch_reader.h"

namespace reckon {

struct VersionId {
  PgId pg;
  std::string key;
  Sequence sequence = 0;
  // Of the index row. The search only returns it.
  uint64_t generation = 0;

  friend auto operator<=>(const VersionId& left, const VersionId& right) {
    return std::tie(left.key, left.sequence, left.pg) <=>
           std::tie(right.key, right.sequence, right.pg);
  }
};

struct LoggedVersion {
  ObjectInfo info;
  RecordLocation location;
};

// Finds the records of committed `versions` before `end`. The current record of each is in one of
// `segments`, if it still exists, and may have the id of an ancestor of its pg. Omits a version
// whose record cannot be identified. Blocks.
Result<std::map<VersionId, LoggedVersion>> find_logged_versions(
    BatchReader& reader, const std::set<SegmentNumber>& segments, LogPosition end,
    const std::set<VersionId>& versions);

}  // namespace reckon
