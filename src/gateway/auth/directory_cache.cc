#include "gateway/auth/directory_cache.h"

namespace reckon::gateway {

DirectoryPointer DirectoryCache::get_directory() const {
  const std::lock_guard lock(mutex_);
  return directory_;
}

Task<Result<void>> DirectoryCache::refresh_directory(LeaderConnection& leader, Duration timeout) {
  auto reply =
      co_await leader.call_leader(GetDirectoryRequest{get_directory()->version}, {timeout});
  RECKON_CO_RETURN_IF_ERROR(reply);
  const std::lock_guard lock(mutex_);
  if (reply->body && reply->body->version > directory_->version) {
    directory_ = std::make_shared<GatewayDirectory>(std::move(*reply->body));
  }
  co_return {};
}

}  // namespace reckon::gateway
