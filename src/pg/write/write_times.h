#pragma once

// The times that a primary gives to a new version.

#include "pg/write/submission.h"

namespace reckon {

// A modification time that is further in the future does not affect the key's next version.
inline constexpr Duration kMaxWallClockLead = 24h;

// Returns whether the version gets an ObjectInfo::write_time for its expiry.
inline bool can_expire(const StoredObject& object) {
  return object.info.exists() && get_key_space(object.key) != KeySpace::Chunk;
}

// Sets the times of the object and the companions of `submission`, directly before its append.
// `initial_end` is the end of the log when the activation began.
void set_write_times(const ActivationContext& context, Sequence initial_end,
                     Submission& submission);

}  // namespace reckon
