#include "gateway/request/observed_version.h"

namespace reckon::gateway {

ObservedVersion ObservedVersion::from_conflict(const FenceConflict& conflict,
                                               MonotonicTime reply_time) {
  ObjectInfo info{.sequence = conflict.sequence, .kind = conflict.kind};
  (info.exists() ? info.original_version : info.expired_version) = conflict.original_version;
  return {.info = std::move(info),
          .min_age = conflict.min_age,
          .reply_time = reply_time,
          .conflict = conflict};
}

bool ObservedVersion::is_older_than(MonotonicTime time) const {
  return min_age > add_drift_margin(reply_time - time + kInputTimeError);
}

Task<Result<ObservedVersion>> observe_version(const S3Request& request, std::string key,
                                              Duration timeout, std::optional<WriteIntent> intent,
                                              uint8_t member_index) {
  const Scheduler& loop = request.services.loop;
  const ReadRequest read{.key = key,
                         .range = {.length = 0},
                         .is_for_fence = true,
                         .intent = intent,
                         .member_index = member_index};
  Result<ReadResult> stored = co_await request.router.read_key(request.path.pool, read, {timeout});
  if (has_error_code(stored, ErrorCode::Corrupt)) {
    // With this age, the probe waits for no reservation.
    const WriteFence fence{.request_age = WriteFence::kMaxRequestAge};
    const Result<MutationResult> probe =
        co_await probe_primary(request, std::move(key), fence, timeout);
    RECKON_CO_RETURN_IF_ERROR(probe);
    if (probe->conflict) {
      co_return ObservedVersion::from_conflict(*probe->conflict, loop.get_time());
    }
  }
  RECKON_CO_RETURN_IF_ERROR(stored);
  co_return ObservedVersion{std::move(stored->info), stored->purge_floor, stored->min_age,
                            loop.get_time(), stored->stamp};
}

Task<Result<MutationResult>> probe_primary(const S3Request& request, std::string key,
                                           WriteFence fence, Duration timeout) {
  fence.is_unconditional = true;
  // Every object has a version.
  Mutation probe{.object = {.key = std::move(key)},
                 .conditions = {{.kind = ConditionKind::HasVersion}},
                 .fence = fence};
  Result<MutationResult> result =
      co_await request.router.mutate_key(request.path.pool, std::move(probe), timeout);
  if (has_error_code(result, ErrorCode::OutcomeUnknown)) {
    result.error().code = ErrorCode::Unavailable;
  }
  co_return result;
}

}  // namespace reckon::gateway
