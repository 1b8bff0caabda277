#pragma once

#include "client/stream_reader.h"
#include "gateway/request/s3_request.h"

namespace reckon::gateway {

// A range of one version of an object. Of a large object, it holds only what its consumer is about
// to take, and never fails for lack of memory. A small object outlives an overwrite only in the
// gateway, so it moves to the spill file instead. See journal/slow-downloads.md.
class ObjectSource final : public ByteSource {
 public:
  // The source is the range of `reader` from `position` on. `reservation` covers an inline range.
  ObjectSource(const S3Request& request, StreamReader reader, uint64_t position,
               Reservation reservation);
  ObjectSource(const S3Request& request, const ObjectPath& path, SharedObjectPointer object);

  Task<HttpResult<Bytes>> read_piece() override;
  Duration get_stall_duration() const override;
  bool should_release_buffers() const override;
  void release_buffers(size_t unread_size) override;

 private:
  // Returns whether the content can be read again, even after an overwrite.
  bool has_chunks() const { return reader_ && !reader_->is_inline(); }
  void resize_window();
  bool should_spill() const;
  // Moves `inline_data_` to the spill file, or keeps it after a failure.
  Task<bool> spill_inline_data();
  Task<Result<Bytes>> read_spilled_piece();
  void release_object();

  Services& services_;
  const Account account_;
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

  // Of a small object: the last piece, which has the rest of the range. After a stall, its unsent
  // part, until `spilled_content_` replaces that.
  Bytes inline_data_;
  std::optional<Future<bool>> is_spilled_;
  SpillFile::ContentPointer spilled_content_;
  // The position of its first byte.
  uint64_t spill_position_ = 0;
  TaskScope tasks_;
};

}  // namespace reckon::gateway
