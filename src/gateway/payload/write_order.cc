#include "gateway/payload/write_order.h"

#include <absl/hash/hash.h>

#include "map/feature_level.h"
#include "protocol/tombstone_age.h"

namespace reckon::gateway {
namespace {

constexpr Duration kVersionPollInterval = kMinTombstoneAge / 3;
// On an open connection, a write that began within this time of the arrival counts as concurrent.
// Without it, a version from just before the arrival could not be told from a later one.
constexpr Duration kArrivalTolerance = 500ms;
// Applies instead if the pg has peered since that write, because its age is then unknown.
constexpr Duration kArrivalToleranceAfterPeering = 10s;

Duration subtract_drift_margin(Duration duration) {
  return duration - (add_drift_margin(duration) - duration);
}

bool is_streaming_request(const S3Request& request) {
  const FieldList& headers = request.http.headers;
  return !request.http.body_size && !headers.contains("expect") &&
         !(request.identity.verifier && headers.contains("authorization"));
}

}  // namespace

WriteOrder::WriteOrder(const S3Request& request, std::string key)
    : request_(request),
      key_(std::move(key)),
      is_streaming_upload_(is_streaming_request(request) &&
                           key_ == make_object_key(request.path.key)),
      max_arrival_time_(
          std::min(request.services.loop.get_time(), request.http.get_last_input_time())) {
  first_read_ = start_task(tasks_, read_initial_version());
  tasks_.spawn(poll_version());
}

Task<Result<ObservedVersion>> WriteOrder::read_initial_version() {
  Result<ObservedVersion> version =
      co_await observe_version(request_, key_, request_.services.get_timeout());
  RECKON_CO_RETURN_IF_ERROR(version);
  initial_version_ = *version;
  verify_version(*version, request_.http.arrival_time);
  co_return version;
}

Task<void> WriteOrder::poll_version() {
  Services& services = request_.services;
  while (true) {
    co_await sleep_for(services.loop, kVersionPollInterval);
    const MonotonicTime time = services.loop.get_time();
    const Result<ObservedVersion> version =
        co_await observe_version(request_, key_, services.get_timeout());
    if (version) verify_version(*version, time);
  }
}

void WriteOrder::verify_version(const ObservedVersion& version, MonotonicTime time) {
  // A streaming upload may be closed by the time of its commit.
  if (!can_replace_version(version, /*is_closed=*/is_streaming_upload_)) return;
  verified_time_ = std::max(verified_time_, time);
  verified_sequence_ = std::max(verified_sequence_, version.get_max_sequence());
}

bool WriteOrder::has_fence_for_absent_key() const {
  return request_.services.client.get_map()->get_feature_level() >= kRelease03FeatureLevel &&
         get_key_space(key_) == KeySpace::Object;
}

bool WriteOrder::may_have_missed_deletion(const ObservedVersion& current,
                                          MonotonicTime time) const {
  if (current.purge_floor <= verified_sequence_) return false;
  // Below feature level 3, a tombstone can be purged at once.
  if (!has_fence_for_absent_key()) {
    return request_.http.is_connection_closed() &&
           !current.is_older_than(request_.http.get_last_input_time());
  }
  return !current.is_older_than(std::max(time, verified_time_));
}

bool WriteOrder::can_replace_version(const ObservedVersion& current, bool is_closed) const {
  const HttpRequest& http = request_.http;
  const bool has_peered = current.conflict && current.conflict->precedes_activation;
  const Duration tolerance = has_peered ? kArrivalToleranceAfterPeering : kArrivalTolerance;
  const MonotonicTime max_start_time = http.arrival_time + (is_closed ? 0s : tolerance);
  const Sequence sequence = current.info.sequence;
  if (sequence == 0) return !may_have_missed_deletion(current, max_start_time);

  if (const auto writer = request_.services.shared.uploads.find_writer(make_version_id(sequence))) {
    // ffmpeg can send a playlist before its previous one has committed.
    if (writer->connection_id == http.connection_id &&
        !(is_closed && writer->may_follow_later_write)) {
      return true;
    }
    const Duration interval = max_start_time - writer->arrival_time;
    if (interval > kInputTimeError) return true;
    // The ids are in the order in which the connections were accepted.
    const bool wins_tie =
        interval >= -kInputTimeError && writer->connection_id < http.connection_id;
    if (wins_tie && writer->was_closed) return true;
  }
  // A node that has restarted since the first read no longer knows the age.
  const bool is_initial = initial_version_ && initial_version_->info.sequence == sequence;
  if (is_initial && initial_version_->is_older_than(max_start_time)) return true;
  return current.is_older_than(max_start_time);
}

// An S3 write that was already in flight must not count, because its client may have abandoned it
// and then sent this one.
bool WriteOrder::is_overwritten(const ObservedVersion& current) const {
  if (!initial_version_ || !initial_version_->stamp || !current.conflict) return false;
  const FenceConflict& conflict = *current.conflict;
  return conflict.overwrite_sequence > initial_version_->get_max_sequence() ||
         (conflict.overwrite_stamp && conflict.overwrite_stamp->is_after(*initial_version_->stamp));
}

bool WriteOrder::can_overwrite_others() const {
  return !is_streaming_upload_ && initial_version_ &&
         initial_version_->reply_time < request_.http.arrival_time + kArrivalTolerance;
}

UploadHistory::Writer WriteOrder::describe_writer(const ObservedVersion& current) const {
  UploadHistory::Writer writer{request_.http.connection_id, max_arrival_time_};
  // What must not replace a write from `start_time` must not replace this one, which follows it.
  const auto follow_write = [&](MonotonicTime start_time) {
    writer.arrival_time = std::max(writer.arrival_time, start_time);
    writer.may_follow_later_write = true;
  };
  if (can_overwrite_others()) follow_write(initial_version_->reply_time);
  if (!can_replace_version(current, /*is_closed=*/true)) {
    const auto previous =
        request_.services.shared.uploads.find_writer(make_version_id(current.info.sequence));
    follow_write(previous ? previous->arrival_time
                          : current.reply_time - subtract_drift_margin(current.min_age));
  }
  return writer;
}

WriteFence WriteOrder::make_fence(const UploadHistory::Writer& writer, bool is_unconditional,
                                  bool will_retry) const {
  const MonotonicTime time = request_.services.loop.get_time();
  const MonotonicTime max_start_time = request_.http.arrival_time + kArrivalTolerance;
  const Duration age = std::min(time - writer.arrival_time, WriteFence::kMaxRequestAge);
  WriteFence fence{.request_age = age,
                   .is_unconditional = is_unconditional,
                   .reserves_key = will_retry && time < max_start_time};
  if (can_overwrite_others()) fence.read_stamp = initial_version_->stamp;
  return fence;
}

void WriteOrder::record_commit(Sequence sequence, UploadHistory::Writer writer) const {
  writer.was_closed = !writer.may_follow_later_write && is_streaming_upload_ &&
                      request_.http.is_connection_closed();
  request_.services.shared.uploads.add_writer(make_version_id(sequence), writer);
}

UploadHistory::VersionId WriteOrder::make_version_id(Sequence sequence) const {
  return {absl::HashOf(request_.path.pool, key_), sequence};
}

}  // namespace reckon::gateway
