#include "gateway/payload/streaming_upload.h"

#include <absl/hash/hash.h>

#include "client/object_requests.h"
#include "map/feature_level.h"
#include "protocol/tombstone_age.h"

namespace reckon::gateway {
namespace {

constexpr Duration kVersionPollInterval = kMinTombstoneAge / 3;

}  // namespace

Future<Result<ReadResult>> read_fenced_version(const S3Request& request, std::string key,
                                               Duration timeout) {
  return request.router.read_key(
      request.path.pool, {.key = std::move(key), .range = {.length = 0}, .is_for_fence = true},
      {timeout});
}

std::shared_ptr<StreamingUpload> StreamingUpload::start_upload(const S3Request& request) {
  const FieldList& headers = request.http.headers;
  if (request.http.body_size || headers.contains("expect") ||
      (request.identity.verifier && headers.contains("authorization"))) {
    return nullptr;
  }
  Result<ReadRequest> read = make_read_request(request.path.key, {});
  return read ? std::make_shared<StreamingUpload>(request, std::move(read->key)) : nullptr;
}

StreamingUpload::StreamingUpload(const S3Request& request, std::string key)
    : request_(request), key_(std::move(key)) {
  initial_sequence_ = start_task(tasks_, read_initial_sequence());
  tasks_.spawn(poll_version());
}

Task<Sequence> StreamingUpload::read_initial_sequence() {
  const Result<ReadResult> version =
      co_await read_fenced_version(request_, key_, request_.services.get_timeout());
  const bool is_initial = version && is_older_than(*version, request_.http.arrival_time);
  if (!is_initial) co_return 0;
  record_verified_version(*version, request_.http.arrival_time);
  co_return version->info.sequence;
}

Task<void> StreamingUpload::poll_version() {
  Services& services = request_.services;
  while (true) {
    co_await sleep_for(services.loop, kVersionPollInterval);
    const MonotonicTime time = services.loop.get_time();
    const Result<ReadResult> version =
        co_await read_fenced_version(request_, key_, services.get_timeout());
    // A Future has one waiter, and that of `initial_sequence_` is the commit.
    if (!version || !initial_sequence_.is_ready()) continue;
    if (const bool is_safe = co_await can_replace_version(*version); is_safe) {
      record_verified_version(*version, time);
    }
  }
}

void StreamingUpload::record_verified_version(const ReadResult& version, MonotonicTime time) {
  verified_time_ = std::max(verified_time_, time);
  verified_sequence_ = std::max({verified_sequence_, version.info.sequence, version.purge_floor});
}

bool StreamingUpload::may_have_missed_deletion(const ReadResult& current) const {
  if (current.purge_floor <= verified_sequence_) return false;
  // Below feature level 3, a tombstone can be purged at once, and the fence ignores it anyway.
  if (request_.services.client.get_map()->get_feature_level() < kRelease03FeatureLevel) {
    return !is_older_than(current, request_.http.get_last_input_time());
  }
  return !is_older_than(current, verified_time_);
}

Task<bool> StreamingUpload::can_replace_version(ReadResult current) const {
  const HttpRequest& http = request_.http;
  const Sequence sequence = current.info.sequence;
  if (sequence == 0) co_return !may_have_missed_deletion(current);
  // ffmpeg can send a playlist before its previous one has committed.
  if (const auto writer = request_.services.shared.uploads.find_writer(make_version_id(sequence))) {
    if (writer->connection_id == http.connection_id) co_return true;
    const Duration interval = http.arrival_time - writer->arrival_time;
    // The ids are in the order in which the connections were accepted.
    const bool is_earlier = abs(interval) > kInputTimeError
                                ? interval > 0s
                                : writer->connection_id < http.connection_id;
    if (writer->was_closed) co_return is_earlier;
  }
  co_return co_await initial_sequence_ == sequence;
}

void StreamingUpload::record_commit(Sequence sequence) const {
  const HttpRequest& http = request_.http;
  request_.services.shared.uploads.add_writer(
      make_version_id(sequence),
      {http.connection_id, http.arrival_time, http.is_connection_closed()});
}

bool StreamingUpload::is_older_than(const ReadResult& version, MonotonicTime time) const {
  return version.min_age >
         add_drift_margin(request_.services.loop.get_time() - time + kInputTimeError);
}

UploadHistory::VersionId StreamingUpload::make_version_id(Sequence sequence) const {
  return {absl::HashOf(request_.path.pool, key_), sequence};
}

}  // namespace reckon::gateway
