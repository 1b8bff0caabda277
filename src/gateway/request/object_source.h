#pragma once

#include "client/stream_reader.h"
#include "gateway/request/s3_request.h"

namespace reckon::gateway {

// A range of one version of an object. Of a large object, it holds only what its consumer is about
// to take, and never fails for lack of memory. See journal/slow-downloads.md.
class ObjectSource final : public ByteSource {
 public:
  // The source is the range of `reader` from `position` on. `reservation` covers an inline range.
  ObjectSource(const S3Request& request, StreamReader reader, uint64_t position,
               Reservation reservation);
  ObjectSource(const S3Request& request, const ObjectPath& path, SharedObjectPointer object);

  Task<HttpResult<Bytes>> read_piece() override;
  bool should_release_buffers() const override;
  void release_buffers(size_t unread_size) override;

 private:
  // Returns whether the content can be read again, even after an overwrite.
  bool has_chunks() const { return reader_ && !reader_->is_inline(); }
  void resize_window();

  Services& services_;
  // In the range of `reader_`, or in `object_`.
  uint64_t position_ = 0;
  const uint64_t end_position_;

  // While `object_` is set, `reader_` only keeps the chunks of its version from being collected.
  SharedObjectPointer object_;
  std::optional<SharedUse> object_use_;
  size_t piece_index_ = 0;
  std::optional<StreamReader> reader_;

  Reservation reservation_;
  // The most that the piece of the consumer and those that are read ahead may take together.
  uint64_t window_size_ = kMaxUncountedMemorySize;
  // Of the piece that the consumer has; 0 if it has none.
  uint64_t piece_size_ = 0;
  MonotonicTime piece_time_;
  bool has_stalled_ = false;
};

}  // namespace reckon::gateway
