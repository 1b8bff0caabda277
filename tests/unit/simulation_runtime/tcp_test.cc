#include <gmock/gmock.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Direction = SimulatedLink::Direction;

TEST(SimulatedLinkTest, QueuesByPacketsOrBytesAndDropsAtTheTail) {
  SimulatedLink link({.packets_per_second = 100, .bytes_per_second = 1e6, .max_queue_delay = 50ms});
  EXPECT_EQ(link.enqueue_packet(Direction::Egress, 0s, 1), 10ms);
  EXPECT_EQ(link.enqueue_packet(Direction::Egress, 0s, 45'000), 55ms);
  EXPECT_EQ(link.enqueue_packet(Direction::Egress, 0s, 1), std::nullopt);
  EXPECT_EQ(link.enqueue_packet(Direction::Ingress, 0s, 1), 10ms);
  EXPECT_EQ(link.enqueue_packet(Direction::Egress, 5ms, 1), 60ms);
  EXPECT_EQ(link.get_counters().drop_count, 1);
}

// A client and a server that answers each request with an empty reply.
class SimulatedTcpTest : public testing::Test {
 protected:
  struct Host : TransportHandler {
    Host(Simulation& simulation, std::string name)
        : machine(simulation.add_machine(std::move(name))),
          transport(machine.start_process().get_transport()) {
      machine.set_link(std::make_shared<SimulatedLink>(SimulatedLinkOptions()));
      transport.set_handler(this);
    }

    void handle_frame(ConnectionId connection, const std::shared_ptr<const AccessKey>& /*peer_key*/,
                      Frame frame) override {
      call_ids.push_back(frame.call_id);
      if (frame.kind == FrameKind::Request)
        transport.send(connection, {.kind = FrameKind::Reply, .call_id = frame.call_id});
    }

    void handle_disconnect(ConnectionId /*connection*/, const Error& reason) override {
      disconnect_codes.push_back(reason.code);
    }

    SimulatedMachine& machine;
    Transport& transport;
    std::vector<uint64_t> call_ids;
    std::vector<ErrorCode> disconnect_codes;
  };

  SimulatedTcpTest() {
    network.get_options().tcp =
        SimulatedTcpOptions{.connect_timeout = 5s, .dead_peer_timeout = 30s};
    EXPECT_TRUE(server.transport.listen(server.machine.get_address(), find_test_key));
  }

  ConnectionId send_request(uint64_t call_id, size_t size_bytes = 0) {
    const ConnectionId connection =
        client.transport.connect(server.machine.get_address(), Channel::Data);
    client.transport.send(connection, {.kind = FrameKind::Request,
                                       .call_id = call_id,
                                       .body = Bytes::from_string(std::string(size_bytes, 'x'))});
    return connection;
  }

  // Returns the packets that the client has sent and received.
  double count_packets() const { return client.machine.get_link()->get_counters().packet_count; }

  // Returns when the client sends its next packets, in units of 100 ms, while none arrives.
  std::vector<int64_t> record_packet_times(Duration duration) {
    const Duration start_time = simulation.get_time();
    std::vector<int64_t> times;
    double count = count_packets();
    simulation.run_until(
        [&] {
          if (std::exchange(count, count_packets()) != count_packets())
            times.push_back((simulation.get_time() - start_time) / 100ms);
          return false;
        },
        duration);
    return times;
  }

  Simulation simulation;
  SimulatedNetwork& network = simulation.get_network();
  Host client{simulation, "client"};
  Host server{simulation, "server"};
};

TEST_F(SimulatedTcpTest, RequestTakesSevenPacketsOnANewConnectionAndThreeOnAnIdleOne) {
  send_request(1);
  simulation.run_for(1s);
  EXPECT_EQ(count_packets(), 7);
  send_request(2);
  simulation.run_for(1s);
  EXPECT_EQ(count_packets(), 10);
  EXPECT_THAT(client.call_ids, ElementsAre(1, 2));
}

TEST_F(SimulatedTcpTest, SynIsRepeatedWithBackoffUntilTheConnectTimeout) {
  network.block_port(client.machine, server.machine);
  EXPECT_TRUE(client.transport.is_stalled(send_request(1)));
  EXPECT_THAT(record_packet_times(10s), ElementsAre(10, 30));
  EXPECT_THAT(client.disconnect_codes, ElementsAre(ErrorCode::ConnectFailed));
}

TEST_F(SimulatedTcpTest, SegmentIsRepeatedLinearlyAndThenWithBackoffUntilTheDeadPeerTimeout) {
  network.get_options().tcp->linear_retransmission_count = 2;
  send_request(1);
  simulation.run_for(1s);
  network.block_link(client.machine, server.machine);
  send_request(2);
  // The original, the loss probe, and then each RTO.
  EXPECT_THAT(record_packet_times(5s), ElementsAre(0, 2, 4, 6, 8, 12, 20, 36));
  simulation.run_for(24s);
  EXPECT_THAT(client.disconnect_codes, IsEmpty());
  simulation.run_for(2s);
  EXPECT_THAT(client.disconnect_codes, ElementsAre(ErrorCode::ConnectionLost));
}

TEST_F(SimulatedTcpTest, LostAcknowledgementsStallAConnectionButDuplicateNoFrame) {
  send_request(1);
  simulation.run_for(1s);
  network.block_link(server.machine, client.machine);
  const ConnectionId connection = send_request(2);
  simulation.run_for(1s);
  EXPECT_TRUE(client.transport.is_stalled(connection));
  network.heal_partitions();
  simulation.run_for(1s);
  EXPECT_FALSE(client.transport.is_stalled(connection));
  EXPECT_THAT(server.call_ids, ElementsAre(1, 2));
  EXPECT_THAT(client.call_ids, ElementsAre(1, 2));
}

TEST_F(SimulatedTcpTest, PausedPeerAcknowledgesPackets) {
  send_request(1);
  simulation.run_for(1s);
  server.machine.get_process().pause();
  const ConnectionId connection = send_request(2);
  simulation.run_for(40s);
  EXPECT_FALSE(client.transport.is_stalled(connection));
  EXPECT_THAT(server.call_ids, ElementsAre(1));
  server.machine.get_process().resume();
  simulation.run_for(1s);
  EXPECT_THAT(client.call_ids, ElementsAre(1, 2));
}

TEST_F(SimulatedTcpTest, TransferFillsASlowLinkAndStaysInOrderDespiteDrops) {
  SimulatedLink& link = *server.machine.get_link();
  link.get_options() = {.bytes_per_second = 10e6, .max_queue_delay = 10ms};
  for (uint64_t call_id = 0; call_id < 100; ++call_id) send_request(call_id, 100'000);
  ASSERT_TRUE(simulation.run_until([&] { return server.call_ids.size() == 100; }, 1200ms));
  EXPECT_GT(simulation.get_time(), 1s);
  EXPECT_GT(link.get_counters().drop_count, 0);
  EXPECT_TRUE(std::ranges::is_sorted(server.call_ids));
}

TEST_F(SimulatedTcpTest, KillResetsAConnectionAndRefusesTheNext) {
  send_request(1);
  simulation.run_for(1s);
  server.machine.crash(CrashMode::Kill);
  simulation.run_for(5ms);
  send_request(2);
  simulation.run_for(5ms);
  EXPECT_THAT(client.disconnect_codes,
              ElementsAre(ErrorCode::ConnectionLost, ErrorCode::ConnectFailed));
}

TEST_F(SimulatedTcpTest, WrongSecretIsDenied) {
  AccessKey key = make_test_key(Role::Client);
  key.secret[0] ^= 1;
  client.machine.crash();
  Transport& transport = client.machine.start_process(key).get_transport();
  transport.set_handler(&client);
  transport.send(transport.connect(server.machine.get_address(), Channel::Data), {});
  simulation.run_for(1s);
  EXPECT_THAT(server.call_ids, IsEmpty());
  EXPECT_THAT(client.disconnect_codes, ElementsAre(ErrorCode::AccessDenied));
}

}  // namespace
}  // namespace reckon
