#include "rpc/frame_builder.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

TEST(FrameBuilder, SharesLargeFieldsAndKeepsTheEncoding) {
  const Bytes small = Bytes::copy_from("small");
  const Bytes large = Bytes::from_string(std::string(kMiB, 'x'));
  for (const std::vector<Bytes>& message : std::vector<std::vector<Bytes>>{
           {}, {small}, {large}, {large, large}, {small, large, small, large, small}}) {
    const Frame frame = build_frame(FrameKind::Reply, MessageType{1}, 1, message);
    std::string body(frame.body.view());
    for (const Bytes& part : frame.continuation) body += part.view();
    EXPECT_TRUE(body == encode(message).view());
    EXPECT_EQ(frame.get_body_size(), body.size());
    EXPECT_EQ(std::ranges::count(frame.continuation, large.data(), &Bytes::data),
              std::ranges::count(message, large));
  }
}

TEST(FrameBuilder, SharesThePiecesOfAChainThatIsDecodedWhole) {
  const Bytes large = Bytes::from_string(std::string(kMiB, 'x'));
  const ByteChain chain{{Bytes::copy_from("a"), large, large, Bytes::copy_from("b")}};
  const Frame frame = build_frame(FrameKind::Reply, MessageType{1}, 1, chain);
  EXPECT_EQ(std::ranges::count(frame.continuation, large.data(), &Bytes::data), 2);
  std::string body(frame.body.view());
  for (const Bytes& part : frame.continuation) body += part.view();
  const ByteChain decoded = decode<ByteChain>(body).value();
  ASSERT_EQ(decoded.pieces.size(), 1);
  EXPECT_TRUE(decoded.pieces.front().view() == "a" + std::string(2 * kMiB, 'x') + "b");
}

}  // namespace
}  // namespace reckon
