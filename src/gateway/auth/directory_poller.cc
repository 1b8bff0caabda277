#include "gateway/auth/directory_poller.h"

#include <spdlog/spdlog.h>

#include "protocol/client_messages.h"

namespace reckon::gateway {
namespace {

// The period and the timeout of the requests to storage nodes.
constexpr Duration kNodePollInterval = kDirectoryLeaseDuration / 5;

}  // namespace

DirectoryPoller::DirectoryPoller(Scheduler& scheduler, Messenger& messenger, ClientCore& client,
                                 DirectoryCache& directory, std::vector<Address> monitor_addresses,
                                 std::string gateway_name, Duration timeout)
    : scheduler_(scheduler),
      messenger_(messenger),
      client_(client),
      directory_(directory),
      leader_(scheduler, messenger, std::move(monitor_addresses)),
      gateway_name_(std::move(gateway_name)),
      timeout_(timeout) {}

Task<Result<void>> DirectoryPoller::connect_to_cluster() {
  RECKON_CO_RETURN_IF_ERROR(co_await refresh_directory());
  co_return co_await refresh_map(timeout_);
}

void DirectoryPoller::start_polling() {
  tasks_.spawn(poll_leader());
  tasks_.spawn(poll_map());
  tasks_.spawn(poll_nodes());
}

Task<Result<void>> DirectoryPoller::stop_polling() {
  tasks_.cancel_all();
  const GetDirectoryRequest request{.known_version = UINT64_MAX,
                                    .gateway_name = gateway_name_,
                                    .has_stopped = true,
                                    .has_lease = true,
                                    .has_unique_name = true};
  RECKON_CO_RETURN_IF_ERROR(co_await leader_.call_leader(request, {kNodePollInterval}));
  co_return {};
}

Duration DirectoryPoller::get_directory_age() const {
  return scheduler_.get_time() - directory_.get_lease().get_confirmation_time();
}

Result<void> DirectoryPoller::check_health() const {
  if (get_directory_age() < kDirectoryLeaseDuration) return {};
  return make_error(
      ErrorCode::Unavailable, "no monitor leader has confirmed the keys and buckets for {} s; {}",
      get_directory_age() / 1s,
      directory_.get_lease().is_valid(scheduler_.get_time())
          ? "requests are served with the last ones, since most storage nodes have no leader either"
          : "requests are refused");
}

Task<Result<void>> DirectoryPoller::refresh_directory() {
  // A confirmation counts from the start of the poll, so a longer one would yield no lease.
  const Duration timeout = directory_.get_directory()->version == 0
                               ? timeout_
                               : std::min(timeout_, kDirectoryLeaseDuration / 2);
  const Result<void> result =
      co_await directory_.refresh_directory(scheduler_, leader_, timeout, gateway_name_);
  if (result || has_error_code(result, ErrorCode::MapConflict)) co_return result;
  co_return make_error(result.error().code,
                       "cannot fetch the keys and buckets, which needs a monitor quorum and a "
                       "gateway or admin key: {}",
                       result.error().message);
}

Task<Result<void>> DirectoryPoller::refresh_map(Duration timeout) {
  const Future<Result<void>> result;
  client_.refresh_map(timeout, result.get_callback());
  RECKON_CO_RETURN_IF_ERROR(co_await result);
  directory_.record_epoch(client_.get_map_stamp().epoch);
  directory_.set_monitor_addresses(list_monitor_addresses(*client_.get_map()));
  directory_.update_monitor_addresses(leader_);
  co_return {};
}

Task<void> DirectoryPoller::poll_leader() {
  for (bool was_current = true;;) {
    const Result<void> result = co_await refresh_directory();
    if (has_error_code(result, ErrorCode::MapConflict)) {
      co_return scheduler_.stop_with_error(result.error());
    }
    if (std::exchange(was_current, result.has_value()) && !result) {
      spdlog::warn(result.error().message);
    }
    co_await sleep_for(scheduler_, kDirectoryPollInterval);
  }
}

Task<void> DirectoryPoller::poll_map() {
  while (true) {
    const Result<void> result = co_await refresh_map(timeout_);
    if (has_error_code(result, ErrorCode::MapConflict)) {
      co_return scheduler_.stop_with_error(result.error());
    }
    co_await sleep_for(scheduler_, kNodePollInterval);
  }
}

Task<void> DirectoryPoller::poll_nodes() {
  while (true) {
    co_await sleep_for(scheduler_, kNodePollInterval / 2);
    const MapPointer map = client_.get_map();
    if (map && get_directory_age() >= kMinLeaderOutage) co_await ask_nodes_for_leader(map);
  }
}

Task<void> DirectoryPoller::ask_nodes_for_leader(MapPointer map) {
  const MonotonicTime send_time = scheduler_.get_time();
  size_t node_count = 0;
  std::vector<Future<Result<ReplyHeader>>> calls;
  for (const NodeInfo& node : map->get_nodes()) {
    const NodeLiveness liveness = map->get_liveness(node.id);
    node_count += liveness.is_in;
    if (!liveness.is_in || !liveness.is_up) continue;
    calls.push_back(messenger_.call({node.id, node.address}, GetMapRequest{map->get_stamp()},
                                    {kNodePollInterval}));
  }
  std::vector<Duration> ages;
  for (const auto& call : calls) {
    const Result<ReplyHeader> reply = co_await call;
    if (reply && reply->max_map_age) ages.push_back(*reply->max_map_age);
  }
  if (ages.empty()) co_return;
  const Duration max_age = std::ranges::min(ages);
  // The node has added one drift margin, and its clock may be fast by another.
  const Duration min_age = max_age - 2 * (add_drift_margin(max_age) - max_age);
  directory_.record_node_answers({.send_time = send_time,
                                  .leader_time = send_time - max_age,
                                  .max_leader_time = scheduler_.get_time() - min_age,
                                  .is_majority = 2 * ages.size() > node_count});
}

}  // namespace reckon::gateway
