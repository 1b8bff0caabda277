#include "net/frame_codec.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "common/codec.h"

namespace reckon::net {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kEncodedFrame = "\2\2\3\4\2\0\0\0\5\0\0\0\0\0\0\0ok"sv;

std::string read_encoded_bytes(FrameEncoder& encoder, size_t max_size) {
  const size_t expected_size = std::min(max_size, encoder.get_queued_size());
  std::string output;
  EXPECT_TRUE(encoder.read(max_size, [&](std::string_view piece) { output += piece; }));
  EXPECT_EQ(output.size(), expected_size);
  return output;
}

TEST(FrameCodec, KeepsTheVersionTwoLayout) {
  FrameEncoder encoder;
  encoder.push({FrameKind::ErrorReply, MessageType{0x403}, 5, Bytes::copy_from("ok")});
  EXPECT_EQ(read_encoded_bytes(encoder, 100), kEncodedFrame);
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
    const std::string buffer = read_encoded_bytes(encoder, random() % 72);
    std::string_view fragment = buffer;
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
