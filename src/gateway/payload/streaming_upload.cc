#include "gateway/payload/streaming_upload.h"

#include <absl/hash/hash.h>

#include "client/object_requests.h"

namespace reckon::gateway {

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
  initial_sequence_ = start_task(task_, read_initial_sequence());
}

Task<Sequence> StreamingUpload::read_initial_sequence() const {
  const Result<ReadResult> version =
      co_await read_fenced_version(request_, key_, request_.services.get_timeout());
  const bool is_initial = version && is_older_than(*version, request_.http.arrival_time);
  co_return is_initial ? version->info.sequence : 0;
}

Task<bool> StreamingUpload::can_replace_version(ReadResult current) const {
  const HttpRequest& http = request_.http;
  const Sequence sequence = current.info.sequence;
  // Only a purged tombstone could be from a later write. The floor can rise during a long upload.
  if (sequence == 0) {
    co_return current.purge_floor == 0 || is_older_than(current, http.get_last_input_time());
  }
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
