#pragma once

#include <deque>

#include "client/chunk_window.h"
#include "client/upload.h"

namespace reckon {

// Writes one object or one part from pieces of any size. An object that fits in one chunk becomes
// a plain put. One call at a time; after an error every call fails.
class StreamWriter {
 public:
  StreamWriter(RequestRouter& router, ObjectPath path, PutOptions options);
  StreamWriter(RequestRouter& router, MultipartUpload upload, uint32_t part_number,
               Duration timeout);

  // Both must precede the first write().
  void set_commit_function(CommitFunction commit) { commit_ = std::move(commit); }
  // Sets Manifest::is_private of a part.
  void mark_part_private() { part_->is_private = true; }

  // Pins the pool's name in the background, unless the first request comes sooner. A writer that
  // has sent nothing then fails after a re-creation of its pool, as one with an upload marker does.
  // `guard` is released when that work ends.
  void pin_pool(std::shared_ptr<void> guard);

  // Returns when the window of chunks in flight has room.
  Task<Result<void>> write(Bytes data);
  Task<Result<Version>> finish(FinishOptions options);
  // Lets the chunks of an unfinished object or part be freed at once, not when the upload expires.
  Task<void> abort();

 private:
  struct Part {
    std::string upload_id;
    uint32_t number = 0;
    bool is_private = false;
  };

  struct ChunkWrite {
    uint64_t index = 0;
    Result<MutationResult> result;
    // Kept unless the write was applied.
    Bytes data;
    // It was sent before the creation of the marker was confirmed, and may have arrived first.
    bool is_early = false;
  };

  Task<void> resolve_pool(std::shared_ptr<void> guard);
  Task<Result<void>> append_data(Bytes data);
  Task<Result<Version>> commit_data();
  Task<Result<void>> open_upload();
  Task<Result<void>> create_writer_marker();
  Task<Result<void>> wait_for_marker();
  Task<Result<void>> send_buffer();
  Task<Result<void>> wait_for_oldest_chunk();
  Task<void> discard_part();
  size_t get_buffered_size() const { return copied_data_.size() + last_piece_.size(); }
  Bytes take_buffer();

  RequestRouter& router_;
  ObjectPath path_;
  PutOptions options_;
  std::optional<Part> part_;
  CommitFunction commit_;

  std::optional<Upload> upload_;
  // Of a stream, until wait_for_marker().
  std::optional<Future<Result<MutationResult>>> marker_creation_;
  // Of a part. The collector deletes the chunks of an uncommitted part once this is absent.
  std::optional<Upload> writer_marker_;
  // Covers the chunks that have been sent.
  Extent extent_;
  // The next chunk is `copied_data_` and then `last_piece_`, so a chunk of one piece is not copied.
  std::string copied_data_;
  Bytes last_piece_;
  ChunkWindow window_{router_.get_context(), options_.timeout};
  std::deque<Future<ChunkWrite>> chunks_in_flight_;
  Result<void> status_;
  // Runs resolve_pool(). Null from the first request on.
  std::unique_ptr<TaskScope> pinning_ = std::make_unique<TaskScope>();
  // Renews `writer_marker_`.
  std::unique_ptr<TaskScope> renewal_;
};

// Writes all of `data` through a StreamWriter.
Task<Result<Version>> put_large_object(RequestRouter& router, ObjectPath path, Bytes data,
                                       PutOptions options);

}  // namespace reckon
