#pragma once

#include "client/chunk_window.h"
#include "client/upload.h"

namespace reckon {

// Reads a range of one version of an object, with a window of chunks in flight. One call at a time;
// after an error every call fails.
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

  // Returns the next bytes of the range, or none at its end.
  Task<Result<Bytes>> read();
  // The same, from `position` in the range on. The version stays the one that was opened.
  Task<Result<Bytes>> read_at(uint64_t position);

 private:
  struct ChunkRead {
    ReadRequest request;
    Future<Result<ReadResult>> result;
  };

  StreamReader(RequestRouter& router, ObjectPath path, Duration timeout)
      : router_(&router), path_(std::move(path)), timeout_(timeout) {}

  // Fills the window, except for `reserved_count` chunks.
  void request_chunks(size_t reserved_count);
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
  // The part of the range that has not been requested. The offset may be past the extent's end.
  size_t extent_index_ = 0;
  uint64_t extent_offset_ = 0;
  uint64_t unrequested_size_ = 0;
  ChunkWindow window_{router_->get_context(), timeout_};
  std::vector<ChunkRead> chunks_in_flight_;
  Result<void> status_;
};

// Reads the range into one buffer, starting from `head` as in StreamReader::create(). Starts again
// if the object changes meanwhile.
Task<Result<Object>> get_large_object(RequestRouter& router, ObjectPath path, GetOptions options,
                                      ReadResult head);

}  // namespace reckon
