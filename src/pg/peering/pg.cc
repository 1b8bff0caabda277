#include "pg/peering/pg.h"

#include "common/event_counter.h"

namespace reckon {

Pg::Pg(PgContext& context, PgRoles& roles, Replica replica)
    : context_(context),
      roles_(roles),
      id_(replica.get_pg()),
      membership_(context, std::move(replica), [this] { handle_membership_change(); }),
      peering_(context, membership_),
      waiter_timer_(context.scheduler) {}

void Pg::set_members(std::vector<Member> members, Epoch epoch) {
  const bool was_active = is_active();
  roles_.member_count -= is_member();
  roles_.member_count += !members.empty();
  if (peering_.is_urgent()) {
    roles_.suspended_pgs.push_front(id_);
  } else if (!is_suspended_) {
    roles_.suspended_pgs.push_back(id_);
  }
  is_suspended_ = true;
  membership_.set_members(std::move(members), epoch);
  if (!was_active) handle_membership_change();
}

void Pg::resume_work() {
  if (is_suspended_) start_work();
}

void Pg::handle_membership_change() {
  peering_.stop_attempts();
  poll_task_.cancel_all();
  is_deferred_ = false;
  last_change_time_ = context_.scheduler.get_time();
  notice_delay_ = context_.options.max_idle_peering_delay;
  if (is_active() || !is_member()) peering_.set_urgent(false);
  if (is_primary() && !is_active()) {
    roles_.peering_pgs.insert(id_);
  } else {
    roles_.peering_pgs.erase(id_);
  }
  if (is_active() || !is_suspended_) start_work();
}

void Pg::start_work() {
  is_suspended_ = false;
  if (should_peer_eagerly()) {
    RECKON_COUNT_EVENT("pg_peered_eagerly");
    expedite_peering();
  }
  if (is_active()) {
    roles_.primary_activation_count += is_primary();
    announce_read_only_activation();
  } else if (is_primary()) {
    start_peering();
  } else if (!is_member()) {
    poll_task_.spawn(poll_record());
  } else if (membership_.may_have_sealed_alone()) {
    send_sealed_notice(/*is_urgent=*/false);
  }
  notify_waiters({});
}

// A store that is new to the pg knows nothing about it. Any other may be wrong too, which delays
// only the pg's background work.
void Pg::start_peering() {
  const ReplicaState& state = membership_.get_replica().get_state();
  const bool seems_empty = !membership_.get_replica().has_log_entries() &&
                           (state.activation != ActivationId{} || !state.stages.empty());
  const Duration delay =
      seems_empty && !peering_.is_urgent() ? context_.peering_pacer.draw_empty_pg_delay() : 0s;
  if (delay == 0s) return peering_.start_attempts();
  RECKON_COUNT_EVENT("pg_empty_peering_deferred");
  is_deferred_ = true;
  roles_.peering_pgs.erase(id_);
  poll_task_.spawn(peer_after_delay(delay));
}

Task<void> Pg::peer_after_delay(Duration delay) {
  co_await sleep_for(context_.scheduler, delay);
  peering_.start_attempts();
}

// Only in a planned change, in which every former member still runs. A joining primary knows
// nothing of recent writes, so the second member decides for it.
bool Pg::should_peer_eagerly() {
  const Replica& replica = membership_.get_replica();
  if (!membership_.is_retained() || !context_.peering_pacer.allows_eager_peering() ||
      !replica.has_appended_within(context_.options.eager_peering_write_age)) {
    return false;
  }
  const std::vector<Member>& members = membership_.get_members();
  const std::vector<Member>& former_members = replica.get_record().writable.members;
  const auto is_running = [this](const Member& member) {
    const NodeLiveness liveness = context_.map->get_liveness(member.node_id);
    return liveness.is_up && liveness.boot_id == member.boot_id;
  };
  if (members.size() != former_members.size() || !std::ranges::all_of(former_members, is_running)) {
    return false;
  }
  return is_primary() ||
         (members[1] == context_.self && std::ranges::count(former_members, members[0]) == 0);
}

void Pg::set_urgent() {
  if (is_suspended_ && !peering_.is_urgent()) roles_.suspended_pgs.push_front(id_);
  if (!peering_.is_urgent()) urgency_time_ = context_.scheduler.get_time();
  peering_.set_urgent(true);
  if (!std::exchange(is_deferred_, false)) return;
  RECKON_COUNT_EVENT("pg_empty_peering_expedited");
  poll_task_.cancel_all();
  roles_.peering_pgs.insert(id_);
  peering_.start_attempts();
}

bool Pg::is_peering_overdue() const {
  const PgOptions& options = context_.options;
  const MonotonicTime deadline =
      peering_.is_urgent()
          ? urgency_time_ + options.peering_timeout
          : last_change_time_ + 2 * options.max_idle_peering_delay + options.peering_timeout;
  return context_.scheduler.get_time() > deadline;
}

void Pg::expedite_peering() {
  set_urgent();
  if (!is_primary()) send_sealed_notice(/*is_urgent=*/true);
}

void Pg::wait_for_change(Callback<Result<void>> on_done) {
  if (peering_.is_pg_lost()) return on_done(make_peering_error());
  RECKON_COUNT_EVENT("pg_request_waited_for_peering");
  if (waiters_.empty()) expedite_peering();
  waiters_.push_back(std::move(on_done));
  if (waiter_timer_.is_running()) return;
  waiter_timer_.start(context_.options.activation_timeout,
                      [this] { notify_waiters(make_peering_error()); });
}

tl::unexpected<Error> Pg::make_peering_error() const {
  if (peering_.is_pg_lost()) {
    RECKON_COUNT_EVENT("pg_request_refused_as_lost");
    const bool has_code = context_.map->get_feature_level() >= kRelease05FeatureLevel;
    return make_error(has_code ? ErrorCode::PgLost : ErrorCode::Unavailable,
                      "pg {} is lost: the disks of all its members were given up or replaced; see "
                      "`reckon status` and `reckon pg reset --help`",
                      id_);
  }
  return make_error(ErrorCode::Unavailable, "pg {} is peering; see `reckon status`", id_);
}

void Pg::notify_waiters(const Result<void>& result) {
  for (auto& on_done : std::exchange(waiters_, {})) on_done(result);
  if (waiters_.empty()) waiter_timer_.cancel();
}

void Pg::send_sealed_notice(bool is_urgent) {
  context_.messenger.send_notice(
      context_.get_destination(membership_.get_members().front().node_id),
      SealedNotice{id_, membership_.get_sealed_through(), is_urgent});
}

void Pg::handle_sealed_notice(const SealedNotice& notice) {
  if (is_active()) {
    const ActivationContext& active = membership_.get_active_member()->get_context();
    if (active.activation.id > notice.sealed_through) return;
    RECKON_COUNT_EVENT("pg_sealed_by_notice");
    active.seal_activation();
  }
  if (notice.is_urgent) set_urgent();
}

// A writable activation needs no announcement, because its first append carries the record.
void Pg::announce_read_only_activation() {
  const PgRecord& record = membership_.get_replica().get_record();
  if (!is_primary() || !record.read_only) return;
  for (const Member& member : std::span(membership_.get_members()).subspan(1)) {
    context_.messenger.send_notice(context_.get_destination(member.node_id),
                                   RecordNotice{id_, record});
  }
}

// Lets a former member learn of its release, and a member of a lost RecordNotice.
Task<void> Pg::poll_record() {
  const Duration interval = context_.options.maintenance_interval;
  for (Backoff backoff((is_member() ? 1 : 2) * interval, 10 * interval);;) {
    co_await sleep_for(context_.scheduler, backoff.get_next_delay(context_.scheduler));
    if (is_member() && !membership_.is_staged_read_only()) co_return;
    const Result<PgRecord> record =
        co_await context_.call_in_background(context_.services.read_pg_record({id_}));
    if (record) membership_.apply_record(*record);
  }
}

void Pg::run_maintenance() {
  if (membership_.seal_if_space_is_free()) return;
  if (is_active()) return membership_.get_active_member()->run_maintenance();
  // The deletion of the pool waits for its primaries.
  if (is_deferred_ && context_.map->find_pool(id_.pool)->phase == PoolPhase::Frozen) set_urgent();
  if (!is_member() || is_primary() || is_suspended_) return;
  if (membership_.is_staged_read_only() && poll_task_.get_task_count() == 0) {
    poll_task_.spawn(poll_record());
  }
  if (membership_.may_have_sealed_alone() &&
      context_.scheduler.get_time() >= last_change_time_ + notice_delay_) {
    // The first notice may have been lost. The delay doubles, since the primary may just be busy.
    notice_delay_ = 2 * (context_.scheduler.get_time() - last_change_time_);
    send_sealed_notice(/*is_urgent=*/false);
  }
}

}  // namespace reckon
