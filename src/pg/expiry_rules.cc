#include "pg/expiry_rules.h"

#include <algorithm>

#include "protocol/monitor_messages.h"

namespace reckon {
namespace {

using std::chrono::seconds;

// A node's cluster time is rounded down twice on its way from the fastest clock.
constexpr seconds kMaxClusterTimeLag{2};

// Returns the most that a node's cluster time advances in `duration`. It follows the fastest
// monotonic clock.
seconds add_clock_tolerance(Duration duration) {
  return std::chrono::ceil<seconds>(add_drift_margin(duration)) + kMaxClusterTimeLag;
}

seconds subtract_cluster_times(ClusterTime later, ClusterTime earlier) {
  return seconds(later.time_since_epoch()) - seconds(earlier.time_since_epoch());
}

}  // namespace

seconds get_remaining_lifetime(seconds lifetime, VersionAge age) {
  // The second term covers a step that is too short for ClusterAgeMeter to detect.
  const seconds cluster_lifetime = add_clock_tolerance(lifetime) + 2 * kMaxClusterTimeLag;
  return std::max({0s, lifetime - age.wall_age, cluster_lifetime - age.cluster_age});
}

void ClusterAgeMeter::record_time(ClusterTime cluster_time, MonotonicTime time) {
  const seconds advance = subtract_cluster_times(cluster_time, cluster_time_);
  if (time_ && advance > add_clock_tolerance(time - *time_)) {
    steps_.push_back({cluster_time, advance - std::chrono::floor<seconds>(time - *time_)});
  }
  cluster_time_ = cluster_time;
  time_ = time;
}

seconds ClusterAgeMeter::get_age(ClusterTime write_time) const {
  seconds age = subtract_cluster_times(cluster_time_, write_time);
  for (const Step& step : steps_) {
    age -= std::clamp(subtract_cluster_times(step.observation_time, write_time), 0s, step.length);
  }
  return age;
}

bool is_expiry_confirmed(VoteCounts votes) {
  return votes.confirmed_count + votes.abstained_count == votes.member_count &&
         votes.confirmed_count >= (votes.member_count == 1 ? 1 : 2);
}

}  // namespace reckon
