#include "net/frame_stream.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "common/result.h"
#include "unit/net/transport_fixture.h"

namespace reckon::net {
namespace {

// Two streams over a socket pair. The test's thread is their loop.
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

  // Does what a transport does after an event.
  Result<void> serve_stream(FrameStream& stream) {
    RECKON_RETURN_IF_ERROR(stream.check_io_threads());
    if (stream.can_receive(EPOLLIN)) RECKON_RETURN_IF_ERROR(receive_frames(stream));
    offload_large_frames(stream);
    return stream.flush();
  }

  void offload_large_frames(FrameStream& stream) {
    ASSERT_TRUE(stream.has_io_threads() ||
                stream.attach_io_threads(threads_, {}, [this] { ++progress_count_; }));
    stream.offload_large_frames(inspectors_);
  }

  static void wait_until(absl::FunctionRef<bool()> predicate) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!predicate()) {
      RECKON_ASSERT(std::chrono::steady_clock::now() < deadline, "wait_until() timed out");
      std::this_thread::yield();
    }
  }

  IoThreadPool threads_{[] { ADD_FAILURE() << "out of memory"; }};
  FrameInspectors inspectors_;
  std::atomic<int> progress_count_ = 0;
  const AccessKey key_ = make_key("alice", 'a');
  const KeyLookup key_lookup_ = [this](std::string_view) {
    return std::make_shared<const AccessKey>(key_);
  };
  StreamCounters counters_;
  FrameStream client_{counters_, key_, Channel::Bulk};
  FrameStream server_{counters_, key_lookup_, kMiB};
  std::vector<Frame> frames_;
};

TEST_F(FrameStreamTest, FramesQueuedWhileSendingIsOffloadedKeepTheirOrder) {
  std::vector<Frame> expected;
  std::minstd_rand random(1);
  wait_until([&] {
    if (expected.size() < 300 && client_.get_queued_size() < 2 * kMiB) {
      const size_t size = random() % 2 == 0 ? random() % 100 : random() % (600 * kKiB);
      expected.push_back(make_request(expected.size(), size));
      expected.back().kind = FrameKind::Notice;
      client_.enqueue(expected.back());
    }
    return !serve_stream(client_) || !serve_stream(server_) || frames_.size() == 300;
  });
  EXPECT_TRUE(std::ranges::equal(frames_, expected, {}, &Frame::body, &Frame::body));
  wait_until([&] { return counters_.queued_bytes == 0; });
  EXPECT_EQ(counters_.received_bytes, counters_.sent_bytes);
}

TEST_F(FrameStreamTest, OnlyALargeFrameNeedsTheIoThreads) {
  for (int index = 0; index < 256; ++index) client_.enqueue(make_request(index, 4 * kKiB));
  EXPECT_FALSE(client_.has_large_frame());
  client_.enqueue(make_request(256, kMinBulkSize));
  EXPECT_TRUE(client_.has_large_frame());
}

TEST_F(FrameStreamTest, IoThreadsCompleteAndInspectAFrameWithoutTheLoop) {
  const Frame expected = make_request(1, 5 * kMiB);
  Bytes inspected_body;
  inspectors_[expected.type] = [&, loop_id = std::this_thread::get_id()](const auto& peer_key,
                                                                         const Bytes& body) {
    EXPECT_NE(std::this_thread::get_id(), loop_id);
    EXPECT_EQ(peer_key->name, "alice");
    inspected_body = body;
  };
  client_.enqueue(expected);
  offload_large_frames(client_);
  // The I/O threads can complete the frame before this thread has seen it as partial.
  wait_until([&] {
    return !serve_stream(server_) || server_.has_partial_frame() || progress_count_ == 1;
  });
  wait_until([&] { return progress_count_ == 1; });
  EXPECT_TRUE(inspected_body == expected.body);
  ASSERT_TRUE(serve_stream(server_));
  ASSERT_EQ(frames_.size(), 1);
  EXPECT_EQ(frames_[0].body.data(), inspected_body.data());
}

TEST_F(FrameStreamTest, IoThreadReportsTheEndOfBackpressure) {
  server_.enqueue(make_request(1, 4 * kMiB));
  offload_large_frames(server_);
  EXPECT_FALSE(server_.can_receive(EPOLLIN));
  wait_until([&] { return !receive_frames(client_) || progress_count_ == 1; });
  EXPECT_TRUE(server_.can_receive(EPOLLIN));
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

TEST_F(FrameStreamTest, CloseDiscardsTheFramesOfTheIoThreads) {
  client_.enqueue(make_request(1, 8 * kMiB));
  offload_large_frames(client_);
  client_.close();
  EXPECT_EQ(counters_.queued_bytes, 0);
  Result<void> result;
  wait_until([&] { return !(result = receive_frames(server_)); });
  EXPECT_EQ(result.error().message, "closed by the peer");
}

TEST_F(FrameStreamTest, IoThreadReportsThatThePeerClosedInsideAFrame) {
  client_.enqueue(make_request(1, kMiB));
  ASSERT_TRUE(client_.flush() && serve_stream(server_));
  client_.close();
  wait_until([&] { return progress_count_ == 1; });
  EXPECT_TRUE(has_error_code(server_.check_io_threads(), ErrorCode::IoError));
  EXPECT_TRUE(frames_.empty());
}

TEST_F(FrameStreamTest, InvalidRecordInsideAnOffloadedFrameIsAnsweredWithAnAlert) {
  client_.enqueue(make_request(1, kMiB));
  ASSERT_TRUE(client_.flush() && serve_stream(server_));
  ASSERT_EQ(::send(client_.get_socket().get(), "invalid", 7, 0), 7);
  wait_until([&] { return progress_count_ == 1; });
  EXPECT_TRUE(has_error_code(server_.check_io_threads(), ErrorCode::ProtocolError));
  EXPECT_THAT(receive_frames(client_).error().message, testing::HasSubstr("TLS alert"));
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
