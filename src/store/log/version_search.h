#pragma once

#include <set>

#include "store/log/batch_reader.h"

namespace reckon {

struct VersionId {
  PgId pg;
  std::string key;
  Sequence sequence = 0;

  friend auto operator<=>(const VersionId&, const VersionId&) = default;
};

struct LoggedVersion {
  ObjectInfo info;
  RecordLocation location;
};

// Finds the records of committed `versions` before `end`. The current record of each is in one of
// `segments`, if it still exists. Omits a version whose record cannot be identified. Blocks.
Result<std::map<VersionId, LoggedVersion>> find_logged_versions(
    BatchReader& reader, const std::set<SegmentNumber>& segments, LogPosition end,
    const std::set<VersionId>& versions);

}  // namespace reckon
