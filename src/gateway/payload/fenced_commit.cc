#include "gateway/payload/fenced_commit.h"

#include "common/event_counter.h"
#include "gateway/payload/streaming_upload.h"
#include "map/feature_level.h"

namespace reckon::gateway {
namespace {

tl::unexpected<Error> cancel_request() {
  RECKON_COUNT_EVENT("gateway_request_abandoned");
  return make_error(ErrorCode::Unavailable,
                    "the request was cancelled, because the client closed its connection");
}

bool has_version_condition(const Mutation& mutation) {
  return std::ranges::any_of(mutation.conditions, [](const Condition& condition) {
    return condition.key.empty() && condition.kind == ConditionKind::HasVersion;
  });
}

class FencedCommit {
 public:
  // `upload` is null unless the mutation is a streaming upload.
  FencedCommit(const S3Request& request, const StreamingUpload* upload, Mutation mutation)
      : request_(request),
        upload_(upload),
        mutation_(std::move(mutation)),
        deadline_(request.services.loop.get_time() + request.services.get_timeout()) {}

  Task<Result<MutationResult>> commit_mutation() {
    if (has_version_condition(mutation_)) co_return co_await send_mutation(std::nullopt);
    while (true) {
      const Result<ReadResult> current = co_await read_version(mutation_.object.key);
      // A corrupt object has no readable version, and only an overwrite repairs it.
      if (has_error_code(current, ErrorCode::Corrupt))
        co_return co_await send_mutation(std::nullopt);
      RECKON_CO_RETURN_IF_ERROR(current);
      const Result<MutationResult> result = co_await send_mutation(*current);
      if (!result || result->outcome != MutationOutcome::ConditionFailed) co_return result;

      for (const Condition& condition : mutation_.conditions) {
        const Result<ReadResult> version =
            co_await read_version(condition.key.empty() ? mutation_.object.key : condition.key);
        RECKON_CO_RETURN_IF_ERROR(version);
        if (!condition.is_met(version->info)) co_return result;
      }
      RECKON_COUNT_EVENT("gateway_fence_conflict");
      conflict_sequence_ = result->sequence;
    }
  }

 private:
  Result<Duration> get_remaining_time() const {
    const Duration remaining_time = deadline_ - request_.services.loop.get_time();
    if (remaining_time > 0s) return remaining_time;
    return make_error(ErrorCode::Unavailable,
                      "the write was not applied within {} ms, because of other writes to its key",
                      request_.services.get_timeout() / 1ms);
  }

  Task<Result<ReadResult>> read_version(std::string key) const {
    const Result<Duration> timeout = get_remaining_time();
    RECKON_CO_RETURN_IF_ERROR(timeout);
    co_return co_await read_fenced_version(request_, std::move(key), *timeout);
  }

  Condition make_fence(const ReadResult& current) const {
    const ObjectInfo& info = current.info;
    if (info.exists()) return {.kind = ConditionKind::HasVersion, .version = info.get_version()};
    const MapPointer map = request_.services.client.get_map();
    const PoolInfo* const pool = map->find_pool(request_.bucket.pool);
    if (pool == nullptr || map->get_feature_level() < kRelease03FeatureLevel ||
        get_key_space(mutation_.object.key) != KeySpace::Object) {
      return {.kind = ConditionKind::Absent};
    }
    // Replicas purge a tombstone at different times, so this can fail without a conflict.
    return {.kind = ConditionKind::AbsentSince,
            .version = std::max(
                {info.sequence, conflict_sequence_, pool->version_floor + current.purge_floor})};
  }

  // Fences the mutation with `current`, if that is present.
  Task<Result<MutationResult>> send_mutation(std::optional<ReadResult> current) const {
    if (request_.http.is_connection_closed()) {
      if (upload_ == nullptr || !current) co_return cancel_request();
      if (const bool is_safe = co_await upload_->can_replace_version(*current); !is_safe) {
        co_return cancel_request();
      }
    }
    const Result<Duration> timeout = get_remaining_time();
    RECKON_CO_RETURN_IF_ERROR(timeout);
    Mutation mutation = mutation_;
    if (current) mutation.conditions.push_back(make_fence(*current));
    const Result<MutationResult> result =
        co_await request_.router.mutate_key(request_.path.pool, std::move(mutation), *timeout);
    if (upload_ != nullptr && result && result->outcome == MutationOutcome::Applied) {
      upload_->record_commit(result->sequence);
    }
    co_return result;
  }

  const S3Request& request_;
  const StreamingUpload* const upload_;
  const Mutation mutation_;
  const MonotonicTime deadline_;
  // Of the last attempt whose fence failed, or 0.
  Sequence conflict_sequence_ = 0;
};

// Without the queue, N concurrent writes to one key would need about N * N / 2 attempts. Earlier
// entries have earlier deadlines, which bounds the wait.
Task<Result<MutationResult>> commit_in_order(const S3Request& request,
                                             std::shared_ptr<StreamingUpload> upload,
                                             Mutation mutation) {
  Services& services = request.services;
  const Future<> turn;
  const CommitQueue::Entry entry(
      services.shared.commits, request.path.pool + "/" + mutation.object.key,
      [&services, on_turn = turn.get_callback()] { services.post_callback(on_turn); });
  if (upload && upload->get_key() != mutation.object.key) upload = nullptr;
  FencedCommit commit(request, upload.get(), std::move(mutation));
  if (!entry.is_first()) co_await turn;
  co_return co_await commit.commit_mutation();
}

}  // namespace

Result<void> check_client_connected(const HttpRequest& http) {
  if (http.is_connection_closed()) return cancel_request();
  return {};
}

CommitFunction make_fenced_commit(const S3Request& request) {
  return [&request, upload = StreamingUpload::start_upload(request)](Mutation mutation) {
    return commit_in_order(request, upload, std::move(mutation));
  };
}

}  // namespace reckon::gateway
