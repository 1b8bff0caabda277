#include <gmock/gmock.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

struct EchoRequest {
  static constexpr MessageType kType{1};
  struct Reply {};
};

// A server on which a request and its reply cost 1 ms together, and a handshake 10 ms.
class SimulatedCpuTest : public testing::Test {
 protected:
  SimulatedMachine& start_server(std::string name) {
    SimulatedMachine& machine = simulation_.add_machine(std::move(name));
    machine.set_cpu(cpu_);
    SimulatedProcess& process = machine.start_process();
    EXPECT_TRUE(process.get_transport().listen(machine.get_address(), find_test_key));
    process.get_messenger().register_handler<EchoRequest>(
        {Role::Monitor}, [](EchoRequest, const auto& responder) { responder.send_reply({}); });
    return machine;
  }

  Messenger& start_client() {
    return simulation_.add_machine("client")
        .start_process(make_test_key(Role::Monitor))
        .get_messenger();
  }

  void send_requests(Messenger& client, const SimulatedMachine& server, size_t request_count,
                     Channel channel = Channel::Data) {
    for (size_t index = 0; index < request_count; ++index) {
      ++pending_count_;
      client.call(server.get_address(), EchoRequest{}, {1min, channel}, [this](const auto& reply) {
        --pending_count_;
        if (!reply) ++failure_count_;
      });
    }
  }

  double measure_seconds_until_answered() {
    const Duration start_time = simulation_.get_time();
    EXPECT_TRUE(simulation_.run_until([this] { return pending_count_ == 0; }));
    return std::chrono::duration<double>(simulation_.get_time() - start_time).count();
  }

  Simulation simulation_;
  std::shared_ptr<SimulatedCpu> cpu_ = std::make_shared<SimulatedCpu>(
      simulation_,
      SimulatedCpuOptions{.read_cost = 0s, .frame_cost = 500us, .handshake_cost = 10ms});
  SimulatedMachine& server_ = start_server("server");
  size_t pending_count_ = 0;
  size_t failure_count_ = 0;
};

TEST_F(SimulatedCpuTest, ProcessesOnOneCoreDelayEachOther) {
  send_requests(start_client(), server_, 1000);
  EXPECT_NEAR(measure_seconds_until_answered(), 1.01, 0.005);

  send_requests(start_client(), server_, 1000);
  send_requests(start_client(), start_server("other"), 1000);
  EXPECT_NEAR(measure_seconds_until_answered(), 2.02, 0.005);
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(SimulatedCpuTest, StealTakesItsFractionOfTheTime) {
  cpu_->get_options().steal_fraction = 0.5;
  for (int index = 0; index < 400; ++index) send_requests(start_client(), server_, 1);
  EXPECT_NEAR(measure_seconds_until_answered(), 8.8, 0.8);
}

TEST_F(SimulatedCpuTest, ControlConnectionsOvertakeOthers) {
  std::vector<Messenger*> clients(100);
  for (Messenger*& client : clients) send_requests(*(client = &start_client()), server_, 1);
  send_requests(*clients[0], server_, 1, Channel::Control);
  measure_seconds_until_answered();

  for (Messenger* client : clients) send_requests(*client, server_, 5);
  simulation_.run_for(10ms);
  EXPECT_TRUE(simulation_.wait_for(
      clients[0]->call(server_.get_address(), EchoRequest{}, {10ms, Channel::Control})));
  EXPECT_GT(pending_count_, 400);
}

TEST_F(SimulatedCpuTest, ConnectionsBeyondTheListenBacklogTimeOut) {
  simulation_.get_network().get_options().listen_backlog = 10;
  for (int index = 0; index < 400; ++index) send_requests(start_client(), server_, 1);
  measure_seconds_until_answered();
  // The server completes 2 s / 11 ms connections before `connect_timeout`, and then its backlog.
  EXPECT_NEAR(failure_count_, 400 - 182 - 10, 5);
}

TEST_F(SimulatedCpuTest, ConnectionWithTooManyUnreadFramesIsReset) {
  simulation_.get_network().get_options().max_unread_frame_count = 100;
  send_requests(start_client(), server_, 101);
  measure_seconds_until_answered();
  EXPECT_EQ(failure_count_, 101);
}

}  // namespace
}  // namespace reckon
