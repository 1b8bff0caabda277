#pragma once

#include "common/codec.h"
#include "runtime/transport.h"

namespace reckon {
namespace frame_builder_internal {

// Copying a smaller field costs less than keeping a reference to it.
inline constexpr size_t kMinSharedSize = 32 * kKiB;

// Counts the bytes that are copied.
struct SizeCounter : codec_internal::SizeCounter {
  static bool share_bytes(const Bytes& bytes) { return bytes.size() >= kMinSharedSize; }
};

struct BufferWriter : codec_internal::BufferWriter {
  bool share_bytes(const Bytes& bytes) {
    if (bytes.size() < kMinSharedSize) return false;
    shared_fields.emplace_back(position, bytes);
    return true;
  }

  // Each with the position in the buffer at which it was omitted.
  std::vector<std::pair<const char*, Bytes>> shared_fields;
};

}  // namespace frame_builder_internal

// Returns a frame whose body has the same bytes as encode(message), but shares the memory of the
// large Bytes fields of `message`.
template <typename Message>
Frame build_frame(FrameKind kind, MessageType type, uint64_t call_id, const Message& message) {
  frame_builder_internal::SizeCounter counter;
  codec_internal::write_value(counter, message);
  frame_builder_internal::BufferWriter writer{};
  Frame frame{kind, type, call_id, Bytes::create(counter.size, [&](char* data) {
                writer.position = data;
                codec_internal::write_value(writer, message);
              })};
  for (auto& [position, field] : writer.shared_fields) {
    Bytes& last_part = frame.continuation.empty() ? frame.body : frame.continuation.back();
    const size_t offset = position - last_part.data();
    Bytes remainder = std::exchange(last_part, last_part.slice(0, offset)).slice(offset);
    frame.continuation.push_back(std::move(field));
    frame.continuation.push_back(std::move(remainder));
  }
  return frame;
}

}  // namespace reckon
