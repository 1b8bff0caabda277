#include "net/descriptor_limit.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "unit/net/transport_fixture.h"

namespace reckon {
namespace {

TEST(DescriptorLimit, ConnectionLimitLeavesDescriptorsForTheSegmentsOfALargeDisk) {
  constexpr uint64_t kDiskCapacityBytes = 10'000'000'000'000;
  constexpr rlim_t kMaxSegmentCount = 1'650;
  const size_t connection_limit = get_process_connection_limit(kDiskCapacityBytes);

  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_GE(limit.rlim_cur - connection_limit, std::min(kMaxSegmentCount, limit.rlim_cur / 2));
  EXPECT_GE(connection_limit, limit.rlim_cur / 2);
}

using SocketLimitTest = TransportFixture;

TEST_F(SocketLimitTest, RequestsToMoreServersThanSocketsAreAllAnswered) {
  constexpr size_t kServerCount = 20;
  for (const auto limit : {&TlsTransportOptions::max_connection_count,
                           &TlsTransportOptions::max_process_connection_count}) {
    const size_t default_limit = std::exchange(options_.*limit, 2);
    RecordingPeer& client = add_client();
    options_.*limit = default_limit;
    for (size_t index = 0; index < kServerCount; ++index) {
      add_server();
      client.transport.send(client.transport.connect(address_, Channel::Data), make_request(1));
    }
    run_until([&] { return client.frames.size() == kServerCount; });
    EXPECT_LE(client.transport.get_statistics().connection_count, 6);
  }
}

}  // namespace
}  // namespace reckon
