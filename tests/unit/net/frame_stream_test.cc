#include "net/frame_stream.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "unit/net/transport_fixture.h"

namespace reckon::net {
namespace {

// Two streams over a socket pair. Transfers run on the test's thread, at chosen points.
class FrameStreamTest : public testing::Test {
 protected:
  explicit FrameStreamTest(int socket_type = SOCK_STREAM) {
    std::array<int, 2> sockets{};
    EXPECT_EQ(::socketpair(AF_UNIX, socket_type | SOCK_NONBLOCK, 0, sockets.data()), 0);
    client_.attach_socket(FileDescriptor(sockets[0]));
    server_.attach_socket(FileDescriptor(sockets[1]));
    for (FrameStream* stream : {&client_, &server_, &client_, &server_}) {
      EXPECT_TRUE(receive_frames(*stream) && stream->flush());
    }
  }

  Result<void> receive_frames(FrameStream& stream) {
    return stream.receive([&](Frame&& frame) {
      frames_.push_back(std::move(frame));
      return true;
    });
  }

  static Result<void> run_transfer(FrameStream& stream) {
    stream.begin_transfer()();
    return stream.end_transfer();
  }

  const AccessKey key_ = make_key("alice", 'a');
  const KeyLookup key_lookup_ = [this](std::string_view) {
    return std::make_shared<const AccessKey>(key_);
  };
  StreamCounters counters_;
  FrameStream client_{counters_, key_, Channel::Bulk};
  FrameStream server_{counters_, key_lookup_, kMiB};
  std::vector<Frame> frames_;
};

TEST_F(FrameStreamTest, FramesQueuedDuringATransferFollowItsFrames) {
  const std::vector<Frame> expected{make_request(1, 5 * kMiB), make_request(2, kMiB),
                                    make_request(3)};
  client_.enqueue(expected[0]);
  Callback<> transfer = client_.begin_transfer();
  client_.enqueue(expected[1]);
  transfer();
  client_.enqueue(expected[2]);
  EXPECT_EQ(client_.get_queued_size(), counters_.queued_bytes);
  ASSERT_TRUE(client_.end_transfer());

  for (int step = 0; step < 1000 && frames_.size() < expected.size(); ++step) {
    ASSERT_TRUE(receive_frames(server_) && run_transfer(server_) && client_.flush() &&
                run_transfer(client_));
  }
  EXPECT_TRUE(std::ranges::equal(frames_, expected, {}, &Frame::body, &Frame::body));
  EXPECT_EQ(counters_.queued_bytes, 0);
  EXPECT_EQ(counters_.received_bytes, counters_.sent_bytes);
}

TEST_F(FrameStreamTest, ManySmallFramesNeedNoTransfer) {
  for (int index = 0; index < 256; ++index) client_.enqueue(make_request(index, 4 * kKiB));
  EXPECT_FALSE(client_.should_transfer(/*are_other_streams_waiting=*/true));
}

TEST_F(FrameStreamTest, LargeFrameNeedsATransferOnlyIfOtherWorkWaits) {
  client_.enqueue(make_request(1, kMiB));
  EXPECT_FALSE(client_.should_transfer(/*are_other_streams_waiting=*/false));
  EXPECT_TRUE(client_.should_transfer(/*are_other_streams_waiting=*/true));
  server_.enqueue(make_request(2, kMiB));
  EXPECT_TRUE(client_.should_transfer(/*are_other_streams_waiting=*/false));
}

TEST_F(FrameStreamTest, DeliversOneBulkReadForEachReplyOnceSeveralAreInProgress) {
  for (int call_id = 1; call_id <= 100; ++call_id) client_.enqueue(make_request(call_id));
  ASSERT_TRUE(client_.flush() && receive_frames(server_) && receive_frames(server_));
  EXPECT_EQ(frames_.size(), 8);
  server_.enqueue({FrameKind::Reply, frames_[3].type, frames_[3].call_id});
  ASSERT_TRUE(receive_frames(server_));
  EXPECT_EQ(frames_.size(), 9);
}

TEST_F(FrameStreamTest, AwaitsNoEventWhileBufferedBulkReadsCannotBeDelivered) {
  for (int call_id = 1; call_id <= 100; ++call_id) client_.enqueue(make_request(call_id));
  ASSERT_TRUE(client_.flush() && receive_frames(server_));
  EXPECT_EQ(server_.get_awaited_events(), 0);
  server_.enqueue({FrameKind::Reply, frames_[0].type, frames_[0].call_id});
  ASSERT_TRUE(server_.flush());
  EXPECT_EQ(server_.get_awaited_events(), EPOLLIN | EPOLLOUT);
}

TEST_F(FrameStreamTest, CloseCancelsATransferThatHasNotRun) {
  client_.enqueue(make_request(1, kMiB));
  Callback<> transfer = client_.begin_transfer();
  client_.close();
  transfer();
  EXPECT_EQ(counters_.queued_bytes, 0);
  EXPECT_EQ(receive_frames(server_).error().message, "closed by the peer");
}

TEST_F(FrameStreamTest, TransferReportsThatThePeerClosedInsideAFrame) {
  client_.enqueue(make_request(1, kMiB));
  ASSERT_TRUE(client_.flush() && receive_frames(server_));
  client_.close();
  EXPECT_TRUE(has_error_code(run_transfer(server_), ErrorCode::IoError));
  EXPECT_TRUE(frames_.empty());
}

// Each recv() returns the data of one send().
class FrameStreamPacketTest : public FrameStreamTest {
 protected:
  FrameStreamPacketTest() : FrameStreamTest(SOCK_SEQPACKET) {}
};

TEST_F(FrameStreamPacketTest, EachSendFitsInOneOffloadedPacket) {
  // 45 Ethernet segments with timestamps.
  constexpr size_t kMaxPacketSize = size_t{45} * 1448;
  const Frame expected = make_request(1, kMiB);
  client_.enqueue(expected);
  for (size_t packet_count = 0; packet_count <= kMiB / kMaxPacketSize; ++packet_count) {
    const uint64_t previous_bytes = counters_.received_bytes;
    ASSERT_TRUE(client_.flush() && receive_frames(server_));
    EXPECT_LE(counters_.received_bytes - previous_bytes, kMaxPacketSize);
  }
  ASSERT_EQ(frames_.size(), 1);
  EXPECT_EQ(frames_[0].body, expected.body);
}

}  // namespace
}  // namespace reckon::net
