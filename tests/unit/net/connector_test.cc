#include "net/connector.h"

#include <linux/filter.h>

#include "unit/net/transport_fixture.h"

namespace reckon {
namespace {

std::vector<net::Endpoint> name_endpoints;

class ConnectorTest : public TransportFixture {
 protected:
  ConnectorTest() { name_endpoints.clear(); }

  // Returns the listening socket of a further endpoint of the name.
  static FileDescriptor add_endpoint() {
    FileDescriptor listener = net::listen_on_free_loopback_port(1h).value();
    name_endpoints.push_back(
        net::resolve_address(net::get_local_address(listener), net::ResolveMode::NumericOnly)
            ->front());
    return listener;
  }

  static void drop_packets(const FileDescriptor& listener) {
    sock_filter instruction{.code = BPF_RET | BPF_K};
    const sock_fprog program{.len = 1, .filter = &instruction};
    ASSERT_EQ(::setsockopt(listener.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
              0);
  }

  bool connect_to_name(Duration timeout) {
    std::optional<bool> is_connected;
    net::Connector connector(
        loop_, resolver_, "name:1", timeout, 1h,
        [&](const Result<FileDescriptor>& socket) { is_connected = socket.has_value(); });
    run_until([&] { return is_connected.has_value(); });
    return is_connected.value_or(false);
  }

  net::Resolver resolver_{loop_, [](const Address&, net::ResolveMode) -> net::Resolver::Endpoints {
                            return name_endpoints;
                          }};
};

TEST_F(ConnectorTest, SkipsSilentAndClosedEndpointsAndThenPrefersTheWorkingOne) {
  const FileDescriptor silent_listener = add_endpoint();
  drop_packets(silent_listener);
  std::optional closed_listener = add_endpoint();
  const FileDescriptor listener = add_endpoint();
  closed_listener.reset();
  ASSERT_TRUE(connect_to_name(1h));

  const LifetimeGuard guard;
  Address first_address;
  resolver_.resolve_name("name:1", guard, [&](const net::Resolver::Endpoints& endpoints) {
    first_address = net::format_endpoint(endpoints->front());
  });
  run_until([&] { return !first_address.empty(); });
  EXPECT_EQ(first_address, net::get_local_address(listener));
}

TEST_F(ConnectorTest, FailureOfALaterEndpointLeavesAnEarlierOneItsTimeout) {
  const FileDescriptor silent_listener = add_endpoint();
  drop_packets(silent_listener);
  add_endpoint();
  const MonotonicTime start_time = loop_.get_time();
  EXPECT_FALSE(connect_to_name(600ms));
  EXPECT_GE(loop_.get_time() - start_time, 600ms);
}

}  // namespace
}  // namespace reckon
