#include "gateway/auth/directory_lease.h"

#include <gtest/gtest.h>

namespace reckon::gateway {
namespace {

TEST(DirectoryLease, OutageRenewsNoLeaseOnceAMinorityHasReportedALaterLeader) {
  const MonotonicTime start_time(1h);
  for (const bool has_later_leader : {false, true}) {
    DirectoryLease lease;
    lease.record_confirmation(start_time);
    if (has_later_leader) {
      const MonotonicTime leader_time = start_time + kDirectoryLeaseDuration + 1s;
      lease.record_node_answers({leader_time, leader_time, leader_time, /*is_majority=*/false});
    }
    // The other nodes lost the leader together with this gateway.
    const MonotonicTime send_time = start_time + 2 * kDirectoryLeaseDuration;
    lease.record_node_answers({send_time, start_time, start_time, /*is_majority=*/true});
    EXPECT_EQ(lease.is_valid(send_time), !has_later_leader);
  }
}

}  // namespace
}  // namespace reckon::gateway
