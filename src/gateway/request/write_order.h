#pragma once

// Decides which versions of its key an S3 write may replace. See journal/abandoned-requests.md.
//
// A proxy can hide that the client has closed its connection. So even on an open connection, a
// write replaces only those that began before it. Either the age of a version proves that, or the
// primary orders both by their start times; see pg/write/key_reservations.h.
//
// ffmpeg closes the connection after a request without waiting for the response, so for its kind of
// request, a streaming upload, a close cancels nothing by itself. The write may then replace only
// those that began before its arrival.

#include "gateway/request/observed_version.h"

namespace reckon::gateway {

class WriteOrder {
 public:
  // Starts to read the stored key `key`. `request` must outlive this object.
  WriteOrder(const S3Request& request, std::string key);
  WriteOrder(const WriteOrder&) = delete;
  // Releases the key's reservation.
  ~WriteOrder();

  const std::string& get_key() const { return key_; }
  // Whether the request writes one object, is chunked, and has neither a signature header nor
  // Expect.
  bool is_streaming_upload() const { return is_streaming_upload_; }

  // Whether the client has closed the connection, or may have closed that of a streaming upload.
  bool is_closed() const;
  // Returns the start time, unless the first read was slow or went to a node of 0.3.
  std::optional<ReadStamp> find_start_stamp() const;
  // Keeps later writes waiting until the task is cancelled.
  Task<void> renew_reservation() const;

  // Returns the result of the first read. Await it at most once.
  const Future<Result<ObservedVersion>>& get_first_read() const { return first_read_; }

  bool can_replace_version(const ObservedVersion& current, bool is_closed) const;
  // Returns whether an unconditional write can be ordered directly before another that has
  // committed since the first read, so that it needs no effect.
  bool is_overwritten(const ObservedVersion& current) const;

  // Describes a commit that replaces `current`.
  UploadHistory::Writer describe_writer(const ObservedVersion& current) const;
  WriteFence make_fence(const UploadHistory::Writer& writer, bool is_unconditional);
  WriteFence make_probe_fence();
  void record_commit(ObjectVersion version, UploadHistory::Writer writer);

 private:
  // The write may replace the version that the key had at this time, and at this sequence number.
  struct Verification {
    MonotonicTime time;
    Sequence sequence = 0;
  };

  bool is_ordered_by_primary() const { return initial_version_ && initial_version_->stamp; }
  bool is_initial_version(const ObservedVersion& version) const;
  void send_intent(WriteIntent intent) const;
  Task<Result<ObservedVersion>> read_initial_version();
  // Reads the key so often that no tombstone is written and purged between two reads.
  Task<void> poll_version();
  // The read of `version` began no earlier than `time`.
  void verify_version(const ObservedVersion& version, MonotonicTime time);
  // Returns whether a key without a row may have had a tombstone from after `verified`.
  bool may_have_missed_deletion(const ObservedVersion& current, const Verification& verified) const;
  // A pipelined request hides a TLS close_notify that has reached this host.
  bool may_have_unread_close_notify() const;
  // Returns whether the connection's next request may have reached this host.
  bool has_pipelined_input() const;
  // Returns whether the first read has fixed the start time to within its maximum error.
  bool has_start_time() const;
  // For a report on the initial version, returns whether its age puts it before the arrival, to
  // within the error of a start time. It was made at least `delay` after the first read.
  bool precedes_arrival(const ObservedVersion& version, Duration delay) const;
  // A restarted node knows no age, and a delayed reply gives too low a bound.
  Task<void> ask_members_for_age();
  // Returns whether writes that began before the first read may count as overwritten by this one.
  bool can_overwrite_others() const;
  UploadHistory::VersionId make_version_id(ObjectVersion version) const;

  const S3Request& request_;
  const std::string key_;
  const bool is_streaming_upload_;
  // The request arrived between HttpRequest::arrival_time and this time.
  const MonotonicTime max_arrival_time_;
  const WriteIntent intent_;
  bool may_hold_reservation_ = true;
  std::optional<ObservedVersion> initial_version_;
  bool is_initial_version_earlier_ = false;
  Future<Result<ObservedVersion>> first_read_;
  // The second applies to a streaming upload that is closed by the time of its commit.
  Verification open_verification_{request_.http.arrival_time};
  Verification closed_verification_{request_.http.arrival_time};
  TaskScope tasks_;
};

}  // namespace reckon::gateway
