#pragma once

// Sans-I/O conversion between frames and a byte stream. A frame is a FrameHeader and a body.

#include <absl/functional/function_ref.h>

#include <boost/endian/arithmetic.hpp>
#include <optional>
#include <span>
#include <vector>

#include "runtime/buffer_pool.h"
#include "runtime/transport.h"

namespace reckon::net {

inline constexpr uint8_t kWireVersion = 2;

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
  // Nothing may have been read from `other`.
  void push_all(FrameEncoder other);

  // Removes the first `max_size` queued bytes, and passes them to `consume` in pieces. Returns
  // false instead of passing a piece that fails its DeferredCheck; the encoder must then not be
  // read.
  [[nodiscard]] bool read(size_t max_size, absl::FunctionRef<void(std::string_view)> consume);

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
  // Bodies of kMinBulkSize or more come from `buffer_pool`, if that is not null.
  explicit FrameDecoder(BufferPool* buffer_pool = nullptr) : buffer_pool_(buffer_pool) {}

  // Consumes `input` to the end of the next frame and returns that frame, or consumes all of it and
  // returns nullopt. After an error the decoder must not be used.
  Result<std::optional<Frame>> decode_next(std::string_view& input);

  // Returns the part of the current body that has not arrived. The caller may write the next `size`
  // bytes of input there and call advance_body(), which saves a copy.
  std::span<char> get_missing_body() const;
  // These describe the last frame whose header was complete.
  size_t get_body_size() const { return header_.body_size; }
  MessageType get_message_type() const { return MessageType{header_.type}; }
  void advance_body(size_t size) { body_offset_ += size; }
  // Whether advance_body() has completed a frame, which decode_next() returns without any input.
  bool has_complete_frame() const { return body_ && get_missing_body().empty(); }
  // Requires has_complete_frame().
  Bytes get_complete_body() const { return {body_, {body_.get(), header_.body_size}}; }

 private:
  BufferPool* buffer_pool_;
  FrameHeader header_{};
  // The next header, while only a part of it has arrived.
  FrameHeader partial_header_{};
  size_t header_offset_ = 0;
  std::shared_ptr<char[]> body_;
  size_t body_offset_ = 0;
};

}  // namespace reckon::net
