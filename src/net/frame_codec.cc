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

size_t FrameEncoder::get_front_size() const {
  if (frames_.empty()) return 0;
  return sizeof(FrameHeader) + frames_[front_index_].get_body_size() - front_offset_;
}

std::string_view FrameEncoder::check_body_piece(size_t offset, size_t max_size) {
  const Frame& frame = frames_[front_index_];
  const auto [part, remainder] = find_body_part(frame, offset);
  const std::string_view piece = remainder.substr(0, max_size);
  if (part != &frame.body && !run_deferred_check(*part, piece)) has_read_damaged_data_ = true;
  return piece;
}

size_t FrameEncoder::copy_front_bytes(std::span<char> output) {
  const Frame& frame = frames_[front_index_];
  const FrameHeader header{kWireVersion, frame.kind, frame.type.value,
                           static_cast<uint32_t>(frame.get_body_size()), frame.call_id};
  const size_t header_offset = std::min(front_offset_, sizeof header);
  const size_t header_size = std::string_view(reinterpret_cast<const char*>(&header), sizeof header)
                                 .copy(output.data(), output.size(), header_offset);
  output = output.subspan(header_size);
  return header_size + check_body_piece(front_offset_ - header_offset, output.size())
                           .copy(output.data(), output.size());
}

std::string_view FrameEncoder::read(std::span<char> buffer) {
  const size_t total_size = std::min(buffer.size(), queued_size_);
  queued_size_ -= total_size;
  if (front_offset_ >= sizeof(FrameHeader)) {
    const size_t body_offset = front_offset_ - sizeof(FrameHeader);
    // Some of the frame stays queued, which keeps the result valid.
    if (find_body_part(frames_[front_index_], body_offset).second.size() > total_size) {
      front_offset_ += total_size;
      return check_body_piece(body_offset, total_size);
    }
  }
  for (std::span output = buffer.first(total_size); !output.empty();) {
    Frame& frame = frames_[front_index_];
    const size_t size = copy_front_bytes(output);
    output = output.subspan(size);
    front_offset_ += size;
    if (get_front_size() == 0) {
      frame = {};
      front_offset_ = 0;
      ++front_index_;
    }
  }
  if (2 * front_index_ >= frames_.size()) {
    frames_ = std::vector(std::move_iterator(frames_.begin() + front_index_),
                          std::move_iterator(frames_.end()));
    front_index_ = 0;
  }
  return {buffer.data(), total_size};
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
