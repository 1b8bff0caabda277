#include "client/map_tracker.h"

#include "client/pool_name.h"
#include "common/event_counter.h"
#include "map/feature_level.h"
#include "map/map_update.h"
#include "protocol/cluster_clock.h"

namespace reckon {

MapTracker::MapTracker(ClientContext& context, Callback<> on_map_change)
    : context_(context),
      on_map_change_(std::move(on_map_change)),
      key_denials_(context.scheduler),
      monitor_cursor_(context.scheduler.generate_random()),
      bootstrap_backoff_(context.options.bootstrap_interval, durations::kMaxTimeout),
      poll_backoff_(durations::kMinRetryDelay, durations::kFaultTimeout),
      poll_timer_(context.scheduler) {}

const PoolInfo* MapTracker::find_pool(std::string_view name) const {
  if (!routing_map_ || fatal_error_) return nullptr;
  const PoolInfo* const pool = resolve_pool_name(*routing_map_->get_map(), name);
  return pool != nullptr && pool->phase != PoolPhase::Fencing ? pool : nullptr;
}

Error MapTracker::make_pool_not_found_error(std::string_view name) const {
  const std::string_view plain_name = unpin_pool_name(name);
  if (routing_map_ && routing_map_->get_map()->find_pool(plain_name) != nullptr) {
    return {ErrorCode::Unavailable,
            fmt::format("pool {:?} was deleted and created again; repeat the request", plain_name)};
  }
  return {ErrorCode::PoolNotFound,
          fmt::format("pool {:?} does not exist at epoch {}", plain_name, stamp_.epoch)};
}

ClusterTime MapTracker::get_cluster_time(MonotonicTime time) const {
  if (!is_known_time(time_sample_.cluster_time)) return {};
  return time_sample_.cluster_time +
         std::chrono::duration_cast<ClusterTime::duration>(time - time_sample_.reply_time);
}

bool MapTracker::is_cluster_time_recent(MonotonicTime time) const {
  // A step is undone if its node fails before another server has learned of it.
  const bool may_step_back = last_step_time_ > time_sample_.reply_time - kRequestLifetime / 2;
  return is_known_time(time_sample_.cluster_time) &&
         time - time_sample_.reply_time < (may_step_back ? Duration(1s) : kRequestLifetime / 2);
}

void MapTracker::record_time_sample(TimeSample sample) {
  if (!is_known_time(sample.cluster_time)) return;
  if (is_known_time(time_sample_.cluster_time)) {
    if (sample.reply_time < time_sample_.reply_time) return;
    const auto [earlier, later] =
        std::minmax({sample.cluster_time, get_cluster_time(sample.reply_time)});
    if (later - earlier > kRequestLifetime / 4) last_step_time_ = sample.reply_time;
  }
  time_sample_ = sample;
}

void MapTracker::handle_header(const ReplyHeader& header, MonotonicTime time) {
  // A node without a map has not learned the cluster time either.
  if (fatal_error_ || header.map_stamp.epoch == Epoch{}) return;
  // The end of an outage would otherwise bring every client's handshake to the monitors.
  const bool ends_silence = time - last_reply_time_ >= durations::kOutage;
  if (ends_silence) monitor_calls_.clear();
  if (ends_silence || context_.node_health.get_outage_end_time() > last_reply_time_)
    on_map_change_();
  record_time_sample({header.cluster_time, time});
  last_reply_time_ = time;
  poll_error_.reset();
  context_.node_health.set_slow_nodes(header.slow_nodes);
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
  RECKON_RETURN_IF_ERROR(check_min_feature_level((*routing_map)->get_map()->get_feature_level()));
  if (routing_map_ && is_full_map(header.map_update)) ++context_.counters.full_map_fetch_count;
  routing_map_ = std::move(*routing_map);
  stamp_ = header.map_stamp;
  context_.node_health.record_map(routing_map_->get_map(), last_reply_time_);
  on_map_change_();
  return {};
}

Task<Result<void>> MapTracker::refresh_map(MonotonicTime time, RetrySchedule schedule) {
  return poll_until(
      schedule, [this, time] { return refresh_time_ >= time; },
      [] { return "no reply from the cluster"; });
}

Task<Result<void>> MapTracker::refresh_cluster_time(RetrySchedule schedule) {
  return poll_until(
      schedule, [this] { return is_cluster_time_recent(context_.scheduler.get_time()); },
      [] { return "no storage node has reported the cluster time"; });
}

Task<Result<void>> MapTracker::confirm_map(RetrySchedule schedule, Duration max_age) {
  return poll_until(
      schedule,
      [this, time = schedule.get_start_time() - max_age] { return confirmation_time_ >= time; },
      [] { return "no monitor quorum has confirmed the cluster map"; });
}

Task<Result<PoolInfo>> MapTracker::wait_for_pool(std::string name, RetrySchedule schedule) {
  const auto is_reserved = [&] {
    return routing_map_ && resolve_pool_name(*routing_map_->get_map(), name);
  };
  const auto is_decided = [&] {
    return find_pool(name) || (!is_reserved() && confirmation_time_ >= schedule.get_start_time());
  };
  const auto describe_cause = [&] {
    return fmt::format("pool {:?} is {}", unpin_pool_name(name),
                       is_reserved()
                           ? "being deleted"
                           : "not in the cluster map, which no monitor quorum has confirmed");
  };
  RECKON_CO_RETURN_IF_ERROR(co_await poll_until(schedule, is_decided, describe_cause));
  if (const PoolInfo* const pool = find_pool(name)) co_return *pool;
  co_return tl::unexpected(make_pool_not_found_error(name));
}

// All waiters share one sequence of polls, so each costs constant time until a poll is answered.
Task<Result<void>> MapTracker::poll_until(RetrySchedule schedule, std::function<bool()> is_done,
                                          std::function<std::string()> describe_cause) {
  poll_backoff_.reset();
  while (!fatal_error_ && !is_done()) {
    if (poll_error_ && schedule.is_permanent_error(*poll_error_)) {
      co_return tl::unexpected(*poll_error_);
    }
    if (schedule.has_expired()) {
      const bool was_answered = refresh_time_ >= schedule.get_start_time();
      co_return tl::unexpected(schedule.make_timeout_error(
          was_answered ? Error{ErrorCode::Unavailable, describe_cause()} : poll_error_));
    }
    Waiter waiter;
    waiters_.push_back(waiter);
    if (!wait_start_time_) {
      wait_start_time_ = context_.scheduler.get_time();
      poll_for_waiters(/*is_paid=*/false);
    }
    Timer timer(context_.scheduler);
    timer.start(std::min(schedule.get_remaining_time(), durations::kMaxTimeout),
                waiter.wakeup.get_callback());
    co_await waiter.wakeup;
  }
  if (fatal_error_) co_return tl::unexpected(*fatal_error_);
  co_return {};
}

void MapTracker::poll_for_waiters(bool is_paid) {
  if (waiters_.empty()) return stop_polling();
  const MonotonicTime time = context_.scheduler.get_time();
  send_poll(select_server(time), is_paid);
  schedule_poll(routing_map_
                    ? std::max(get_poll_timeout(), poll_backoff_.get_next_delay(context_.scheduler))
                    : bootstrap_backoff_.get_next_delay(context_.scheduler),
                /*is_paid=*/true);
}

void MapTracker::schedule_poll(Duration delay, bool is_paid) {
  if (waiters_.empty()) return stop_polling();
  budget_waiter_.unlink();
  poll_timer_.start(delay, [this, delay, is_paid] {
    // The last poll is late because of this process, which a further key exchange would delay more.
    if (is_paid && context_.messenger.get_transport().get_handshake_delay() > 0s) {
      return schedule_poll(delay, is_paid);
    }
    if (!is_paid || context_.budget.is_available(context_.scheduler.get_time())) {
      return poll_for_waiters(is_paid);
    }
    context_.budget.add_waiter(budget_waiter_, [this] { poll_for_waiters(/*is_paid=*/true); });
  });
}

void MapTracker::stop_polling() {
  wait_start_time_.reset();
  monitor_reply_count_ = 0;
  seeds_ = std::vector<BootstrapRequest::Seed>();
  has_received_seeds_ = has_asked_second_monitor_ = false;
  poll_timer_.cancel();
  budget_waiter_.unlink();
}

Destination MapTracker::select_server(MonotonicTime time) {
  if (!seeds_.empty()) {
    const BootstrapRequest::Seed seed = seeds_.front();
    seeds_.erase(seeds_.begin());
    return {seed.id, seed.address};
  }
  if (routing_map_ && !routing_map_->get_map()->get_nodes().empty()) {
    return context_.relays.select_server(*routing_map_->get_map(),
                                         {*wait_start_time_, get_poll_timeout()}, time);
  }
  const std::vector<Address>& addresses = context_.options.monitor_addresses;
  return addresses[++monitor_cursor_ % addresses.size()];
}

void MapTracker::resume_waiters() {
  // A waiter that is not satisfied enters `waiters_` again.
  decltype(waiters_) waiters = std::move(waiters_);
  while (!waiters.empty()) {
    const auto resume = waiters.front().wakeup.get_callback();
    waiters.pop_front();
    resume();
  }
}

}  // namespace reckon
