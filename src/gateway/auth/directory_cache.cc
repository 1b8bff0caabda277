#include "gateway/auth/directory_cache.h"

namespace reckon::gateway {

DirectoryPointer DirectoryCache::get_directory() const {
  const std::lock_guard lock(mutex_);
  return directory_;
}

Task<Result<void>> DirectoryCache::refresh_directory(LeaderConnection& leader, Duration timeout) {
  const uint64_t refresh_number = ++started_refresh_count_;
  auto reply =
      co_await leader.call_leader(GetDirectoryRequest{get_directory()->version}, {timeout});
  RECKON_CO_RETURN_IF_ERROR(reply);
  const std::lock_guard lock(mutex_);
  if (reply->body && reply->body->version > directory_->version) {
    directory_ = std::make_shared<GatewayDirectory>(std::move(*reply->body));
  }
  finished_refresh_number_ = std::max(finished_refresh_number_.load(), refresh_number);
  co_return {};
}

Task<Result<void>> DirectoryCache::wait_until_current(Scheduler& scheduler,
                                                      Duration timeout) const {
  const uint64_t earlier_refresh_count = started_refresh_count_;
  const MonotonicTime deadline = scheduler.get_time() + timeout;
  while (finished_refresh_number_ <= earlier_refresh_count) {
    if (scheduler.get_time() >= deadline) {
      co_return make_error(ErrorCode::Unavailable,
                           "no monitor leader confirmed the list of buckets within {} ms",
                           timeout / 1ms);
    }
    co_await sleep_for(scheduler, kDirectoryPollInterval / 4);
  }
  co_return {};
}

}  // namespace reckon::gateway
