#include "rpc/messenger.h"

#include <gmock/gmock.h>

#include "map/map_types.h"
#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

using testing::ElementsAre;

struct EchoReply {
  std::string text;
};

struct EchoRequest {
  static constexpr MessageType kType{1};
  using Reply = EchoReply;
  std::string text;
};

// Has the type of EchoRequest, but not its encoding.
struct MalformedRequest {
  static constexpr MessageType kType = EchoRequest::kType;
  using Reply = EchoReply;
  uint64_t length = 100;
};

struct DeferredRequest {
  static constexpr MessageType kType{2};
  using Reply = EchoReply;
};

struct UnsupportedRequest {
  static constexpr MessageType kType{3};
  struct Reply {};
};

struct NumberNotice {
  static constexpr MessageType kType{4};
  int number = 0;
};

struct TwoListRequest {
  static constexpr MessageType kType{5};
  struct Reply {};
  std::vector<uint32_t> integers;
  std::vector<EchoReply> structs;
};

class MessengerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(server_.get_transport().listen(address_, find_test_key));
    Messenger& messenger = server_.get_messenger();
    messenger.register_handler<EchoRequest>({Role::Node}, [](EchoRequest request, auto responder) {
      responder.send_reply({request.text});
    });
    messenger.register_handler<DeferredRequest>(
        {Role::Node},
        [this](DeferredRequest, auto responder) { responders_.push_back(responder); });
    messenger.register_handler<NumberNotice>(
        {Role::Node}, [this](NumberNotice notice) { numbers_.push_back(notice.number); });
  }

  SimulatedProcess& start_process(const std::string& name, AccessKey key) {
    return simulation_.add_machine(name).start_process(std::move(key));
  }

  template <typename Request>
  Result<typename Request::Reply> call_server(SimulatedProcess& caller, const Request& request) {
    return simulation_.wait_for(caller.get_messenger().call(address_, request, {}));
  }

  // Returns once the server has the request.
  Future<Result<EchoReply>> start_deferred_call() {
    auto reply = client_.get_messenger().call(address_, DeferredRequest{}, {.timeout = 1s});
    simulation_.run_for(10ms);
    return reply;
  }

  Simulation simulation_;
  SimulatedProcess& server_ = start_process("server", make_test_key(Role::Node));
  SimulatedProcess& client_ = start_process("client", make_test_key(Role::Node));
  Address address_ = server_.get_machine().get_address();
  std::vector<Responder<EchoReply>> responders_;
  std::vector<int> numbers_;
};

TEST_F(MessengerTest, MatchesRepliesSentOutOfOrder) {
  const auto first = start_deferred_call();
  const auto second = start_deferred_call();
  responders_.at(1).send_reply({"second"});
  responders_.at(0).send_reply({"first"});
  EXPECT_EQ(simulation_.wait_for(first).value().text, "first");
  EXPECT_EQ(simulation_.wait_for(second).value().text, "second");
}

TEST_F(MessengerTest, RefusesOversizedListsOfAClient) {
  server_.get_messenger().register_handler<TwoListRequest>(
      {Role::Client, Role::Node},
      [](const TwoListRequest&, auto responder) { responder.send_reply({}); });
  SimulatedProcess& caller = start_process("caller", make_test_key(Role::Client));
  EXPECT_TRUE(call_server(
      caller, TwoListRequest{std::vector<uint32_t>(kMaxPgCount), std::vector<EchoReply>(64)}));
  for (const TwoListRequest& request : {TwoListRequest{std::vector<uint32_t>(kMaxPgCount + 1)},
                                        TwoListRequest{{}, std::vector<EchoReply>(65)}}) {
    EXPECT_TRUE(has_error_code(call_server(caller, request), ErrorCode::ProtocolError));
    EXPECT_TRUE(call_server(client_, request)) << "the key of a storage node has no limit";
  }
}

TEST_F(MessengerTest, TimeoutCanExcludeTheTransferOfLargeFrames) {
  simulation_.get_network().get_options().tcp.emplace();
  server_.get_machine().set_link(
      std::make_shared<SimulatedLink>(SimulatedLinkOptions{.bytes_per_second = 1e6}));
  Messenger& messenger = client_.get_messenger();
  const EchoRequest request{std::string(4 * kMiB, 'x')};
  const CallOptions options{.timeout = 1s, .channel = Channel::Bulk, .waits_for_transfer = true};
  EXPECT_TRUE(simulation_.wait_for(messenger.call(address_, request, options)));

  const Duration start_time = simulation_.get_time();
  EXPECT_TRUE(
      has_error_code(simulation_.wait_for(messenger.call(address_, DeferredRequest{}, options)),
                     ErrorCode::Timeout));
  EXPECT_LT(simulation_.get_time() - start_time, 3s);
  EXPECT_TRUE(
      has_error_code(simulation_.wait_for(messenger.call(address_, request, {1s, Channel::Bulk})),
                     ErrorCode::Timeout));
}

TEST_F(MessengerTest, ReturnsErrorOfPeer) {
  const auto future = start_deferred_call();
  responders_.at(0).send_result(make_error(ErrorCode::Sealed, "pg is sealed"));
  const auto reply = simulation_.wait_for(future);
  ASSERT_TRUE(has_error_code(reply, ErrorCode::Sealed));
  EXPECT_EQ(reply.error().message, "pg is sealed");
}

TEST_F(MessengerTest, DeliversAReplyOnlyUntilTheLateReplyTimeout) {
  std::vector<std::string> results;
  for (int index = 0; index < 2; ++index) {
    client_.get_messenger().call(
        address_, DeferredRequest{}, {.timeout = 100ms, .late_reply_timeout = 1s},
        [&](Result<EchoReply> reply) { results.push_back(reply ? reply->text : "error"); });
  }
  simulation_.run_for(1s);
  responders_.at(0).send_reply({"late"});
  simulation_.run_for(1s);
  responders_.at(1).send_reply({"expired"});
  simulation_.run_for(1s);
  EXPECT_THAT(results, ElementsAre("error", "error", "late"));
}

TEST_F(MessengerTest, IgnoresReplyAfterTimeout) {
  std::vector<Result<EchoReply>> replies;
  client_.get_messenger().call(address_, DeferredRequest{}, {.timeout = 100ms},
                               [&](Result<EchoReply> reply) { replies.push_back(reply); });
  simulation_.run_for(99ms);
  EXPECT_TRUE(replies.empty());
  simulation_.run_for(2ms);
  responders_.at(0).send_reply({"late"});
  simulation_.run_for(1s);
  ASSERT_EQ(replies.size(), 1);
  EXPECT_TRUE(has_error_code(replies[0], ErrorCode::Timeout));
}

TEST_F(MessengerTest, IgnoresDuplicateReply) {
  int reply_count = 0;
  client_.get_messenger().call(address_, DeferredRequest{}, {}, [&](auto) { ++reply_count; });
  simulation_.run_for(10ms);
  responders_.at(0).send_reply({});
  responders_.at(0).send_reply({});
  simulation_.run_for(2s);
  EXPECT_EQ(reply_count, 1);
}

TEST_F(MessengerTest, FailsPendingCallsInOrderOnDisconnect) {
  std::vector<int> events;
  for (int index = 0; index < 4; ++index) {
    client_.get_messenger().call(address_, DeferredRequest{}, {}, [&, index](auto reply) {
      EXPECT_TRUE(has_error_code(reply, ErrorCode::ConnectionLost));
      events.push_back(index);
    });
  }
  client_.get_messenger().add_disconnect_listener([&](ConnectionId) { events.push_back(-1); });
  simulation_.run_for(10ms);
  server_.crash(CrashMode::Kill);
  simulation_.run_for(10ms);
  EXPECT_THAT(events, ElementsAre(0, 1, 2, 3, -1));
  EXPECT_TRUE(has_error_code(call_server(client_, EchoRequest{}), ErrorCode::ConnectFailed));
}

TEST_F(MessengerTest, RejectsInvalidRequestsAndKeepsServing) {
  EXPECT_TRUE(has_error_code(call_server(client_, UnsupportedRequest{}), ErrorCode::ProtocolError));
  EXPECT_TRUE(has_error_code(call_server(client_, MalformedRequest{}), ErrorCode::ProtocolError));
  EXPECT_EQ(call_server(client_, EchoRequest{"text"}).value().text, "text");
}

TEST_F(MessengerTest, DeniesRequestFromOtherRole) {
  SimulatedProcess& caller = start_process("caller", make_test_key(Role::Client));
  EXPECT_TRUE(has_error_code(call_server(caller, EchoRequest{}), ErrorCode::AccessDenied));
}

TEST_F(MessengerTest, ReverseCallNeedsPermissionAndAnOpenConnection) {
  client_.get_messenger().register_handler<EchoRequest>(
      {Role::Node},
      [](EchoRequest request, auto responder) { responder.send_reply({request.text}); });
  std::ignore = start_deferred_call();
  const ConnectionId connection = responders_.at(0).get_connection();
  const Address client_address = client_.get_machine().get_address();
  server_.get_transport().set_reverse_connection(client_address, connection);
  const auto call_client = [&] {
    return simulation_.wait_for(server_.get_messenger().call(client_address, EchoRequest{"text"},
                                                             {.prefers_reverse_connection = true}));
  };

  EXPECT_TRUE(has_error_code(call_client(), ErrorCode::AccessDenied));
  client_.get_messenger().allow_reverse_calls<EchoRequest>();
  EXPECT_EQ(call_client().value().text, "text");
  // The call now needs a new connection, and the client does not listen.
  server_.get_transport().close(connection);
  EXPECT_TRUE(has_error_code(call_client(), ErrorCode::ConnectFailed));
}

TEST_F(MessengerTest, ClosesConnectionOnNoticeFromOtherRole) {
  Messenger& sender = start_process("sender", make_test_key(Role::Client)).get_messenger();
  bool is_disconnected = false;
  sender.add_disconnect_listener([&](ConnectionId) { is_disconnected = true; });
  sender.send_notice(address_, NumberNotice{1});
  simulation_.run_for(10ms);
  EXPECT_TRUE(is_disconnected);
  EXPECT_TRUE(numbers_.empty());
}

TEST_F(MessengerTest, DeliversNoticesInOrder) {
  for (const int number : {1, 2, 3}) {
    client_.get_messenger().send_notice(address_, NumberNotice{number});
  }
  simulation_.run_for(10ms);
  EXPECT_THAT(numbers_, ElementsAre(1, 2, 3));
}

TEST_F(MessengerTest, RunsNoCallbackAfterDestruction) {
  bool has_reply = false;
  {
    Messenger messenger(client_, client_.get_transport());
    messenger.call(address_, EchoRequest{}, {}, [&](auto) { has_reply = true; });
  }
  simulation_.run_for(2s);
  EXPECT_FALSE(has_reply);
}

}  // namespace
}  // namespace reckon
