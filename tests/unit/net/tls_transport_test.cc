#include <filesystem>

#include "common/event_counter.h"
#include "runtime/deferred_check.h"
#include "unit/net/transport_fixture.h"

namespace reckon {
namespace {

using testing::HasSubstr;
using TlsTransportTest = TransportFixture;

TEST_F(TlsTransportTest, DeliversFramesOfEverySizeInOrder) {
  options_.receive_budget.max_frame_bytes = kMaxFrameBodySize;
  const RecordingPeer& server = add_server();
  RecordingPeer& client = add_client();
  const std::vector<size_t> sizes{0, 1, 16367, 16368, 16369, kMaxFrameBodySize, 0, 131072, 4096};
  for (size_t index = 0; index < sizes.size(); ++index) {
    client.transport.send(client.transport.connect(address_, Channel::Bulk),
                          make_request(index, sizes[index]));
  }
  run_until([&] { return client.frames.size() == sizes.size(); });
  for (size_t index = 0; index < sizes.size(); ++index) {
    EXPECT_EQ(client.frames[index].call_id, index);
    EXPECT_TRUE(client.frames[index].body == make_request(index, sizes[index]).body);
  }
  EXPECT_EQ(server.last_peer_key->name, "alice");
  EXPECT_EQ(client.last_peer_key, nullptr);
  EXPECT_EQ(server.transport.get_statistics().handshake_count, 1);
}

TEST_F(TlsTransportTest, CoalescesTheFramesOfOneIterationIntoOneRecord) {
  constexpr size_t kTlsRecordOverhead = 22;
  add_server();
  RecordingPeer& client = add_client();
  const ConnectionId connection = exchange_frames(client);
  const uint64_t initial_size = client.transport.get_statistics().sent_bytes;
  for (int index = 0; index < 100; ++index) client.transport.send(connection, make_request(2, 0));
  run_until([&] { return client.frames.size() == 101; });
  EXPECT_EQ(client.transport.get_statistics().sent_bytes - initial_size,
            100 * sizeof(net::FrameHeader) + kTlsRecordOverhead);
}

TEST_F(TlsTransportTest, SendsABoundedPartOfManySmallFramesBeforeTheIterationEnds) {
  constexpr size_t kFrameCount = 1000;
  add_server();
  RecordingPeer& client = add_client();
  const ConnectionId connection = exchange_frames(client);
  for (size_t index = 0; index < kFrameCount; ++index) {
    client.transport.send(connection, make_request(2 + index, 4 * kKiB));
  }
  EXPECT_GT(client.transport.get_statistics().sent_bytes, 16 * kKiB);
  EXPECT_LT(client.transport.get_statistics().sent_bytes, 2 * kMiB);
  run_until([&] { return client.frames.size() == 1 + kFrameCount; });
  EXPECT_TRUE(std::ranges::is_sorted(client.frames, {}, &Frame::call_id));
}

TEST_F(TlsTransportTest, BusyMonitorFlushesManyConnectionsInParallel) {
  constexpr size_t kClientCount = 200;
  constexpr uint64_t kRoundCount = 5;
  AccessKey monitor_key = make_key("monitor", 'm');
  monitor_key.role = Role::Monitor;
  RecordingPeer& server = add_server("127.0.0.1", {}, monitor_key);
  keys_.front().role = Role::Node;
  std::map<ConnectionId, RecordingPeer*> clients;
  for (size_t index = 0; index < kClientCount; ++index) {
    RecordingPeer& client = add_client(keys_.front());
    exchange_frames(client, Channel::Control);
    client.frames.clear();
    clients[server.last_connection] = &client;
  }
  const auto make_notice = [](ConnectionId connection, uint64_t round) {
    // The last body is too large for the threads.
    Frame frame = make_request(connection.value * kRoundCount + round,
                               round * kMinBulkSize / (kRoundCount - 1));
    frame.kind = FrameKind::Notice;
    return frame;
  };

  const uint64_t initial_count = get_event_counter("net_parallel_flush");
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    // The loop counts all time outside its waits as busy.
    std::this_thread::sleep_for(2 * net::BusyDetector::kTimeConstant);
    for (const auto& [connection, client] : clients) {
      server.transport.send(connection, make_notice(connection, round));
    }
    if (round == 1) server.transport.close(clients.extract(clients.begin()).key());
    run_until([&] {
      return std::ranges::all_of(
          clients, [&](const auto& entry) { return entry.second->frames.size() > round; });
    });
    for (const auto& [connection, client] : clients) {
      ASSERT_TRUE(client->frames.back().body == make_notice(connection, round).body);
    }
  }
  EXPECT_EQ(get_event_counter("net_parallel_flush") - initial_count, kRoundCount);
  EXPECT_EQ(server.disconnects.size(), 1);
}

TEST_F(TlsTransportTest, ReverseConnectionIsAnOpenDataConnection) {
  RecordingPeer& server = add_server();
  RecordingPeer& client = add_client();
  const Address client_address = "client:7000";
  exchange_frames(client, Channel::Bulk);
  server.transport.set_reverse_connection(client_address, server.last_connection);
  EXPECT_EQ(server.transport.find_reverse_connection(client_address), std::nullopt);

  exchange_frames(client, Channel::Data);
  server.transport.set_reverse_connection(client_address, server.last_connection);
  server.transport.close_stalled_connections(client_address);
  EXPECT_EQ(server.transport.find_reverse_connection(client_address), server.last_connection);

  server.transport.close(server.last_connection);
  EXPECT_EQ(server.transport.find_reverse_connection(client_address), std::nullopt);
}

TEST_F(TlsTransportTest, ResolvesHostNames) {
  const RecordingPeer& server = add_server("localhost");
  exchange_frames(add_client());
  EXPECT_EQ(server.frames.size(), 1);
}

TEST_F(TlsTransportTest, ReportsUnusableAddresses) {
  add_server();
  EXPECT_THAT(add_client().transport.listen(address_, {}).error().message, HasSubstr("in use"));
  peers_.clear();
  const Error refusal = get_send_error(add_client());
  EXPECT_EQ(refusal.code, ErrorCode::ConnectFailed);
  EXPECT_THAT(refusal.message, HasSubstr(address_ + ": Connection refused"));
  address_ = "127.0.0.1";
  EXPECT_THAT(get_send_error(add_client()).message, HasSubstr("expected HOST:PORT"));
}

TEST_F(TlsTransportTest, ReportsACloseAtBothEndsAndReconnects) {
  RecordingPeer& server = add_server();
  RecordingPeer& client = add_client();
  const ConnectionId connection = exchange_frames(client);
  client.transport.close(connection);
  client.transport.send(connection, make_request(2));
  EXPECT_EQ(wait_for_disconnect(client).code, ErrorCode::ConnectionLost);
  EXPECT_EQ(wait_for_disconnect(server).code, ErrorCode::ConnectionLost);
  EXPECT_NE(exchange_frames(client), connection);
  EXPECT_EQ(server.frames.size(), 2);
}

TEST_F(TlsTransportTest, RefusesUnknownKeysAndWrongSecrets) {
  RecordingPeer& server = add_server();
  for (const AccessKey& key : {make_key("carol", 'a'), make_key("alice", 'b')}) {
    const Error error = get_send_error(add_client(key));
    EXPECT_EQ(error.code, ErrorCode::AccessDenied);
    EXPECT_THAT(error.message, HasSubstr(key.name));
    const Error server_error = wait_for_disconnect(server);
    EXPECT_EQ(server_error.code, ErrorCode::AccessDenied) << server_error.message;
  }
  EXPECT_TRUE(server.frames.empty());
  exchange_frames(add_client());
}

TEST_F(TlsTransportTest, UndecidedKeyFailsTheConnectionWithoutADenial) {
  const RecordingPeer& server = add_server();
  has_undecided_keys_ = true;
  for (const AccessKey& key : {make_key("undecided", 'a'), make_key("alice", 'x')}) {
    const Error error = get_send_error(add_client(key));
    EXPECT_EQ(error.code, ErrorCode::ConnectFailed);
    EXPECT_THAT(error.message, HasSubstr("until it has recovered"));
  }
  EXPECT_TRUE(server.frames.empty());
  exchange_frames(add_client());
}

TEST_F(TlsTransportTest, RefusalOfAnUndecidedKeyWaitsForTheConfirmation) {
  RecordingPeer& server = add_server();
  has_undecided_keys_ = true;
  Callback<bool> finish_confirmation;
  server.transport.set_key_confirmation(
      [&](Callback<bool> on_done) { finish_confirmation = std::move(on_done); });
  const auto start_refusal = [&](RecordingPeer& client) {
    const ConnectionId connection = client.transport.connect(address_, Channel::Data);
    client.transport.send(connection, make_request(1));
    run_until([&] { return finish_confirmation != nullptr; });
    exchange_frames(add_client());
    EXPECT_TRUE(client.disconnects.empty());
    return connection;
  };
  for (const AccessKey& key : {make_key("undecided", 'a'), make_key("alice", 'x')}) {
    for (const ErrorCode code : {ErrorCode::AccessDenied, ErrorCode::ConnectFailed}) {
      RecordingPeer& client = add_client(key);
      start_refusal(client);
      std::exchange(finish_confirmation, nullptr)(code == ErrorCode::AccessDenied);
      EXPECT_EQ(wait_for_disconnect(client).code, code);
    }
  }
  // The client does not wait for the result.
  RecordingPeer& client = add_client(make_key("undecided", 'a'));
  client.transport.close(start_refusal(client));
  exchange_frames(add_client());
  std::exchange(finish_confirmation, nullptr)(true);
  exchange_frames(add_client());
  EXPECT_EQ(finish_confirmation, nullptr);
}

TEST_F(TlsTransportTest, ClosesOnlyConnectionsWhoseKeyWasRevokedOrChanged) {
  RecordingPeer& server = add_server();
  RecordingPeer& alice = add_client(keys_[0]);
  RecordingPeer& bob = add_client(keys_[1]);
  const ConnectionId connection = exchange_frames(alice);
  exchange_frames(bob);

  keys_.pop_back();
  server.transport.close_revoked_connections();
  EXPECT_EQ(wait_for_disconnect(bob).code, ErrorCode::ConnectionLost);
  EXPECT_EQ(get_send_error(bob).code, ErrorCode::AccessDenied);
  EXPECT_EQ(exchange_frames(alice), connection);

  keys_[0].pool_rights.push_back({"videos", true, false});
  server.transport.close_revoked_connections();
  EXPECT_EQ(wait_for_disconnect(alice).code, ErrorCode::ConnectionLost);
}

TEST_F(TlsTransportTest, EvictsTheLeastRecentlyUsedConnectionButNeverControl) {
  keys_[0].role = Role::Monitor;
  options_.max_connection_count = 3;
  add_server();
  RecordingPeer& active = add_client();
  RecordingPeer& idle = add_client();
  const ConnectionId control = exchange_frames(active, Channel::Control);
  const ConnectionId data = exchange_frames(active);
  exchange_frames(idle);
  exchange_frames(active);

  exchange_frames(add_client());
  EXPECT_EQ(wait_for_disconnect(idle).code, ErrorCode::ConnectionLost);
  EXPECT_EQ(exchange_frames(active, Channel::Control), control);
  EXPECT_EQ(exchange_frames(active), data);
}

TEST_F(TlsTransportTest, MonitorAcceptsAConnectionAfterCallsToMoreNodesThanItsLimit) {
  constexpr uint32_t kNodeCount = 5;
  keys_[1].role = Role::Monitor;
  std::vector<Destination> nodes;
  for (NodeId id; id.value < kNodeCount; ++id.value) {
    add_server("127.0.0.1", id);
    nodes.emplace_back(id, address_);
  }
  options_.max_connection_count = kNodeCount - 2;
  RecordingPeer& monitor = add_server("127.0.0.1", {}, keys_[1]);
  for (const Destination& node : nodes) {
    const size_t reply_count = monitor.frames.size();
    monitor.transport.send(monitor.transport.connect(node, Channel::Control), make_request(1));
    run_until([&] { return monitor.frames.size() > reply_count; });
  }
  EXPECT_EQ(monitor.transport.get_statistics().connection_count, options_.max_connection_count);

  RecordingPeer& client = add_client();
  exchange_frames(client);
  EXPECT_TRUE(client.disconnects.empty());
}

TEST_F(TlsTransportTest, MonitorNeedsOnlyOneDescriptorForItsFirstNode) {
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  keys_[0].role = Role::Node;
  keys_[1].role = Role::Monitor;
  add_server("127.0.0.1", {}, keys_[1]);
  RecordingPeer& node = add_client(keys_[0]);
  const auto initial_count = count_descriptors();
  exchange_frames(node, Channel::Control);
  // This process has both ends of the connection.
  EXPECT_EQ(count_descriptors() - initial_count, 2);
}

TEST_F(TlsTransportTest, ClosesTheLongestQueueAboveTheTotalLimit) {
  keys_[0].role = Role::Monitor;
  options_.max_queued_bytes = kMiB;
  add_server();
  RecordingPeer& client = add_client();
  const ConnectionId control = exchange_frames(client, Channel::Control);
  client.transport.send(exchange_frames(client), make_request(2, kMiB - sizeof(net::FrameHeader)));
  EXPECT_EQ(exchange_frames(client, Channel::Control), control);
  EXPECT_THAT(wait_for_disconnect(client).message, HasSubstr("send queue overflowed"));
}

TEST_F(TlsTransportTest, DelaysRequestsInsteadOfQueueingAllTheirReplies) {
  options_.backpressure_threshold_bytes = kMiB;
  options_.max_queued_bytes = 3 * kMiB;
  RecordingPeer& server = add_server();
  server.reply_body = make_request(0, kMiB).body;
  RecordingPeer& client = add_client();
  for (int index = 0; index < 50; ++index) {
    client.transport.send(client.transport.connect(address_, Channel::Data), make_request(index));
  }
  run_until([&] { return client.frames.size() == 50 || !server.disconnects.empty(); });
  EXPECT_TRUE(server.disconnects.empty());
  EXPECT_TRUE(std::ranges::is_sorted(client.frames, {}, &Frame::call_id));
}

TEST_F(TlsTransportTest, ServesARequestBeforeTheBacklogOfABulkConnection) {
  const RecordingPeer& server = add_server();
  RecordingPeer& client = add_client();
  const ConnectionId data = exchange_frames(client);
  const ConnectionId bulk = exchange_frames(client, Channel::Bulk);
  for (int index = 0; index < 100; ++index) client.transport.send(bulk, make_request(2));
  run_until([&] { return server.frames.size() > 2; });
  client.transport.send(data, make_request(3));
  run_until([&] { return server.frames.size() == 103; });
  EXPECT_EQ(server.frames.back().call_id, 2);
}

TEST_F(TlsTransportTest, ClosesAConnectionAtAnyPointOfATransfer) {
  add_server();
  RecordingPeer& client = add_client();
  const Frame request = make_request(2, 4 * kMiB);
  for (int iteration_count = 0; iteration_count < 200; iteration_count += 5) {
    const ConnectionId connection = exchange_frames(client, Channel::Bulk);
    client.transport.send(connection, request);
    run_until([remaining_count = iteration_count]() mutable { return remaining_count-- == 0; });
    client.transport.close(connection);
    EXPECT_EQ(wait_for_disconnect(client).code, ErrorCode::ConnectionLost);
  }
}

TEST_F(TlsTransportTest, FrameIsNeverCompletedIfAnyByteFailsItsDeferredCheck) {
  const Bytes data = make_request(1, 500'000).body;
  // Without threads, the loop sends the frame.
  for (const size_t thread_count : {0, 3}) {
    loop_.get_io_threads().set_max_thread_count(thread_count);
    RecordingPeer& server = add_server();
    RecordingPeer& client = add_client();
    // The last offset is beyond the data.
    for (const size_t offset : {0, 64'990, 200'000, 499'999, 500'000}) {
      exchange_frames(client);
      client.frames.clear();
      Frame frame{.body = make_request(2, kMiB).body};
      frame.continuation = {attach_deferred_check(data, [&data, offset](std::string_view piece) {
        return offset - (piece.data() - data.data()) >= piece.size();
      })};
      server.transport.send(server.last_connection, frame);
      run_until([&] { return !client.frames.empty() || !client.disconnects.empty(); });
      EXPECT_EQ(client.frames.size(), offset == data.size() ? 1 : 0) << offset;
      client.disconnects.clear();
    }
  }
}

TEST_F(TlsTransportTest, RefusesToSendAnOversizedFrame) {
  add_server();
  EXPECT_THAT(get_send_error(add_client(), kMaxFrameBodySize + 1).message, HasSubstr("exceeds"));
}

TEST_F(TlsTransportTest, ServesEstablishedConnectionsDuringManyHandshakes) {
  constexpr size_t kClientCount = 300;
  options_.handshake_timeout = 60s;
  const RecordingPeer& server = add_server();
  RecordingPeer& established = add_client();
  exchange_frames(established);
  for (size_t index = 1; index < kClientCount; ++index) {
    add_client().transport.connect(address_, Channel::Data);
  }
  while (server.transport.get_statistics().handshake_count < kClientCount) {
    exchange_frames(established);
  }
  EXPECT_GT(established.frames.size(), 4);
  EXPECT_TRUE(server.disconnects.empty());
}

}  // namespace
}  // namespace reckon
