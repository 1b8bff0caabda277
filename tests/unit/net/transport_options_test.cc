#include "net/transport_options.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

namespace reckon {
namespace {

TEST(TransportOptions, ConnectionLimitLeavesDescriptorsForTheSegmentsOfALargeDisk) {
  constexpr uint64_t kDiskCapacityBytes = 10'000'000'000'000;
  constexpr rlim_t kMaxSegmentCount = 1'650;
  const size_t connection_limit =
      TlsTransportOptions::get_process_connection_limit(kDiskCapacityBytes);

  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_GE(limit.rlim_cur - connection_limit, std::min(kMaxSegmentCount, limit.rlim_cur / 2));
  EXPECT_GE(connection_limit, limit.rlim_cur / 2);
}

}  // namespace
}  // namespace reckon
