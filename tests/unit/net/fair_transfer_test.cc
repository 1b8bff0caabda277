#include <gtest/gtest.h>

#include "unit/net/transport_fixture.h"

namespace reckon {
namespace {

class FairTransferTest : public TransportFixture, public testing::WithParamInterface<Channel> {};

INSTANTIATE_TEST_SUITE_P(Channels, FairTransferTest, testing::Values(Channel::Data, Channel::Bulk));

TEST_P(FairTransferTest, KeysShareLargeRepliesEquallyWhateverTheirConnectionCounts) {
  constexpr size_t kHeavyConnectionCount = 40;
  // Makes the order independent of the kernel's scheduler.
  loop_.get_io_threads().set_max_thread_count(0);
  RecordingPeer& server = add_server();
  std::vector<RecordingPeer*> clients;
  while (clients.size() < kHeavyConnectionCount) clients.push_back(&add_client());
  RecordingPeer& light_client = *clients.emplace_back(&add_client(make_key("bob", 'b')));
  for (RecordingPeer* const client : clients) exchange_frames(*client, GetParam());

  server.reply_body = Bytes::from_string(std::string(kMiB, 'x'));
  for (RecordingPeer* const client : clients) {
    client->transport.send(client->transport.connect(address_, GetParam()), make_request(2));
  }
  run_until([&] { return light_client.frames.size() == 2; });
  // Equal shares for the connections would give 40 MiB.
  EXPECT_LT(server.transport.get_statistics().sent_bytes, 12 * kMiB);
  for (RecordingPeer* const client : clients) run_until([&] { return client->frames.size() == 2; });
}

}  // namespace
}  // namespace reckon
