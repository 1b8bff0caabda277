#pragma once

// Decides when a version has expired; docs/expiry.md states the promise. Performs no I/O.

#include "protocol/object.h"
#include "runtime/scheduler.h"

namespace reckon {

// The most by which a difference of two values of the expiry clock overstates the elapsed time.
inline constexpr std::chrono::seconds kExpiryClockMargin{6};

// The time since a version was written, by two independent clocks. Either may be negative.
struct VersionAge {
  std::chrono::seconds wall_age{};
  // By the expiry clock, or by this node's monotonic clock.
  std::chrono::seconds cluster_age{};
  // If false, `cluster_age` is from a reading that may precede the write, and so may be too high.
  bool is_proven = true;
};

// Returns 0 if both clocks show that `lifetime` has elapsed, and otherwise the time until they do.
std::chrono::seconds get_remaining_lifetime(std::chrono::seconds lifetime, VersionAge age);

enum class MemberVote : uint8_t { Refused, Abstained, Confirmed };

// The votes of the members of one activation. A member that does not answer refuses.
struct VoteCounts {
  size_t member_count = 0;
  size_t confirmed_count = 0;
  size_t abstained_count = 0;
};

// Returns whether no member has refused, and more than one store has confirmed if the pg has
// several. A substitute abstains, so a failover does not stop expiry.
bool is_expiry_confirmed(VoteCounts votes);

}  // namespace reckon
