#include <gmock/gmock.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A listening process that records its transport's events.
struct Endpoint : TransportHandler {
  Endpoint(Simulation& simulation, std::string name, AccessKey key = make_test_key(Role::Node))
      : machine(simulation.add_machine(std::move(name))),
        transport(machine.start_process(std::move(key)).get_transport()) {
    transport.set_handler(this);
    EXPECT_TRUE(transport.listen(machine.get_address(), [this](std::string_view key_name) {
      return are_keys_revoked ? nullptr : find_test_key(key_name);
    }));
  }

  void send_frame(const Endpoint& peer, uint64_t call_id) {
    transport.send(transport.connect(peer.machine.get_address(), Channel::Data),
                   {.call_id = call_id});
  }

  void handle_frame(ConnectionId, const std::shared_ptr<const AccessKey>&, Frame frame) override {
    call_ids.push_back(frame.call_id);
  }

  void handle_disconnect(ConnectionId, const Error& reason) override {
    disconnect_codes.push_back(reason.code);
  }

  SimulatedMachine& machine;
  Transport& transport;
  bool are_keys_revoked = false;
  std::vector<uint64_t> call_ids;
  std::vector<ErrorCode> disconnect_codes;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  void send_and_run(uint64_t call_id, Duration duration = 1s) {
    sender_.send_frame(receiver_, call_id);
    simulation_.run_for(duration);
  }

  Simulation simulation_;
  SimulatedNetwork& network_ = simulation_.get_network();
  Endpoint sender_{simulation_, "sender"};
  Endpoint receiver_{simulation_, "receiver"};
};

TEST_F(SimulatedNetworkTest, KeepsOrderAcrossStalls) {
  network_.get_options().stall_probability = 0.2;
  for (uint64_t call_id = 0; call_id < 100; ++call_id) send_and_run(call_id, 10ms);
  simulation_.run_for(1s);
  EXPECT_EQ(receiver_.call_ids.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(receiver_.call_ids));
}

TEST_F(SimulatedNetworkTest, DuplicatesFramesBetweenServers) {
  send_and_run(1);
  network_.get_options().duplicate_probability = 1;
  send_and_run(2);
  EXPECT_THAT(receiver_.call_ids, ElementsAre(1, 2, 2));
}

TEST_F(SimulatedNetworkTest, BlockedLinkDelaysOneDirectionUntilTimeout) {
  send_and_run(1);
  network_.block_link(receiver_.machine, sender_.machine);
  send_and_run(2);
  network_.block_link(sender_.machine, receiver_.machine);
  send_and_run(3);
  EXPECT_THAT(receiver_.call_ids, ElementsAre(1, 2));
  network_.heal_partitions();
  simulation_.run_for(1s);
  network_.isolate_machine(receiver_.machine);
  send_and_run(4, 20s);
  send_and_run(5, 20s);
  EXPECT_THAT(receiver_.call_ids, ElementsAre(1, 2, 3));
  EXPECT_THAT(sender_.disconnect_codes,
              ElementsAre(ErrorCode::ConnectionLost, ErrorCode::ConnectFailed));
}

TEST_F(SimulatedNetworkTest, KillClosesConnections) {
  send_and_run(1);
  receiver_.machine.crash(CrashMode::Kill);
  simulation_.run_for(1ms);
  EXPECT_THAT(sender_.disconnect_codes, ElementsAre(ErrorCode::ConnectionLost));
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilMachineReturns) {
  send_and_run(1);
  receiver_.machine.crash(CrashMode::PowerLoss);
  send_and_run(2);
  EXPECT_THAT(sender_.disconnect_codes, IsEmpty());
  receiver_.machine.start_process();
  simulation_.run_for(100ms);
  EXPECT_THAT(sender_.disconnect_codes, ElementsAre(ErrorCode::ConnectionLost));
}

TEST_F(SimulatedNetworkTest, PausedProcessReceivesFramesOnResume) {
  send_and_run(1);
  receiver_.machine.get_process().pause();
  send_and_run(2);
  EXPECT_THAT(receiver_.call_ids, ElementsAre(1));
  receiver_.machine.get_process().resume();
  send_and_run(3);
  EXPECT_THAT(receiver_.call_ids, ElementsAre(1, 2, 3));
}

TEST_F(SimulatedNetworkTest, FilterDropsHoldsAndReleasesFrames) {
  network_.set_frame_filter([](const SentFrame& sent) {
    return std::array{FrameAction::Drop, FrameAction::Hold, FrameAction::Deliver}.at(
        sent.frame.call_id);
  });
  for (const uint64_t call_id : {0, 1, 2}) send_and_run(call_id);
  network_.release_held_frames();
  simulation_.run_for(1s);
  EXPECT_THAT(receiver_.call_ids, ElementsAre(2, 1));
}

TEST_F(SimulatedNetworkTest, RefusesWrongSecret) {
  AccessKey key = make_test_key(Role::Node);
  key.secret[0] ^= 1;
  Endpoint client(simulation_, "client", key);
  client.send_frame(receiver_, 1);
  simulation_.run_for(1s);
  EXPECT_THAT(client.disconnect_codes, ElementsAre(ErrorCode::AccessDenied));
  EXPECT_THAT(receiver_.call_ids, IsEmpty());
}

TEST_F(SimulatedNetworkTest, ClosesConnectionOfRevokedKey) {
  send_and_run(1);
  receiver_.are_keys_revoked = true;
  receiver_.transport.close_revoked_connections();
  simulation_.run_for(1s);
  EXPECT_THAT(sender_.disconnect_codes, ElementsAre(ErrorCode::ConnectionLost));
}

}  // namespace
}  // namespace reckon
