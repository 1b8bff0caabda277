#pragma once

#include "client/stream_reader.h"
#include "gateway/request/s3_request.h"

namespace reckon::gateway {

// A range of one version of an object. It reads ahead only by what its consumer is about to take,
// and never fails for lack of memory. See journal/slow-downloads.md.
class ObjectSource final : public ByteSource {
 public:
  // `reader` has not been read from, and its range ends at `end_offset` in the object. The source
  // is the part from `offset` on.
  ObjectSource(const S3Request& request, ObjectPath path, StreamReader reader, uint64_t offset,
               uint64_t end_offset);
  ObjectSource(const S3Request& request, ObjectPath path, SharedObjectPointer object);

  Task<HttpResult<Bytes>> read_piece() override;
  bool should_release_buffers() const override;
  void release_buffers(size_t unread_size) override;

 private:
  ObjectSource(const S3Request& request, ObjectPath path, const ObjectStat& stat);

  // Returns whether all of the remaining range is in memory.
  bool is_resident() const { return object_ || (reader_ && reader_->is_inline()); }
  Task<Result<Bytes>> read_from_cluster();
  // Reads a small object again, after its content was released.
  Task<Result<void>> reopen_reader();
  void resize_window();

  Services& services_;
  RequestRouter& router_;
  const ObjectPath path_;
  const Version version_;
  const uint64_t object_size_;
  uint64_t offset_ = 0;
  uint64_t end_offset_ = 0;

  // While `object_` is set, `reader_` only keeps the chunks of its version from being collected.
  SharedObjectPointer object_;
  std::optional<SharedUse> object_use_;
  size_t piece_index_ = 0;
  std::optional<StreamReader> reader_;
  uint64_t reader_end_offset_ = 0;

  Reservation reservation_;
  // The most that the piece of the consumer and those that are read ahead may take together.
  uint64_t window_size_ = kMaxUncountedMemorySize;
  // Of the piece that the consumer has; 0 if it has none.
  uint64_t piece_size_ = 0;
  MonotonicTime piece_time_;
  bool has_stalled_ = false;
};

}  // namespace reckon::gateway
