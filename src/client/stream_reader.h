#pragma once

#include "client/chunk_window.h"
#include "client/upload.h"

namespace reckon {

// Reads a range of one version of an object, with a window of chunks in flight. One call at a time;
// after an error every call fails. A lease keeps the version readable after an overwrite, for as
// long as the reader exists and makes progress; see protocol/reader_lease.h.
class StreamReader {
 public:
  // Reads the object's key, and no chunk.
  static Task<Result<StreamReader>> open(RequestRouter& router, ObjectPath path,
                                         GetOptions options);
  // The same, given `head`, the result of make_read_request(path.key, options).
  static Result<StreamReader> create(RequestRouter& router, ObjectPath path, GetOptions options,
                                     Result<ReadResult> head);

  const ObjectStat& get_stat() const { return stat_; }
  uint64_t get_range_size() const { return range_size_; }

  // Returns whether open() has read the whole range.
  bool is_inline() const { return manifest_.extents.empty(); }

  // Limits the total size of the piece that read() has last returned and the later ones that are
  // requested, and the size of each piece of a large object.
  void limit_read_ahead(uint64_t total_size, uint64_t piece_size) {
    max_buffered_size_ = total_size;
    max_piece_size_ = piece_size;
  }
  // Of the pieces that are requested and have not been returned.
  uint64_t get_read_ahead_size() const;

  // For a caller that takes the content from elsewhere, and may come back to this reader.
  void record_progress();

  // Continues from `position` in the range, and discards the pieces that were read ahead. The
  // version stays the one that was opened.
  void seek(uint64_t position);
  // Returns the next bytes of the range, or none at its end.
  Task<Result<Bytes>> read();
  // The same after seek().
  Task<Result<Bytes>> read_at(uint64_t position);

 private:
  struct ChunkRead {
    ReadRequest request;
    Future<Result<ReadResult>> result;
  };

  StreamReader(RequestRouter& router, ObjectPath path, Duration timeout)
      : router_(&router), path_(std::move(path)), timeout_(timeout) {}

  // Fills the window, of which the caller holds a piece of `held_size` bytes, or none.
  void request_chunks(uint64_t held_size);
  Task<Error> diagnose_missing_chunk();

  RequestRouter* router_;
  ObjectPath path_;
  Duration timeout_;
  ObjectStat stat_;
  uint64_t range_size_ = 0;
  // The range of an inline object, and its unread part.
  Bytes inline_range_;
  Bytes inline_data_;

  Manifest manifest_;
  uint64_t range_offset_ = 0;
  // The part of the range that has not been requested.
  ChunkCursor cursor_;
  uint64_t max_buffered_size_ = UINT64_MAX;
  uint64_t max_piece_size_ = kMaxInlineSize;
  ChunkWindow window_{router_->get_context(), timeout_};
  std::vector<ChunkRead> chunks_in_flight_;
  Result<void> status_;
  // Null for an inline object. The task that renews the lease ends with it.
  std::shared_ptr<MonotonicTime> progress_time_;
};

// Reads the range into one buffer, starting from `head` as in StreamReader::create(). Starts again
// if the object changes meanwhile.
Task<Result<Object>> get_large_object(RequestRouter& router, ObjectPath path, GetOptions options,
                                      ReadResult head);

}  // namespace reckon
