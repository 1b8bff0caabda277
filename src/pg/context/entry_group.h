#pragma once

// A mutation of several keys is a group of consecutive entries, each but the last `is_continued`.
// Only two decisions commit entries: the primary's watermark and the tail that peering stages. Both
// stop at the end of a group, so a group commits whole or not at all. A message, a disk write or a
// copied range may end anywhere, because it only transports those decisions.

#include "protocol/object.h"

namespace reckon {

// Returns the length of the longest prefix of `entries` that has at most `max_count` entries and
// does not end inside a group.
size_t count_committable_entries(const auto& entries, size_t max_count) {
  while (max_count > 0 && entries[max_count - 1].is_continued) --max_count;
  return max_count;
}

}  // namespace reckon
