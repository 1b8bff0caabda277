#include "client/map_tracker.h"

#include "client/pool_name.h"
#include "common/event_counter.h"
#include "map/map_update.h"

namespace reckon {
namespace {

// A prime above any node count, so that its multiples visit every node, in distant racks.
constexpr uint64_t kNodeStride = 2'654'435'761;
// In a larger cluster, this many silent nodes count as "no known node answers".
constexpr size_t kMaxUnansweredPollCount = 8;
// Extends `poll_timeout` when a backlog is likely, as when thousands of clients start at once.
constexpr int kBusyTimeoutFactor = 5;
// Exceeds the transport's timeouts, so that no call abandons a handshake that may yet complete.
constexpr Duration kBusyPeerTimeout = 15s;
// Once this many seeds are unreachable, the monitor also relays the requests to further ones.
constexpr size_t kMaxStalledSeedCount = 2;

}  // namespace

MapTracker::MapTracker(ClientContext& context, Callback<> on_map_change)
    : context_(context),
      on_map_change_(std::move(on_map_change)),
      node_cursor_(context.scheduler.generate_random()),
      monitor_cursor_(context.scheduler.generate_random()),
      key_denials_(context.scheduler),
      bootstrap_backoff_(context.options.bootstrap_interval, context.options.poll_timeout) {}

const PoolInfo* MapTracker::find_pool(std::string_view name) const {
  if (!routing_map_ || fatal_error_) return nullptr;
  const PoolInfo* const pool = resolve_pool_name(*routing_map_->get_map(), name);
  return pool != nullptr && pool->phase != PoolPhase::Fencing ? pool : nullptr;
}

Error MapTracker::make_pool_not_found_error(std::string_view name) const {
  const std::string_view plain_name = unpin_pool_name(name);
  if (find_pool(plain_name) != nullptr) {
    return {ErrorCode::Unavailable,
            fmt::format("pool {:?} was deleted and created again; repeat the request", plain_name)};
  }
  return {ErrorCode::PoolNotFound,
          fmt::format("pool {:?} does not exist at epoch {}", plain_name, stamp_.epoch)};
}

ClusterTime MapTracker::get_cluster_time(MonotonicTime time) const {
  return cluster_time_ + std::chrono::duration_cast<ClusterTime::duration>(time - last_reply_time_);
}

void MapTracker::handle_header(const ReplyHeader& header, MonotonicTime time) {
  // A node without a map has not learned the cluster time either.
  if (fatal_error_ || header.map_stamp.epoch == Epoch{}) return;
  cluster_time_ = header.cluster_time;
  last_reply_time_ = time;
  unanswered_poll_count_ = 0;
  poll_error_.reset();
  context_.counters.map_update_bytes += header.map_update.encoded.size();
  if (header.map_stamp == stamp_) return;

  const Result<void> applied = apply_update(header);
  if (has_error_code(applied, ErrorCode::MapConflict)) {
    fatal_error_ = applied.error();
  } else if (!applied) {
    RECKON_COUNT_EVENT("client_invalid_map_update");
    poll_error_ = applied.error();
  }
}

Result<void> MapTracker::apply_update(const ReplyHeader& header) {
  if (header.error && header.error->code == ErrorCode::MapConflict) {
    return tl::unexpected(*header.error);
  }
  RECKON_RETURN_IF_ERROR(check_stamps_agree(stamp_, header.map_stamp));
  if (header.map_stamp.epoch < stamp_.epoch || header.map_update.encoded.empty()) return {};
  Result<RoutingMapPointer> routing_map =
      context_.maps.apply_update(routing_map_.get(), header.map_update, header.map_stamp);
  RECKON_RETURN_IF_ERROR(routing_map);
  if (routing_map_ && is_full_map(header.map_update)) ++context_.counters.full_map_fetch_count;
  if (!routing_map_) next_poll_time_ = MonotonicTime::min();
  routing_map_ = std::move(*routing_map);
  stamp_ = header.map_stamp;
  context_.node_health.record_map(routing_map_->get_map(), last_reply_time_);
  context_.links.advance_map(routing_map_->get_map());
  on_map_change_();
  return {};
}

void MapTracker::poll_map() {
  const MonotonicTime time = context_.scheduler.get_time();
  if (fatal_error_ || time < next_poll_time_) return;
  next_poll_time_ = time + (routing_map_ ? context_.options.min_poll_interval
                                         : bootstrap_backoff_.get_next_delay(context_.scheduler));
  if (!seeds_.empty()) return request_map_from_seed();
  if (!routing_map_ || routing_map_->get_map()->get_nodes().empty()) return request_addresses();
  if (are_all_nodes_silent(time)) request_addresses();
  if (!context_.data_policy.try_start_poll(time)) return;
  if (unanswered_poll_count_++ == 0) first_unanswered_poll_time_ = time;
  const NodeInfo& node = select_node(time);
  request_map({node.id, node.address}, node.id);
}

bool MapTracker::are_all_nodes_silent(MonotonicTime time) const {
  const size_t node_count = routing_map_->get_map()->get_nodes().size();
  // If other clients of the context get replies, this one's are more likely late than lost.
  const bool are_others_served =
      context_.node_health.has_any_replied_since(first_unanswered_poll_time_);
  const Duration timeout =
      std::max((are_others_served ? kBusyTimeoutFactor : 1) * context_.options.poll_timeout,
               kBusyTimeoutFactor *
                   std::min(context_.data_policy.get_timeout(), context_.options.poll_timeout));
  return unanswered_poll_count_ >= std::min(node_count, kMaxUnansweredPollCount) &&
         time - first_unanswered_poll_time_ >= timeout;
}

const NodeInfo& MapTracker::select_node(MonotonicTime time) {
  const ClusterMap& map = *routing_map_->get_map();
  const std::span<const NodeInfo> nodes = map.get_nodes();
  // The map may be so old that only nodes which it shows as down are running.
  const bool ignores_liveness = unanswered_poll_count_ % 2 == 0;
  NodeHealth& health = context_.node_health;
  const auto is_candidate = [&](NodeId id) {
    if (ignores_liveness) return !health.is_suspect(id, time);
    return map.get_liveness(id).is_up && health.try_select_node(id, time);
  };
  // After a whole cycle without a healthy node, any node is better than none.
  for (size_t step_count = 0;; ++step_count) {
    const NodeInfo& node = nodes[++node_cursor_ * kNodeStride % nodes.size()];
    if (step_count == nodes.size() || is_candidate(node.id)) {
      return node;
    }
  }
}

std::vector<Address> MapTracker::get_monitor_addresses() const {
  if (!routing_map_) return context_.options.monitor_addresses;
  std::vector<Address> addresses;
  for (const MonitorInfo& monitor : routing_map_->get_map()->get_monitors()) {
    addresses.push_back(monitor.address);
  }
  return addresses;
}

void MapTracker::request_addresses() {
  const MonotonicTime time = context_.scheduler.get_time();
  if (time < next_monitor_call_time_) return;
  std::vector<Address> addresses = get_monitor_addresses();
  if (routing_map_) {
    RECKON_COUNT_EVENT("client_monitor_fallback");
    const std::vector<Address>& configured_addresses = context_.options.monitor_addresses;
    addresses.insert(addresses.begin(), configured_addresses.begin(), configured_addresses.end());
  }
  const Address& address = addresses[++monitor_cursor_ % addresses.size()];
  if (monitor_calls_.contains(address)) return;
  ++context_.counters.monitor_request_count;
  monitor_calls_.try_emplace(address, context_.messenger, context_.bootstrap_call_counts, address,
                             kBusyPeerTimeout,
                             std::bind_front(&MapTracker::handle_addresses, this, address, time));
}

void MapTracker::handle_addresses(const Address& monitor, MonotonicTime send_time,
                                  Result<BootstrapRequest::Reply> reply) {
  monitor_calls_.erase(monitor);
  key_denials_.record_result(monitor, send_time, reply);
  if (has_error_code(reply, ErrorCode::AccessDenied) &&
      !key_denials_.is_denied_by_majority(get_monitor_addresses())) {
    reply.error().code = ErrorCode::Unavailable;
  }
  if (!reply) return record_poll_error(monitor, reply.error());
  seeds_ = std::move(reply->seeds);
  seed_monitor_ = monitor;
  if (seeds_.empty()) {
    return record_poll_error(monitor, {ErrorCode::Unavailable, "the cluster has no storage nodes"});
  }
  monitor_calls_.clear();
  const MonotonicTime time = context_.scheduler.get_time();
  // Nodes that are silent because they are busy must not send all their clients to the monitors.
  next_monitor_call_time_ = time + kBusyTimeoutFactor * context_.options.poll_timeout;
  // If many starting clients have delayed the monitor, they delay the node as well.
  if (!routing_map_) {
    next_poll_time_ = time + std::max(context_.options.bootstrap_interval, time - send_time);
  }
  request_map_from_seed();
}

void MapTracker::request_map_from_seed() {
  const Destination seed{seeds_.front().id, seeds_.front().address};
  Transport& transport = context_.messenger.get_transport();
  std::erase_if(seed_connections_, [&](ConnectionId id) { return !transport.is_stalled(id); });
  if (seed_connections_.size() >= kMaxStalledSeedCount) {
    RECKON_COUNT_EVENT("client_first_map_relayed");
    request_map(seed, std::nullopt, seeds_.front().id);
  }
  request_map(seed, std::nullopt);
  seed_connections_.push_back(transport.connect(seed, Channel::Data));
  seeds_.erase(seeds_.begin());
}

void MapTracker::request_map(const Destination& destination, std::optional<NodeId> node,
                             std::optional<NodeId> relayed_id) {
  ++context_.counters.map_poll_count;
  const MonotonicTime send_time = context_.scheduler.get_time();
  const bool was_connected =
      !relayed_id && context_.messenger.get_transport().is_connected(destination, Channel::Data);
  const auto handle_reply = [this, destination, node, send_time, was_connected,
                             request_epoch = stamp_.epoch](const Result<ReplyHeader>& reply) {
    const MonotonicTime time = context_.scheduler.get_time();
    const Address& address = destination.address;
    // An idle connection may have outlived the process at its other end, which says nothing about
    // the present one.
    if (was_connected && has_error_code(reply, ErrorCode::ConnectionLost) &&
        refresh_time_ < send_time) {
      return request_map(destination, node);
    }
    if (reply) context_.data_policy.record_reply(RequestKind::Read, {send_time, time});
    if (has_error_code(reply, ErrorCode::ConnectFailed))
      context_.data_policy.record_refused_connection({send_time, time});
    if (!reply) {
      if (node) context_.node_health.mark_suspect(*node, time);
      return record_poll_error(address, reply.error());
    }
    if (node) context_.node_health.record_reply(*node, time);
    // The full map of a hedged start-up request is redundant once another has arrived.
    if (request_epoch == Epoch{} && routing_map_) {
      RECKON_COUNT_EVENT("client_duplicate_first_map");
      return;
    }
    handle_header(*reply, time);
    if (reply->error) return record_poll_error(address, *reply->error);
    if (!routing_map_ || reply->map_stamp.epoch > stamp_.epoch) return;
    seeds_ = std::vector<BootstrapRequest::Seed>();
    next_monitor_call_time_ = MonotonicTime::min();
    refresh_time_ = std::max(refresh_time_, send_time);
    if (reply->max_map_age) {
      confirmation_time_ = std::max(confirmation_time_, send_time - *reply->max_map_age);
    }
    for (const Future<>& waiter : std::exchange(poll_waiters_, {})) waiter.get_callback()();
  };
  const Duration timeout = (node ? 1 : kBusyTimeoutFactor) * context_.options.poll_timeout;
  if (relayed_id) {
    const ForwardRequest request{.node_id = *relayed_id,
                                 .message = {GetMapRequest::kType, encode(GetMapRequest{stamp_})}};
    return context_.messenger.call_for_encoded_reply(
        seed_monitor_, request, {timeout}, guard_.bind([handle_reply](Result<Bytes> body) {
          // Only `key_denials_` may conclude from monitors that the key is invalid.
          if (has_error_code(body, ErrorCode::AccessDenied))
            body.error().code = ErrorCode::Unavailable;
          handle_reply(
              body.and_then([](const Bytes& bytes) { return decode<ReplyHeader>(bytes); }));
        }));
  }
  context_.messenger.call(destination, GetMapRequest{stamp_},
                          {.timeout = timeout, .late_reply_timeout = kBusyPeerTimeout},
                          guard_.bind(handle_reply));
}

void MapTracker::record_poll_error(const Address& address, const Error& error) {
  poll_error_ = {error.code,
                 fmt::format("cannot get the cluster map through {}: {}", address, error.message)};
  if (!routing_map_) next_monitor_call_time_ = MonotonicTime::min();
  // The bootstrap interval allows for a slow peer, which this one is not.
  next_poll_time_ =
      std::min(next_poll_time_, context_.scheduler.get_time() + context_.options.min_poll_interval);
}

Task<void> MapTracker::wait_for_poll(Duration timeout) {
  std::erase_if(poll_waiters_, [](const Future<>& waiter) { return waiter.is_ready(); });
  const Future<> wakeup = poll_waiters_.emplace_back();
  Timer timer(context_.scheduler);
  timer.start(timeout, wakeup.get_callback());
  co_await wakeup;
}

Task<Result<void>> MapTracker::refresh_map(MonotonicTime time, RetrySchedule schedule) {
  if (routing_map_ && unanswered_poll_count_ == 0) next_poll_time_ = MonotonicTime::min();
  while (!fatal_error_ && !is_refreshed_since(time)) {
    if (poll_error_ && schedule.is_permanent_error(*poll_error_)) {
      co_return tl::unexpected(*poll_error_);
    }
    if (schedule.has_expired()) co_return tl::unexpected(schedule.make_timeout_error(poll_error_));
    poll_map();
    co_await wait_for_poll(schedule.get_next_delay());
  }
  if (fatal_error_) co_return tl::unexpected(*fatal_error_);
  co_return {};
}

Task<Result<void>> MapTracker::poll_again(RetrySchedule& schedule, std::string cause) {
  const bool has_polled = is_refreshed_since(schedule.get_start_time());
  if (has_polled) co_await sleep_for(context_.scheduler, schedule.get_next_delay());
  const Result<void> result = co_await refresh_map(context_.scheduler.get_time(), schedule);
  if (!has_polled || !schedule.has_expired()) co_return result;
  co_return tl::unexpected(
      schedule.make_timeout_error(Error{ErrorCode::Unavailable, std::move(cause)}));
}

Task<Result<void>> MapTracker::confirm_map(RetrySchedule schedule) {
  while (confirmation_time_ < schedule.get_start_time()) {
    RECKON_CO_RETURN_IF_ERROR(
        co_await poll_again(schedule, "no monitor quorum has confirmed the cluster map"));
  }
  co_return {};
}

Task<Result<PoolInfo>> MapTracker::wait_for_pool(std::string name, RetrySchedule schedule) {
  while (find_pool(name) == nullptr) {
    const bool is_reserved = routing_map_ && resolve_pool_name(*routing_map_->get_map(), name);
    if (!is_reserved && confirmation_time_ >= schedule.get_start_time()) {
      co_return tl::unexpected(make_pool_not_found_error(name));
    }
    const std::string cause =
        fmt::format("pool {:?} is {}", unpin_pool_name(name),
                    is_reserved ? "being deleted"
                                : "not in the cluster map, which no monitor quorum has confirmed");
    RECKON_CO_RETURN_IF_ERROR(co_await poll_again(schedule, cause));
  }
  co_return *find_pool(name);
}

}  // namespace reckon
