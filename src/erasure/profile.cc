#include "erasure/profile.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

#include "common/result.h"

namespace reckon {

Result<ErasureProfile> parse_erasure_profile(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), '+');
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  if (fields.size() != 2 || !absl::SimpleAtoi(fields[0], &data_count) ||
      !absl::SimpleAtoi(fields[1], &parity_count)) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid erasure code {:?}: expected the counts of data and parity shards, "
                      "such as 8+3",
                      text);
  }
  const ErasureProfile profile{static_cast<uint8_t>(std::min<size_t>(data_count, kMaxSlotCount)),
                               static_cast<uint8_t>(std::min<size_t>(parity_count, kMaxSlotCount))};
  if (!profile.is_valid()) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid erasure code {}+{}: it needs at least 2 data shards and 1 parity "
                      "shard, and at most {} shards in all",
                      data_count, parity_count, kMaxSlotCount);
  }
  return profile;
}

Result<void> check_erasure_profile(ErasureProfile profile, size_t replica_count) {
  // A pg has many more sets of m+1 shard holders than of R members, so m = R-1 is not enough.
  if (profile.parity_count < replica_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "erasure code {} is less durable than the pool's {} replicas; use at least "
                      "{} parity shards",
                      profile, replica_count, replica_count);
  }
  if (profile.get_slot_count() >= profile.data_count * replica_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "erasure code {} stores {:.2f} bytes per byte, which saves no space at a "
                      "replica count of {}",
                      profile, 1.0 * profile.get_slot_count() / profile.data_count, replica_count);
  }
  return {};
}

}  // namespace reckon
