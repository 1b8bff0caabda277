#include "net/frame_codec.h"

#include "common/result.h"
#include "runtime/deferred_check.h"

namespace reckon::net {
namespace {

// Returns the part of the body of `frame` that contains `offset`, and the bytes from there on.
std::pair<const Bytes*, std::string_view> find_body_part(const Frame& frame, size_t offset) {
  const Bytes* part = &frame.body;
  for (const Bytes& next_part : frame.continuation) {
    if (offset < part->size()) break;
    offset -= std::exchange(part, &next_part)->size();
  }
  return {part, part->view().substr(offset)};
}

// Moves bytes from `input` to `buffer` at `offset`. Returns whether `buffer` is then full.
bool fill_buffer(std::span<char> buffer, size_t& offset, std::string_view& input) {
  const size_t size = input.copy(buffer.data() + offset, buffer.size() - offset);
  input.remove_prefix(size);
  offset += size;
  return offset == buffer.size();
}

Result<void> check_header(const FrameHeader& header) {
  if (header.version != kWireVersion) {
    return make_error(ErrorCode::ProtocolError, "frame has wire version {}; expected {}",
                      header.version, kWireVersion);
  }
  if (header.kind > FrameKind::Notice) {
    return make_error(ErrorCode::ProtocolError, "frame has unknown kind {}",
                      static_cast<int>(header.kind));
  }
  return check_body_size(header.body_size);
}

}  // namespace

Result<void> check_body_size(size_t body_size) {
  if (body_size <= kMaxFrameBodySize) return {};
  return make_error(ErrorCode::ProtocolError, "frame body of {} bytes exceeds the limit of {}",
                    body_size, kMaxFrameBodySize);
}

void FrameEncoder::push(Frame frame) {
  queued_size_ += sizeof(FrameHeader) + frame.get_body_size();
  frames_.push_back(std::move(frame));
}

void FrameEncoder::push_all(FrameEncoder other) {
  for (Frame& frame : other.frames_) push(std::move(frame));
}

bool FrameEncoder::read(size_t max_size, absl::FunctionRef<void(std::string_view)> consume) {
  while (max_size > 0 && queued_size_ > 0) {
    const Frame& frame = frames_[front_index_];
    const FrameHeader header{kWireVersion, frame.kind, frame.type.value,
                             static_cast<uint32_t>(frame.get_body_size()), frame.call_id};
    std::string_view piece(reinterpret_cast<const char*>(&header), sizeof header);
    if (front_offset_ < sizeof header) {
      piece = piece.substr(front_offset_, max_size);
    } else {
      const auto [part, remainder] = find_body_part(frame, front_offset_ - sizeof header);
      piece = remainder.substr(0, max_size);
      if (part != &frame.body && !run_deferred_check(*part, piece)) return false;
    }
    consume(piece);
    max_size -= piece.size();
    queued_size_ -= piece.size();
    front_offset_ += piece.size();
    if (front_offset_ == sizeof header + header.body_size) {
      frames_[front_index_++] = {};
      front_offset_ = 0;
    }
  }
  if (2 * front_index_ >= frames_.size()) {
    frames_ = std::vector(std::move_iterator(frames_.begin() + front_index_),
                          std::move_iterator(frames_.end()));
    front_index_ = 0;
  }
  return true;
}

std::span<char> FrameDecoder::get_missing_body() const {
  if (!body_) return {};
  return std::span(body_.get(), header_.body_size.value()).subspan(body_offset_);
}

Result<std::optional<Frame>> FrameDecoder::decode_next(std::string_view& input) {
  if (header_offset_ < sizeof header_) {
    const std::span header_bytes(reinterpret_cast<char*>(&partial_header_), sizeof header_);
    if (!fill_buffer(header_bytes, header_offset_, input)) return std::nullopt;
    header_ = partial_header_;
    RECKON_RETURN_IF_ERROR(check_header(header_));
    if (buffer_pool_ != nullptr && header_.body_size >= kMinBulkSize) {
      body_ = buffer_pool_->allocate_buffer(header_.body_size);
    } else if (header_.body_size > 0) {
      body_ = std::make_shared_for_overwrite<char[]>(header_.body_size);
    }
  }
  const std::span<char> body(body_.get(), header_.body_size);
  if (!fill_buffer(body, body_offset_, input)) return std::nullopt;
  header_offset_ = 0;
  body_offset_ = 0;
  return Frame{header_.kind, MessageType{header_.type}, header_.call_id,
               Bytes(std::exchange(body_, nullptr), {body.data(), body.size()})};
}

}  // namespace reckon::net
