// However a byte stream is split, the frames decoded from it encode to a prefix of that stream.

#include "fuzz/fuzz_target.h"
#include "net/frame_codec.h"

namespace reckon {
namespace {

void decode_stream(std::string_view stream, size_t read_size, net::FrameEncoder& frames) {
  net::FrameDecoder decoder;
  for (size_t offset = 0; offset < stream.size(); offset += read_size) {
    for (std::string_view buffer = stream.substr(offset, read_size); !buffer.empty();) {
      auto frame = decoder.decode_next(buffer);
      if (!frame) return;
      if (*frame) frames.push(std::move(**frame));
    }
  }
}

}  // namespace

void check_input(FuzzedDataProvider& input) {
  const auto read_size = input.ConsumeIntegralInRange<size_t>(1, 256);
  const std::string stream = input.ConsumeRemainingBytesAsString();
  net::FrameEncoder frames;
  decode_stream(stream, read_size, frames);

  const size_t size = frames.get_queued_size();
  std::string encoded;
  RECKON_ASSERT(frames.read(size, [&](std::string_view piece) { encoded += piece; }));
  RECKON_ASSERT(encoded.size() == size && stream.starts_with(encoded));
}

}  // namespace reckon
