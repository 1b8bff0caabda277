#pragma once

// Sans-I/O conversion between frames and a byte stream. A frame is a FrameHeader and a body.

#include <boost/endian/arithmetic.hpp>
#include <optional>
#include <span>
#include <vector>

#include "runtime/transport.h"

namespace reckon::net {

inline constexpr uint8_t kWireVersion = 1;

struct FrameHeader {
  uint8_t version;
  FrameKind kind;
  boost::endian::little_uint16_t type;
  boost::endian::little_uint32_t body_size;
  boost::endian::little_uint64_t call_id;
};
static_assert(sizeof(FrameHeader) == 16);

// Returns ErrorCode::ProtocolError if `body_size` exceeds kMaxFrameBodySize.
Result<void> check_body_size(size_t body_size);

// A queue of frames that is read as bytes. Owns no memory while it is empty.
class FrameEncoder {
 public:
  void push(Frame frame);

  // Moves as many queued bytes as fit into `output`, and returns their count.
  size_t read(std::span<char> output);

  size_t get_queued_size() const { return queued_size_; }

 private:
  std::vector<Frame> frames_;
  // The first frame that has not been read completely, and the count of bytes read from it.
  size_t front_index_ = 0;
  size_t front_offset_ = 0;
  size_t queued_size_ = 0;
};

// Parses untrusted input. Owns no memory between frames. Each body has its own allocation, so a
// retained body does not keep a receive buffer alive.
class FrameDecoder {
 public:
  // Consumes `input` to the end of the next frame and returns that frame, or consumes all of it and
  // returns nullopt. After an error the decoder must not be used.
  Result<std::optional<Frame>> decode_next(std::string_view& input);

 private:
  FrameHeader header_{};
  size_t header_offset_ = 0;
  std::shared_ptr<char[]> body_;
  size_t body_offset_ = 0;
};

}  // namespace reckon::net
