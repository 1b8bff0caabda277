#pragma once

#include "protocol/peer_messages.h"

namespace reckon {

// The sizes of the current versions of a pg; see PgContents.
struct PgSizes {
  uint64_t object_bytes = 0;
  uint64_t upload_bytes = 0;
  uint64_t overhead_bytes = 0;
  uint64_t object_count = 0;
};

// From a primary to a former member, at feature level 4.
struct ReadHolderUsageRequest {
  static constexpr MessageType kType{731};
  struct Reply {
    // The ranges that `sizes` accounts for.
    RangeSet claims;
    PgSizes sizes;
    // The part of `sizes.upload_bytes` that is in open uploads.
    uint64_t open_upload_bytes = 0;
  };

  PgView view;
};

}  // namespace reckon
