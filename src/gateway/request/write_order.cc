#include "gateway/request/write_order.h"

#include <absl/hash/hash.h>

#include "gateway/request/object_writing.h"
#include "map/pg_layout.h"
#include "protocol/tombstone_age.h"

namespace reckon::gateway {
namespace {

constexpr Duration kVersionPollInterval = kMinTombstoneAge / 3;
// Bounds the clock drift in a start time. An older request gets none.
constexpr Duration kMaxIntentAge = 5s;

Duration subtract_drift_margin(Duration duration) {
  return duration - (add_drift_margin(duration) - duration);
}

bool is_streaming_request(const S3Request& request) {
  const FieldList& headers = request.http.headers;
  return !request.http.body_size && !headers.contains("expect") &&
         !(request.identity.verifier && headers.contains("authorization"));
}

bool is_edit_request(const S3Request& request) {
  const HttpRequest& http = request.http;
  return http.target.query.contains("acl") || http.target.query.contains("tagging") ||
         (http.headers.contains("x-amz-copy-source") && is_copy_onto_itself(request));
}

bool is_plain_request(const S3Request& request) {
  const HttpRequest& http = request.http;
  if (http.method == "PUT" && !request.may_overwrite()) return false;
  return !http.headers.contains("if-match") && !http.headers.contains("if-none-match") &&
         !http.target.query.contains("uploadId") && !is_edit_request(request);
}

MonotonicTime measure_max_arrival_time(const S3Request& request) {
  const Scheduler& loop = request.services.loop;
  const MonotonicTime start_time = loop.get_time();
  const MonotonicTime min_input_time = request.http.get_last_input_time();
  // If the process pauses during that call, its result is too early by up to the call's duration.
  const MonotonicTime max_input_time = min_input_time + (loop.get_time() - start_time);
  return std::min({start_time, request.http.max_arrival_time, max_input_time});
}

WriteIntent make_write_intent(const S3Request& request, MonotonicTime max_arrival_time) {
  Scheduler& loop = request.services.loop;
  const Duration age = loop.get_time() - max_arrival_time - kInputTimeError;
  return {.id = loop.generate_random(),
          .request_age = std::clamp<Duration>(age, 0s, kMaxIntentAge),
          .can_be_overwritten = is_plain_request(request)};
}

}  // namespace

WriteOrder::WriteOrder(const S3Request& request, std::string key)
    : request_(request),
      key_(std::move(key)),
      is_streaming_upload_(is_streaming_request(request) &&
                           key_ == make_object_key(request.path.key)),
      max_arrival_time_(measure_max_arrival_time(request)),
      intent_(make_write_intent(request, max_arrival_time_)) {
  first_read_ = start_task(tasks_, read_initial_version());
  tasks_.spawn(poll_version());
}

WriteOrder::~WriteOrder() {
  if (may_hold_reservation_) send_intent({.id = intent_.id, .is_finished = true});
}

Task<void> WriteOrder::renew_reservation() const {
  while (true) {
    co_await sleep_for(request_.services.loop, WriteIntent::kReservationTimeout / 3);
    send_intent({.id = intent_.id, .is_renewal = true});
  }
}

// A failure costs only progress.
void WriteOrder::send_intent(WriteIntent intent) const {
  const ReadRequest read{.key = key_, .range = {.length = 0}, .intent = intent};
  std::ignore =
      request_.router.read_key(request_.path.pool, read, {WriteIntent::kReservationTimeout});
}

std::optional<ReadStamp> WriteOrder::find_start_stamp() const {
  std::optional<ReadStamp> stamp = has_start_time() ? initial_version_->stamp : std::nullopt;
  if (stamp) stamp->time -= intent_.request_age;
  return stamp;
}

Task<Result<ObservedVersion>> WriteOrder::read_initial_version() {
  Result<ObservedVersion> version =
      co_await observe_version(request_, key_, request_.services.get_timeout(), intent_);
  RECKON_CO_RETURN_IF_ERROR(version);
  initial_version_ = *version;
  is_initial_version_earlier_ = precedes_arrival(*version, 0s);
  if (version->info.sequence != 0) co_await ask_members_for_age();
  verify_version(*version, request_.http.arrival_time);
  co_return version;
}

Task<void> WriteOrder::ask_members_for_age() {
  const MapPointer map = request_.services.client.get_map();
  const PoolInfo* const pool = map->find_pool(request_.bucket.pool);
  const size_t member_count = pool == nullptr ? 0 : get_max_replica_count(*pool);
  for (size_t index = 0; index < member_count && !is_initial_version_earlier_; ++index) {
    const Duration delay = request_.services.loop.get_time() - initial_version_->reply_time;
    const Result<ObservedVersion> version = co_await observe_version(
        request_, key_, request_.services.get_timeout(), std::nullopt, static_cast<uint8_t>(index));
    if (!version || !is_initial_version(*version)) co_return;
    is_initial_version_earlier_ = precedes_arrival(*version, delay);
  }
}

bool WriteOrder::is_initial_version(const ObservedVersion& version) const {
  return initial_version_ &&
         initial_version_->info.get_last_write() == version.info.get_last_write();
}

bool WriteOrder::precedes_arrival(const ObservedVersion& version, Duration delay) const {
  return (!is_ordered_by_primary() || version.min_age >= intent_.request_age + delay) &&
         version.reply_time - version.min_age <
             request_.http.arrival_time + WriteIntent::kMaxStartTimeError;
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
  const auto extend_verification = [&](Verification& verified, bool is_closed) {
    if (!can_replace_version(version, is_closed)) return;
    verified.time = std::max(verified.time, time);
    verified.sequence = std::max(verified.sequence, version.get_max_sequence());
  };
  extend_verification(open_verification_, /*is_closed=*/false);
  if (is_streaming_upload_) extend_verification(closed_verification_, /*is_closed=*/true);
}

bool WriteOrder::is_closed() const {
  const HttpRequest& http = request_.http;
  return http.is_connection_closed() || (is_streaming_upload_ && http.has_unread_input());
}

bool WriteOrder::may_have_unread_close_notify() const {
  return request_.http.uses_tls && request_.http.has_unread_input();
}

bool WriteOrder::has_pipelined_input() const {
  return request_.http.has_buffered_input() || request_.http.has_unread_input();
}

bool WriteOrder::has_start_time() const {
  if (!initial_version_) return false;
  const Duration known_delay = is_ordered_by_primary() ? intent_.request_age : 0s;
  return initial_version_->reply_time - known_delay <
         request_.http.arrival_time + WriteIntent::kMaxStartTimeError;
}

bool WriteOrder::may_have_missed_deletion(const ObservedVersion& current,
                                          const Verification& verified) const {
  return current.purge_floor > verified.sequence && !current.is_older_than(verified.time);
}

bool WriteOrder::can_replace_version(const ObservedVersion& current, bool is_closed) const {
  const HttpRequest& http = request_.http;
  const MonotonicTime max_start_time = http.arrival_time;
  // The tombstone of an upload's marker or part is no write of a client that could be lost.
  if (!current.info.exists() && get_key_space(key_) != KeySpace::Object) return true;
  const Verification& verified =
      is_closed && is_streaming_upload_ ? closed_verification_ : open_verification_;
  if (current.info.sequence == 0) return !may_have_missed_deletion(current, verified);

  const UploadHistory::VersionId id = make_version_id(current.info.get_last_write());
  if (const auto writer = request_.services.shared.uploads.find_writer(id)) {
    // ffmpeg can send a playlist before its previous one has committed.
    if (writer->connection_id == http.connection_id &&
        !(is_closed && writer->had_pipelined_input && writer->may_follow_later_write)) {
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
  const bool is_initial = is_initial_version(current);
  if (is_initial && initial_version_->is_older_than(max_start_time)) return true;
  if (current.is_older_than(max_start_time)) return true;
  if (is_closed) return false;
  // Such an alert is the last input.
  if (may_have_unread_close_notify() && !current.is_older_than(http.get_last_input_time())) {
    return false;
  }
  if (is_initial &&
      (is_initial_version_earlier_ || (!has_start_time() && precedes_arrival(current, 0s))))
    return true;
  return current.conflict && current.conflict->precedes_request;
}

// An S3 write that was already in flight must not count, because its client may have abandoned it
// and then sent this one.
bool WriteOrder::is_overwritten(const ObservedVersion& current) const {
  if (!initial_version_ || !initial_version_->stamp || !current.conflict) return false;
  const FenceConflict& conflict = *current.conflict;
  return conflict.overwrite_sequence > initial_version_->get_max_sequence() ||
         (conflict.overwrite_stamp && conflict.overwrite_stamp->is_after(*initial_version_->stamp));
}

// Pipelined input can hide a close, or be a streaming upload that must not follow those writes.
bool WriteOrder::can_overwrite_others() const {
  return !is_streaming_upload_ && has_start_time() && !has_pipelined_input();
}

UploadHistory::Writer WriteOrder::describe_writer(const ObservedVersion& current) const {
  UploadHistory::Writer writer{request_.http.connection_id, max_arrival_time_,
                               has_pipelined_input()};
  // What must not replace a write from `start_time` must not replace this one, which follows it.
  const auto follow_write = [&](MonotonicTime start_time) {
    writer.arrival_time = std::max(writer.arrival_time, start_time);
    writer.may_follow_later_write = true;
  };
  if (can_overwrite_others()) follow_write(initial_version_->reply_time);
  if (!can_replace_version(current, /*is_closed=*/true)) {
    const auto previous = request_.services.shared.uploads.find_writer(
        make_version_id(current.info.get_last_write()));
    follow_write(previous ? previous->arrival_time
                          : current.reply_time - subtract_drift_margin(current.min_age));
  }
  return writer;
}

WriteFence WriteOrder::make_probe_fence() {
  may_hold_reservation_ = true;
  const Duration age = request_.services.loop.get_time() - max_arrival_time_;
  return {.request_age = std::min(age, WriteFence::kMaxRequestAge),
          .read_stamp = find_start_stamp(),
          .reserves_key = true,
          .intent_id = intent_.id};
}

WriteFence WriteOrder::make_fence(const UploadHistory::Writer& writer, bool is_unconditional) {
  WriteFence fence = make_probe_fence();
  fence.request_age =
      std::min(request_.services.loop.get_time() - writer.arrival_time, WriteFence::kMaxRequestAge);
  fence.is_unconditional = is_unconditional;
  // After a conflict, the next attempt of such a write is a new request of its client.
  fence.reserves_key =
      is_unconditional || !request_.http.headers.contains("if-match") || is_edit_request(request_);
  fence.overwrites_earlier_writes = is_unconditional && can_overwrite_others();
  return fence;
}

void WriteOrder::record_commit(ObjectVersion version, UploadHistory::Writer writer) {
  may_hold_reservation_ = false;
  writer.was_closed = !writer.may_follow_later_write && is_streaming_upload_ &&
                      request_.http.is_connection_closed();
  request_.services.shared.uploads.add_writer(make_version_id(version), writer);
}

UploadHistory::VersionId WriteOrder::make_version_id(ObjectVersion version) const {
  return {absl::HashOf(request_.path.pool, key_), version};
}

}  // namespace reckon::gateway
