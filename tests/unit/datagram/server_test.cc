// A DatagramClient and a DatagramServer whose handler counts its calls.

#include <gtest/gtest.h>

#include "datagram/datagram_client.h"
#include "datagram/datagram_server.h"
#include "datagram/ticket_service.h"
#include "simulation/runtime/simulation.h"

namespace reckon::datagram {
namespace {

using PingResponder = Responder<PingRequest::Reply>;

constexpr ClusterTime kStartTime(kRequestLifetime);

class DatagramExchange : public testing::Test {
 protected:
  DatagramExchange() {
    start_server(BootId{1});
    fetch_ticket();
  }

  void start_server(BootId boot_id) {
    SimulatedProcess& process = server_machine.start_process();
    const KeyLookup key_lookup = [this](std::string_view /*name*/) { return key; };
    ASSERT_TRUE(process.get_transport().listen({NodeId{1}, address}, key_lookup));
    process.get_messenger().register_handler<PingRequest>(
        {Role::Client}, [this](PingRequest /*request*/, const PingResponder& responder) {
          ++execution_count;
          if (revokes_key_before_reply) key = nullptr;
          responder.send_reply({});
        });
    // The clock runs, and so requests expire, only once it has a known time.
    ClusterClock& clock = process.create_object<ClusterClock>(process);
    clock.advance_time(kStartTime);
    process
        .create_object<DatagramServer>(
            process.get_messenger(), clock,
            DatagramServer::Options{NodeId{1}, {PingRequest::kType}, key_lookup})
        .listen(address, boot_id);
  }

  void fetch_ticket() {
    client.request_ticket({NodeId{1}, address});
    simulation.run_for(100ms);
  }

  // Returns "reply", "refusal" or "timeout".
  template <typename Request = PingRequest>
  std::string call_server() {
    const Future<Result<typename Request::Reply>> future;
    client.call(target, Request{}, 100ms, future.get_callback());
    const auto reply = simulation.wait_for(future);
    if (reply) return "reply";
    return reply.error().code == ErrorCode::ProtocolError ? "refusal" : "timeout";
  }

  Simulation simulation;
  SimulatedDatagramOptions& network = simulation.get_network().get_options().datagrams;
  SimulatedMachine& server_machine = simulation.add_machine("server");
  const Address address = server_machine.get_address();
  std::shared_ptr<AccessKey> key = std::make_shared<AccessKey>(make_test_key(Role::Client));
  SimulatedProcess& client_process = simulation.add_machine("client").start_process(*key);
  DatagramClient& client =
      client_process.create_object<DatagramClient>(client_process, client_process.get_messenger());
  DatagramClient::Target target{NodeId{1}, BootId{1}, address, kStartTime};
  int execution_count = 0;
  bool revokes_key_before_reply = false;
};

TEST_F(DatagramExchange, ReplayedRequestExecutesOnce) {
  network.replay_probability = 1;
  for (int index = 0; index < 100; ++index) EXPECT_EQ(call_server(), "reply");
  simulation.run_for(2 * network.max_replay_delay);
  EXPECT_EQ(execution_count, 100);
}

TEST_F(DatagramExchange, ReplayAfterARestartDoesNotExecute) {
  network = {.replay_probability = 1, .min_replay_delay = 1s, .max_replay_delay = 1s};
  EXPECT_EQ(call_server(), "reply");
  server_machine.crash();
  start_server(BootId{2});
  simulation.run_for(2s);
  EXPECT_EQ(execution_count, 1);
  target.boot_id = BootId{2};
  EXPECT_EQ(call_server(), "reply");
}

TEST_F(DatagramExchange, RequestForAnotherNodeIsRefused) {
  target.node_id = NodeId{2};
  EXPECT_EQ(call_server(), "refusal");
  EXPECT_EQ(execution_count, 0);
}

TEST_F(DatagramExchange, ClientCannotSendANotice) {
  client.send_notice(target, build_frame(FrameKind::Notice, PingRequest::kType, 0, PingRequest{}));
  simulation.run_for(100ms);
  EXPECT_EQ(execution_count, 0);
  EXPECT_EQ(call_server(), "reply");
}

TEST_F(DatagramExchange, ClientTakesNoNoticeForAReply) {
  DatagramHost& host = server_machine.get_process().get_transport().get_datagram_host();
  for (const FrameKind kind : {FrameKind::Reply, FrameKind::Notice}) {
    host.set_receiver([this, &host, kind](const UdpEndpoint& source, std::string_view datagram) {
      const Fragment request = parse_fragment(datagram).value();
      const TicketSecret secret =
          derive_ticket_secret(*host.find_ticket_key(request.request.ticket_key_id),
                               request.request.ticket_id, *key, source.ip);
      SealedMessage reply =
          seal_message(secret, build_reply_header(request.common.request_id, {.node_id = 1}),
                       build_frame(kind, PingRequest::kType, 0, PingRequest::Reply{}),
                       kMinDatagramSizeLimit)
              .value();
      host.send_datagrams(source, std::move(reply.datagrams), reply.datagram_size);
    });
    EXPECT_EQ(call_server(), kind == FrameKind::Reply ? "reply" : "refusal");
  }
}

TEST_F(DatagramExchange, TicketCannotRenewItself) {
  EXPECT_EQ(call_server<TicketRequest>(), "refusal");
}

TEST_F(DatagramExchange, TicketEndsWithItsAccessKey) {
  key->secret[0] ^= 1;
  EXPECT_EQ(call_server(), "refusal");
  key = nullptr;
  EXPECT_EQ(call_server(), "refusal");
  EXPECT_EQ(execution_count, 0);
}

TEST_F(DatagramExchange, RevokedKeyGetsNoPendingReply) {
  revokes_key_before_reply = true;
  EXPECT_EQ(call_server(), "refusal");
  EXPECT_EQ(execution_count, 1);
}

TEST_F(DatagramExchange, ClientDropsATicketBeforeItsTicketKeyExpires) {
  network.key_rotation_period = 1s;
  fetch_ticket();
  ASSERT_TRUE(client.has_ticket(client_process.get_time()));
  simulation.run_for(1700ms);
  EXPECT_TRUE(client.is_ticket_due(client_process.get_time()));
  EXPECT_EQ(call_server(), "reply");
  simulation.run_for(200ms);
  EXPECT_EQ(call_server(), "refusal");
  fetch_ticket();
  EXPECT_EQ(call_server(), "reply");
}

}  // namespace
}  // namespace reckon::datagram
