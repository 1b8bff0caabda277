#pragma once

// ffmpeg closes the connection after a request without waiting for the response, so for its kind of
// request a close cancels nothing by itself. The write may then replace only a version that is not
// from a later write of its client. See journal/abandoned-requests.md.

#include "gateway/s3/s3_request.h"

namespace reckon::gateway {

// Reads what a fence needs to know about the stored key `key`.
Future<Result<ReadResult>> read_fenced_version(const S3Request& request, std::string key,
                                               Duration timeout);

class StreamingUpload {
 public:
  // Returns null unless `request` writes one object, is chunked, and has neither a signature header
  // nor Expect. Starts a read, so call it before reading the body. `request` must outlive the
  // result.
  static std::shared_ptr<StreamingUpload> start_upload(const S3Request& request);

  StreamingUpload(const S3Request& request, std::string key);

  // The stored key.
  const std::string& get_key() const { return key_; }

  // Returns whether the write may replace `current`, the result of a read_fenced_version() that has
  // just completed, although the connection is closed.
  Task<bool> can_replace_version(ReadResult current) const;
  void record_commit(Sequence sequence) const;

 private:
  // Returns the sequence number that the key had when the request arrived, or 0 if that is unknown.
  Task<Sequence> read_initial_sequence();
  // Reads the key so often that no tombstone is written and purged between two reads.
  Task<void> poll_version();
  // `version` may be replaced, and its read began no earlier than `time`.
  void record_verified_version(const ReadResult& version, MonotonicTime time);
  // Returns whether a key without a row may have had a tombstone that the write must not replace.
  bool may_have_missed_deletion(const ReadResult& current) const;
  // `version` is the result of a read that has just completed.
  bool is_older_than(const ReadResult& version, MonotonicTime time) const;
  UploadHistory::VersionId make_version_id(Sequence sequence) const;

  const S3Request& request_;
  const std::string key_;
  Future<Sequence> initial_sequence_;
  // The write may replace the version that the key had at this time, and at this sequence number.
  MonotonicTime verified_time_ = request_.http.arrival_time;
  Sequence verified_sequence_ = 0;
  TaskScope tasks_;
};

}  // namespace reckon::gateway
