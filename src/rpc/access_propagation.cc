#include "rpc/access_propagation.h"

namespace reckon {

Task<Result<PropagationReport>> wait_for_propagation(Scheduler& scheduler, LeaderConnection& leader,
                                                     CheckPropagationRequest request,
                                                     Duration max_timeout) {
  constexpr Duration kPollInterval = 100ms;
  const MonotonicTime deadline =
      scheduler.get_time() + std::min<Duration>(max_timeout, kDirectoryLeaseDuration + 2s);
  while (true) {
    auto reply = co_await leader.call_leader(request, {max_timeout});
    RECKON_CO_RETURN_IF_ERROR(reply);
    if (reply->body.unconfirmed.is_empty() || scheduler.get_time() >= deadline) {
      co_return std::move(reply->body);
    }
    request.version = reply->body.version;
    co_await sleep_for(scheduler, kPollInterval);
  }
}

}  // namespace reckon
