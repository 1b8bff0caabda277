#pragma once

#include "bench/key_space.h"

namespace reckon::bench {

enum class Outcome : uint8_t { Ok, NotFound, ConditionFailed, Refused, Unknown };

Outcome get_outcome(const Reply& reply);

// True for a timeout or a refusal, which says nothing about the key.
inline bool is_failure(const Reply& reply) { return get_outcome(reply) >= Outcome::Refused; }

// Returns why `reply` is wrong, as ErrorCode::Corrupt. Otherwise records in `key_space` what the
// reply shows. A failure is not a wrong reply.
Result<void> verify_reply(const Operation& operation, const Reply& reply, KeySpace& key_space);

}  // namespace reckon::bench
