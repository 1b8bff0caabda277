#pragma once

// What a gateway knows about the version that a write would replace.

#include "gateway/request/s3_request.h"

namespace reckon::gateway {

struct ObservedVersion {
  static ObservedVersion from_conflict(const FenceConflict& conflict, MonotonicTime reply_time);

  // Returns whether its write provably began before `time`.
  bool is_older_than(MonotonicTime time) const;
  // No write of the key had a higher sequence number.
  Sequence get_max_sequence() const { return std::max(info.sequence, purge_floor); }

  // These three are as in ReadResult.
  ObjectInfo info;
  Sequence purge_floor = 0;
  Duration min_age{};
  MonotonicTime reply_time;
  // A read gives the first, and a failed mutation the second. Nodes of 0.3 give neither.
  std::optional<ReadStamp> stamp;
  std::optional<FenceConflict> conflict;
};

// `key` is a stored key. Also works for a corrupt or disputed object.
Task<Result<ObservedVersion>> observe_version(const S3Request& request, std::string key,
                                              Duration timeout,
                                              std::optional<WriteIntent> intent = std::nullopt,
                                              uint8_t member_index = 0);

// Sends a mutation whose condition always fails, to get the FenceConflict of `key`.
Task<Result<MutationResult>> probe_primary(const S3Request& request, std::string key,
                                           WriteFence fence, Duration timeout);

}  // namespace reckon::gateway
