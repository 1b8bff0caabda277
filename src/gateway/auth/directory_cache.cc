#include "gateway/auth/directory_cache.h"

#include "protocol/rebuild.h"

namespace reckon::gateway {

DirectoryPointer DirectoryCache::get_directory() const {
  const std::lock_guard lock(mutex_);
  return directory_;
}

DirectoryLease DirectoryCache::get_lease() const {
  const std::lock_guard lock(mutex_);
  return rebuild_number_ >= min_rebuild_number_ ? lease_ : DirectoryLease();
}

Task<Result<void>> DirectoryCache::refresh_directory(Scheduler& scheduler, LeaderConnection& leader,
                                                     Duration timeout, std::string gateway_name) {
  const uint64_t refresh_number = ++started_refresh_count_;
  const MonotonicTime send_time = scheduler.get_time();
  const bool is_poll = !gateway_name.empty();
  const DirectoryPointer known = get_directory();
  auto reply =
      co_await leader.call_leader(GetDirectoryRequest{.known_version = known->version,
                                                      .gateway_name = std::move(gateway_name),
                                                      .has_lease = true,
                                                      .has_unique_name = true,
                                                      .leadership_id = known->leadership_id},
                                  {timeout});
  RECKON_CO_RETURN_IF_ERROR(reply);
  const std::lock_guard lock(mutex_);
  const uint64_t rebuild_number = get_rebuild_number(reply->commit_stamp.ballot);
  if (rebuild_number < min_rebuild_number_) {
    co_return make_error(
        ErrorCode::Unavailable,
        "the monitors run on directories from before the last `reckon monitor recover`");
  }
  if (reply->body && reply->body->version >= directory_->version) {
    directory_ = std::make_shared<GatewayDirectory>(std::move(*reply->body));
  }
  rebuild_number_ = std::max(rebuild_number_.load(), rebuild_number);
  // The leader knows of no lease from a request without a name.
  if (is_poll) lease_.record_confirmation(send_time);
  finished_refresh_number_ = std::max(finished_refresh_number_.load(), refresh_number);
  co_return {};
}

void DirectoryCache::record_epoch(Epoch epoch) {
  const uint64_t rebuild_number = get_rebuild_number(epoch);
  if (rebuild_number <= min_rebuild_number_) return;
  const std::lock_guard lock(mutex_);
  min_rebuild_number_ = std::max(min_rebuild_number_.load(), rebuild_number);
}

Result<void> DirectoryCache::check_rebuild_number(uint64_t rebuild_number, Epoch epoch) {
  record_epoch(epoch);
  if (rebuild_number >= min_rebuild_number_) return {};
  return make_error(
      ErrorCode::Unavailable,
      "the gateway's keys and buckets are from before the last `reckon monitor recover`");
}

void DirectoryCache::record_node_answers(const NodeAnswers& answers) {
  const std::lock_guard lock(mutex_);
  lease_.record_node_answers(answers);
}

Task<Result<void>> DirectoryCache::wait_for_lease(Scheduler& scheduler) const {
  const MonotonicTime deadline = scheduler.get_time() + 3 * kDirectoryPollInterval;
  while (!get_lease().is_valid(scheduler.get_time())) {
    if (scheduler.get_time() >= deadline) {
      co_return make_error(ErrorCode::Unavailable,
                           "the gateway cannot confirm its keys and buckets with the monitors");
    }
    co_await sleep_for(scheduler, kDirectoryPollInterval / 4);
  }
  co_return {};
}

void DirectoryCache::set_monitor_addresses(std::vector<Address> addresses) {
  const std::lock_guard lock(mutex_);
  monitor_addresses_ = std::move(addresses);
}

void DirectoryCache::update_monitor_addresses(LeaderConnection& leader) const {
  const std::lock_guard lock(mutex_);
  if (!monitor_addresses_.empty()) leader.set_monitor_addresses(monitor_addresses_);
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
