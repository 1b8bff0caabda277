#include "net/resolver.h"

#include <atomic>

#include "unit/net/transport_fixture.h"

namespace reckon {
namespace {

std::atomic<bool> is_name_server_up;
std::atomic<int> unanswered_lookup_count;

net::Resolver::Endpoints look_up_test_address(const Address& address, net::ResolveMode /*mode*/) {
  if (address.starts_with("unanswered")) {
    ++unanswered_lookup_count;
    is_name_server_up.wait(false);
  }
  return std::vector<net::Endpoint>(1);
}

using ResolverTest = TransportFixture;

TEST_F(ResolverTest, UnansweredNamesDelayNoOtherNameAndHaveOneLookupEach) {
  constexpr int kNameCount = 20;
  constexpr int kCallCount = 5 * kNameCount;
  is_name_server_up = false;
  unanswered_lookup_count = 0;
  net::Resolver resolver(loop_, look_up_test_address);
  const LifetimeGuard guard;
  int result_count = 0;
  const auto count_result = [&](const auto& endpoints) { result_count += endpoints.has_value(); };
  for (int index = 0; index < kCallCount; ++index) {
    resolver.resolve_name(fmt::format("unanswered{}:1", index % kNameCount), guard, count_result);
  }
  resolver.resolve_name("unanswered0:1", LifetimeGuard(), count_result);
  resolver.resolve_name("answered:1", guard, count_result);
  run_until([&] { return result_count == 1; });

  is_name_server_up = true;
  is_name_server_up.notify_all();
  run_until([&] { return result_count > kCallCount; });
  EXPECT_EQ(result_count, kCallCount + 1);
  EXPECT_EQ(unanswered_lookup_count, kNameCount);
}

}  // namespace
}  // namespace reckon
