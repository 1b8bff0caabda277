#include "net/frame_codec.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "common/codec.h"

namespace reckon::net {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kEncodedFrame = "\2\2\3\4\2\0\0\0\5\0\0\0\0\0\0\0ok"sv;

TEST(FrameCodec, KeepsTheVersionTwoLayout) {
  FrameEncoder encoder;
  encoder.push({FrameKind::ErrorReply, MessageType{0x403}, 5, Bytes::copy_from("ok")});
  std::string output(100, '\0');
  EXPECT_EQ(encoder.read(output), kEncodedFrame);
}

TEST(FrameCodec, RestoresFramesFromArbitraryFragments) {
  std::mt19937_64 random(1);
  FrameEncoder encoder;
  FrameDecoder decoder;
  std::deque<Frame> expected_frames;
  for (int step = 0; step < 10'000 || encoder.get_queued_size() > 0; ++step) {
    if (step < 10'000) {
      std::string body(random() % 40, '\0');
      std::ranges::generate(body, std::ref(random));
      Frame frame = expected_frames.emplace_back(
          Frame{FrameKind(step % 4), MessageType{7}, random(), Bytes::from_string(body)});
      while (random() % 2 == 0) {
        const size_t offset = random() % 40;
        frame.continuation.insert(frame.continuation.begin(), frame.body.slice(offset));
        frame.body = frame.body.slice(0, offset);
      }
      encoder.push(std::move(frame));
    }
    std::string buffer(random() % 72, '\0');
    std::string_view fragment = encoder.read(buffer);
    while (const std::optional<Frame> frame = decoder.decode_next(fragment).value()) {
      ASSERT_EQ(encode(*frame), encode(expected_frames.front()));
      expected_frames.pop_front();
    }
    ASSERT_TRUE(fragment.empty());
  }
  EXPECT_TRUE(expected_frames.empty());
}

TEST(FrameCodec, RefusesInvalidHeaderBeforeItsBodyArrives) {
  for (const size_t offset : {offsetof(FrameHeader, version), offsetof(FrameHeader, kind),
                              offsetof(FrameHeader, body_size) + 3}) {
    std::string header(kEncodedFrame.substr(0, sizeof(FrameHeader)));
    header[offset] = 4;
    std::string_view input = header;
    EXPECT_TRUE(has_error_code(FrameDecoder().decode_next(input), ErrorCode::ProtocolError));
  }
}

}  // namespace
}  // namespace reckon::net
