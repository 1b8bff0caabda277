#pragma once

// Decides when a version has expired; docs/expiry.md states the promise. Performs no I/O.

#include <vector>

#include "protocol/object.h"
#include "runtime/scheduler.h"

namespace reckon {

// The time since a version was written, by two independent clocks. Either may be negative.
struct VersionAge {
  std::chrono::seconds wall_age{};
  std::chrono::seconds cluster_age{};
};

// Returns 0 if both clocks show that `lifetime` has elapsed, and otherwise the time until they do.
std::chrono::seconds get_remaining_lifetime(std::chrono::seconds lifetime, VersionAge age);

// Measures ages in cluster time, without the forward steps that this process has observed. The
// cluster time steps when a server that missed a cold start returns with a later time.
class ClusterAgeMeter {
 public:
  // Both times are of one instant, and never decrease.
  void record_time(ClusterTime cluster_time, MonotonicTime time);
  // Returns the age at the last record_time().
  std::chrono::seconds get_age(ClusterTime write_time) const;

 private:
  struct Step {
    ClusterTime observation_time;
    std::chrono::seconds length{};
  };

  ClusterTime cluster_time_;
  std::optional<MonotonicTime> time_;
  std::vector<Step> steps_;
};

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
