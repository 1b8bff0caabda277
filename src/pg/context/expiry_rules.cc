#include "pg/context/expiry_rules.h"

#include <algorithm>

#include "protocol/monitor_messages.h"

namespace reckon {

using std::chrono::seconds;

seconds get_remaining_lifetime(seconds lifetime, VersionAge age) {
  const seconds cluster_lifetime =
      std::chrono::ceil<seconds>(add_drift_margin(lifetime)) + kExpiryClockMargin;
  const seconds min_remaining = age.is_proven ? 0s : 1s;
  return std::max({min_remaining, lifetime - age.wall_age, cluster_lifetime - age.cluster_age});
}

bool is_expiry_confirmed(VoteCounts votes) {
  return votes.confirmed_count + votes.abstained_count == votes.member_count &&
         votes.confirmed_count >= (votes.member_count == 1 ? 1 : 2);
}

}  // namespace reckon
