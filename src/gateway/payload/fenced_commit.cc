#include "gateway/payload/fenced_commit.h"

#include "common/event_counter.h"
#include "map/feature_level.h"

namespace reckon::gateway {
namespace {

// Allows for one retransmission of the FIN.
constexpr Duration kMaxStreamingCloseDelay = 500ms;

// ffmpeg sends chunked requests without a signature header, and closes the connection without
// waiting for the responses. For such a client, closing does not abandon the request.
bool is_streaming_upload(const S3Request& request) {
  const FieldList& headers = request.http.headers;
  return !request.http.body_size && !headers.contains("expect") &&
         !(request.identity.verifier && headers.contains("authorization")) &&
         request.http.get_client_wait_time() < kMaxStreamingCloseDelay;
}

bool has_version_condition(const Mutation& mutation) {
  return std::ranges::any_of(mutation.conditions, [](const Condition& condition) {
    return condition.key.empty() && condition.kind == ConditionKind::HasVersion;
  });
}

class FencedCommit {
 public:
  FencedCommit(const S3Request& request, Mutation mutation)
      : request_(request),
        mutation_(std::move(mutation)),
        deadline_(request.services.loop.get_time() + request.services.get_timeout()) {}

  Task<Result<MutationResult>> commit_mutation() {
    if (has_version_condition(mutation_)) co_return co_await send_mutation(std::nullopt);
    while (true) {
      const Result<ObjectInfo> info = co_await read_info(mutation_.object.key);
      // A corrupt object has no readable version, and only an overwrite repairs it.
      if (has_error_code(info, ErrorCode::Corrupt)) co_return co_await send_mutation(std::nullopt);
      RECKON_CO_RETURN_IF_ERROR(info);
      const Result<MutationResult> result = co_await send_mutation(make_fence(*info));
      if (!result || result->outcome != MutationOutcome::ConditionFailed) co_return result;

      for (const Condition& condition : mutation_.conditions) {
        const Result<ObjectInfo> condition_info =
            co_await read_info(condition.key.empty() ? mutation_.object.key : condition.key);
        RECKON_CO_RETURN_IF_ERROR(condition_info);
        if (!condition.is_met(*condition_info)) co_return result;
      }
      RECKON_COUNT_EVENT("gateway_fence_conflict");
      conflict_sequence_ = result->sequence;
    }
  }

 private:
  RequestRouter& get_router() const { return request_.services.client.get_router(); }

  Result<Duration> get_remaining_time() const {
    const Duration remaining_time = deadline_ - request_.services.loop.get_time();
    if (remaining_time > 0s) return remaining_time;
    return make_error(ErrorCode::Unavailable,
                      "the write was not applied within {} ms, because of other writes to its key",
                      request_.services.get_timeout() / 1ms);
  }

  Task<Result<ObjectInfo>> read_info(std::string key) const {
    const Result<Duration> timeout = get_remaining_time();
    RECKON_CO_RETURN_IF_ERROR(timeout);
    const Result<ReadResult> stored = co_await get_router().read_key(
        request_.path.pool, {.key = std::move(key), .range = {.length = 0}}, {*timeout});
    co_return stored.map(&ReadResult::info);
  }

  Condition make_fence(const ObjectInfo& info) const {
    if (info.exists()) return {.kind = ConditionKind::HasVersion, .version = info.get_version()};
    // Replicas purge a tombstone at different times, so AbsentSince can fail without a conflict.
    // That costs a retry, which a streaming upload may not get.
    const MapPointer map = request_.services.client.get_map();
    const PoolInfo* const pool = map->find_pool(request_.bucket.pool);
    if (pool == nullptr || map->get_feature_level() < kRelease03FeatureLevel ||
        get_key_space(mutation_.object.key) != KeySpace::Object || is_streaming_upload(request_)) {
      return {.kind = ConditionKind::Absent};
    }
    return {.kind = ConditionKind::AbsentSince,
            .version = std::max({info.sequence, conflict_sequence_, pool->version_floor})};
  }

  Task<Result<MutationResult>> send_mutation(std::optional<Condition> fence) const {
    if (conflict_sequence_ != 0 || !is_streaming_upload(request_)) {
      RECKON_CO_RETURN_IF_ERROR(check_client_connected(request_.http));
    }
    const Result<Duration> timeout = get_remaining_time();
    RECKON_CO_RETURN_IF_ERROR(timeout);
    Mutation mutation = mutation_;
    if (fence) mutation.conditions.push_back(std::move(*fence));
    co_return co_await get_router().mutate_key(request_.path.pool, std::move(mutation), *timeout);
  }

  const S3Request& request_;
  const Mutation mutation_;
  const MonotonicTime deadline_;
  // Of the last attempt whose fence failed, or 0.
  Sequence conflict_sequence_ = 0;
};

// Without the queue, N concurrent writes to one key would need about N * N / 2 attempts. Earlier
// entries have earlier deadlines, which bounds the wait.
Task<Result<MutationResult>> commit_in_order(const S3Request& request, Mutation mutation) {
  Services& services = request.services;
  const Future<> turn;
  const CommitQueue::Entry entry(
      services.shared.commits, request.path.pool + "/" + mutation.object.key,
      [&services, on_turn = turn.get_callback()] { services.post_callback(on_turn); });
  FencedCommit commit(request, std::move(mutation));
  if (!entry.is_first()) co_await turn;
  co_return co_await commit.commit_mutation();
}

}  // namespace

Result<void> check_client_connected(const HttpRequest& http) {
  if (!http.is_connection_closed()) return {};
  RECKON_COUNT_EVENT("gateway_request_abandoned");
  return make_error(ErrorCode::Unavailable,
                    "the request was cancelled, because the client closed its connection");
}

CommitFunction make_fenced_commit(const S3Request& request) {
  return [&request](Mutation mutation) { return commit_in_order(request, std::move(mutation)); };
}

}  // namespace reckon::gateway
