#include "rpc/link_prober.h"

#include <gmock/gmock.h>

#include "client/attempts/relayed_call.h"
#include "common/event_counter.h"
#include "map/map_editor.h"
#include "rpc/forwarding_service.h"
#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr NodeId kPeer{0};
constexpr uint32_t kServerCount = 3;

// The reply is the name of the caller's key. A request with `padding` gets none.
struct IdentifyRequest {
  static constexpr MessageType kType{90};
  using Reply = std::string;
  std::string padding;
};

struct NodeOnlyRequest {
  static constexpr MessageType kType{91};
  struct Reply {};
};

class LinkProberTest : public testing::Test {
 protected:
  LinkProberTest() {
    MapEditor editor(ClusterId{1});
    std::vector<MonitorInfo> monitors;
    for (uint32_t id = 0; id < kServerCount; ++id) {
      monitors_.push_back(&start_server(MonitorId{id}, Role::Monitor));
      monitors.push_back({MonitorId{id}, monitors_.back()->get_address()});
      nodes_.push_back(&start_server(NodeId{id}, Role::Node));
      EXPECT_TRUE(editor.set_node({NodeId{id}, nodes_.back()->get_address(), "rack", "host",
                                   kUnitWeight, StoreId{id + 1}}));
      EXPECT_TRUE(editor.set_liveness(NodeId{id}, {BootId{1}, /*is_up=*/true, /*is_in=*/true}));
    }
    EXPECT_TRUE(editor.set_monitors(monitors));
    map_ = editor.build_map();
    network_.add_frame_observer([this](const SentFrame& sent) {
      forward_frame_count_ += sent.frame.type == ForwardRequest::kType;
    });
  }

  SimulatedMachine& start_server(ServerId id, Role role) {
    SimulatedMachine& machine = simulation_.add_machine(id.format_name());
    SimulatedProcess& process = machine.start_process(make_test_key(role));
    const auto find_key = [this](std::string_view name) { return find_key_(name); };
    EXPECT_TRUE(process.get_transport().listen({id, machine.get_address()}, find_key));
    Messenger& messenger = process.get_messenger();
    process.create_object<ForwardingService>(messenger, [this] { return map_; });
    accept_forwarded_messages(messenger, find_key);
    messenger.register_handler<IdentifyRequest>(
        {Role::Client, Role::Node, Role::Admin},
        [this](const IdentifyRequest& request, const auto& responder) {
          ++handled_count_;
          if (request.padding.empty()) responder.send_reply(responder.get_peer_key().name);
        });
    messenger.register_handler<NodeOnlyRequest>(
        {Role::Node}, [this](NodeOnlyRequest, const auto& /*responder*/) { ++handled_count_; });
    return machine;
  }

  void start_sender(Role role) {
    SimulatedProcess& process = sender_.start_process(make_test_key(role));
    if (role != Role::Node) return;
    prober_ = &process.create_object<LinkProber>(process, process.get_messenger());
    prober_->advance_map(map_);
  }

  // Returns once the search for a relay has ended.
  void break_link() {
    start_sender(Role::Node);
    network_.block_port(sender_, *nodes_[0]);
    EXPECT_FALSE(simulation_.wait_for(call_peer(IdentifyRequest{})));
  }

  template <typename Request>
  Future<Result<typename Request::Reply>> call_peer(const Request& request, Duration timeout = 3s) {
    return sender_.get_process().get_messenger().call({kPeer, nodes_[0]->get_address()}, request,
                                                      {timeout});
  }

  template <typename Request>
  Result<typename Request::Reply> call_peer_through_relay(const Request& request) {
    const Future<Result<typename Request::Reply>> reply;
    call_through_relay(sender_.get_process().get_messenger(), {NodeId{1}, nodes_[1]->get_address()},
                       kPeer, map_->get_epoch(), request, {3s}, reply.get_callback());
    return simulation_.wait_for(reply);
  }

  Simulation simulation_{1};
  SimulatedNetwork& network_ = simulation_.get_network();
  SimulatedMachine& sender_ = simulation_.add_machine("sender");
  std::vector<SimulatedMachine*> monitors_;
  std::vector<SimulatedMachine*> nodes_;
  MapPointer map_;
  KeyLookup find_key_ = find_test_key;
  LinkProber* prober_ = nullptr;
  int handled_count_ = 0;
  int forward_frame_count_ = 0;
};

TEST_F(LinkProberTest, RelaysThroughANodeUntilTheLinkIsRepaired) {
  break_link();
  EXPECT_LT(simulation_.get_time(), 1s);
  simulation_.run_for(30s);
  EXPECT_THAT(prober_->list_faults(), ElementsAre(Pair(kPeer, LinkFault::RelayedByNode)));
  EXPECT_TRUE(simulation_.wait_for(call_peer(IdentifyRequest{})));
  network_.heal_partitions();
  EXPECT_TRUE(simulation_.run_until([&] { return prober_->list_faults().empty(); }, 600ms));
}

TEST_F(LinkProberTest, TimeoutExtensionDelaysTheFailureOfACallInFlightAndItsProbes) {
  start_sender(Role::Node);
  ASSERT_TRUE(simulation_.wait_for(call_peer(IdentifyRequest{})));
  network_.block_port(sender_, *nodes_[0]);
  const auto reply = call_peer(IdentifyRequest{}, 500ms);
  sender_.get_process().get_messenger().set_timeout_extension(2s);
  simulation_.run_for(2300ms);
  EXPECT_FALSE(reply.is_ready());
  EXPECT_EQ(forward_frame_count_, 0);
  simulation_.run_for(400ms);
  EXPECT_TRUE(reply.is_ready());
}

TEST_F(LinkProberTest, HundredsOfBrokenLinksShareFortyRoundsASecond) {
  MapEditor editor(ClusterId{1});
  for (uint32_t id = 0; id < 400; ++id) {
    SimulatedMachine& peer = simulation_.add_machine(fmt::format("peer{}", id));
    network_.partition_machines({&sender_}, {&peer});
    ASSERT_TRUE(editor.set_node(
        {NodeId{id}, peer.get_address(), "rack", "host", kUnitWeight, StoreId{id + 1}}));
    ASSERT_TRUE(editor.set_liveness(NodeId{id}, {BootId{1}, /*is_up=*/true, /*is_in=*/true}));
  }
  map_ = editor.build_map();
  start_sender(Role::Node);
  for (const NodeInfo& node : map_->get_nodes()) {
    std::ignore =
        sender_.get_process().get_messenger().call({node.id, node.address}, PingRequest{}, {500ms});
  }
  simulation_.run_for(10s);
  const uint64_t initial_count = get_event_counter("rpc_link_probed");
  simulation_.run_for(10s);
  EXPECT_NEAR(get_event_counter("rpc_link_probed") - initial_count, 400, 30);
}

TEST_F(LinkProberTest, ClassifiesALinkAsItsRelaysFail) {
  break_link();
  const auto get_fault = [&] {
    simulation_.run_for(3s);
    return prober_->list_faults().at(kPeer);
  };
  network_.partition_machines({nodes_[0]}, {nodes_[1], nodes_[2]});
  EXPECT_EQ(get_fault(), LinkFault::RelayedByMonitor);
  network_.partition_machines({nodes_[0]}, {monitors_.begin(), monitors_.end()});
  EXPECT_EQ(get_fault(), LinkFault::PeerIsolated);
  network_.partition_machines({&sender_}, {monitors_[0], monitors_[1]});
  EXPECT_EQ(get_fault(), LinkFault::SenderIsolated);
}

TEST_F(LinkProberTest, CallFailsOnceItsRelayIsReplaced) {
  break_link();
  network_.partition_machines({nodes_[0]}, {nodes_[1], nodes_[2]});
  const auto reply = call_peer(IdentifyRequest{}, 60s);
  ASSERT_TRUE(simulation_.run_until([&] { return reply.is_ready(); }, 2s));
  EXPECT_TRUE(has_error_code(simulation_.wait_for(reply), ErrorCode::ConnectionLost));
  EXPECT_TRUE(simulation_.wait_for(call_peer(IdentifyRequest{})));
}

TEST_F(LinkProberTest, CallThroughAWorkingRelayWaitsForItsTimeout) {
  break_link();
  EXPECT_TRUE(
      has_error_code(simulation_.wait_for(call_peer(IdentifyRequest{"x"})), ErrorCode::Timeout));
}

TEST_F(LinkProberTest, NodeThatOnlyAnswersLateCausesNoSearch) {
  start_sender(Role::Node);
  nodes_[0]->get_process().pause();
  EXPECT_FALSE(simulation_.wait_for(call_peer(IdentifyRequest{})));
  simulation_.run_for(2s);
  EXPECT_THAT(prober_->list_faults(), ElementsAre(Pair(kPeer, LinkFault::PeerSilent)));
  nodes_[0]->get_process().resume();
  simulation_.run_for(100ms);
  EXPECT_THAT(prober_->list_faults(), IsEmpty());
  EXPECT_EQ(forward_frame_count_, 0);
}

TEST_F(LinkProberTest, RelayedCallHasOnlyTheRightsOfItsSender) {
  start_sender(Role::Client);
  ASSERT_TRUE(call_peer_through_relay(PingRequest{}));
  EXPECT_FALSE(call_peer_through_relay(NodeOnlyRequest{}));
  const AccessKey node_key = make_test_key(Role::Node);
  const EnclosedMessage message{NodeOnlyRequest::kType, encode(NodeOnlyRequest{})};
  EXPECT_FALSE(call_peer_through_relay(ForwardedRequest{node_key.name, node_key.secret, message}));
  EXPECT_EQ(handled_count_, 0);
  EXPECT_EQ(call_peer_through_relay(IdentifyRequest{}).value_or(""),
            make_test_key(Role::Client).name);
}

TEST_F(LinkProberTest, NodeRefusesAReplacedKeyThatTheRelayStillAccepts) {
  start_sender(Role::Client);
  ASSERT_TRUE(call_peer_through_relay(PingRequest{}));
  find_key_ = [](std::string_view name) {
    return std::make_shared<AccessKey>(AccessKey{std::string(name), "another secret"});
  };
  EXPECT_FALSE(call_peer_through_relay(IdentifyRequest{}));
  EXPECT_EQ(handled_count_, 0);
}

TEST_F(LinkProberTest, RelayReportsOnlyALostConnectionAfterForwarding) {
  start_sender(Role::Client);
  ASSERT_TRUE(call_peer_through_relay(PingRequest{}));
  nodes_[0]->crash();
  simulation_.run_for(10ms);
  EXPECT_TRUE(
      has_error_code(call_peer_through_relay(IdentifyRequest{}), ErrorCode::ConnectionLost));
}

TEST_F(LinkProberTest, RelayThatLacksTheKeyCausesNoAccessDenied) {
  start_sender(Role::Client);
  ASSERT_TRUE(call_peer_through_relay(PingRequest{}));
  find_key_ = [](std::string_view /*name*/) { return nullptr; };
  sender_.get_process().get_transport().reset_connections();
  EXPECT_TRUE(has_error_code(call_peer_through_relay(IdentifyRequest{}), ErrorCode::ConnectFailed));
}

TEST_F(LinkProberTest, ClientsShareNeitherBudgetNorConnectionWithNodes) {
  std::set<uint64_t> connection_numbers;
  network_.add_frame_observer([&](const SentFrame& sent) {
    if (sent.frame.type == ForwardedRequest::kType)
      connection_numbers.insert(sent.connection_number);
  });
  const ForwardRequest request{.node_id = kPeer,
                               .message = {IdentifyRequest::kType, encode(IdentifyRequest{"x"})}};
  const auto count_handled_calls = [&](Role role) {
    SimulatedProcess& process = simulation_.add_machine("other").start_process(make_test_key(role));
    for (int index = 0; index < 1000; ++index) {
      std::ignore =
          process.get_messenger().call({NodeId{1}, nodes_[1]->get_address()}, request, {});
    }
    simulation_.run_for(100ms);
    return std::exchange(handled_count_, 0);
  };
  EXPECT_EQ(count_handled_calls(Role::Client), 63);
  EXPECT_EQ(count_handled_calls(Role::Client), 0);
  EXPECT_EQ(count_handled_calls(Role::Admin), 63);
  EXPECT_EQ(count_handled_calls(Role::Node), 1000);
  EXPECT_EQ(connection_numbers.size(), 2);
}

}  // namespace
}  // namespace reckon
