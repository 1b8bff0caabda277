#include "pg/peering/membership.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "map/placement.h"
#include "pg/context/layout_check.h"
#include "pg/holders/request_row_client.h"

namespace reckon {
namespace {

constexpr Duration kFetchPollInterval = 10ms;

ActivationEnds list_former_ends(const StageRequest& request) {
  ActivationEnds ends;
  for (const Holder& holder : request.record.holders) {
    if (std::ranges::count(request.activation.members, holder.store_id, &Member::store_id) > 0) {
      continue;
    }
    const bool is_ending = holder.last_activation == request.record.writable.id;
    Sequence& end = ends[holder.last_activation];
    end = std::max(end, is_ending ? request.activation.start_after : holder.last_activation_end);
  }
  return ends;
}

}  // namespace

Membership::Membership(PgContext& context, Replica replica, Callback<> on_change)
    : context_(context), replica_(std::move(replica)), on_change_(std::move(on_change)) {}

Result<ActiveMember*> Membership::find_active_member(ActivationId activation) const {
  if (active_member_ && active_member_->get_context().activation.id == activation) {
    return active_member_.get();
  }
  RECKON_RETURN_IF_ERROR(check_staged(activation));
  return make_error(ErrorCode::Unavailable, "node {} has not started activation {} of pg {}",
                    context_.self.node_id, activation, replica_.get_pg());
}

Result<void> Membership::check_staged(ActivationId activation) const {
  if (staged_ && staged_->id == activation) return {};
  return make_error(ErrorCode::Sealed, "node {} has sealed activation {} of pg {}",
                    context_.self.node_id, activation, replica_.get_pg());
}

bool Membership::can_read_while_sealed(std::string_view key) const {
  if (!is_retained_ || !context_.services.has_read_lease()) return false;
  if (key == kAllKeys) return !replica_.has_undecided_entries();
  return replica_.find_pending_version(key) == nullptr && !replica_.has_staged_version(key);
}

void Membership::set_members(std::vector<Member> members, Epoch epoch) {
  members_ = std::move(members);
  if (members_.empty()) is_retained_ = false;
  seal_through({epoch, 0});
}

void Membership::seal_through(ActivationId activation) {
  sealed_through_ = std::max(sealed_through_, activation);
  if (staged_ && staged_->id <= sealed_through_) staged_.reset();
  if (!active_member_ || active_member_->get_context().activation.id > sealed_through_) return;
  spdlog::debug("pg {}: sealed activation {}", replica_.get_pg(),
                active_member_->get_context().activation.id);
  is_retained_ = active_member_->is_writable() && !members_.empty();
  std::exchange(active_member_, nullptr)->fail_requests();
  on_change_();
}

void Membership::apply_record(const PgRecord& record) {
  const Activation& latest = record.get_latest_activation();
  seal_through(latest.id.get_predecessor());
  replica_.apply_record(record);
  if (!staged_ || staged_->id != latest.id) return;

  spdlog::debug("pg {}: started activation {} after sequence number {}", replica_.get_pg(),
                latest.id, latest.start_after);
  ActivationContext activation_context{context_, replica_, latest,
                                       [this, id = latest.id] { seal_through(id); }};
  active_member_ = std::make_unique<ActiveMember>(std::move(activation_context),
                                                  std::move(staged_->undecided_keys));
  staged_.reset();
  is_retained_ = false;
  active_member_->run_maintenance();
  on_change_();
}

Task<Result<SealReply>> Membership::handle_peering_request(SealRequest request) {
  seal_through(request.record.get_latest_activation().id);
  replica_.apply_record(request.record);
  const ReplicaState& state = replica_.get_state();
  if (state.activation != request.record.writable.id || state.is_truncated()) {
    co_return SealReply{{context_.self, false}};
  }
  SealReply reply{
      {context_.self, true}, state.committed, {state.pending.begin(), state.pending.end()}};
  reply.max_request_time = context_.store.get_max_request_time(request.pg);
  co_return reply;
}

Task<Result<StageReply>> Membership::handle_peering_request(StageRequest request) {
  RECKON_CO_RETURN_IF_ERROR(begin_stage(request));
  if (staged_->undecided_keys) co_return StageReply{};
  RECKON_CO_RETURN_IF_ERROR(check_space());
  const bool defers_rows = should_defer_request_rows(request);
  if (!defers_rows) RECKON_CO_RETURN_IF_ERROR(co_await fetch_request_rows(request));

  context_.store.add_stage(request.pg,
                           {request.activation.id, request.committed, std::move(request.tail),
                            request.record.writable.id, list_former_ends(request),
                            defers_rows ? request.max_request_time : std::nullopt,
                            context_.map->find_pool(request.pg.pool)->pg_count});
  StageReply reply{replica_.get_intact_claims()};
  reply.ranges.add(SequenceRange{request.committed, request.activation.start_after});
  RECKON_CO_RETURN_IF_ERROR(co_await sync_stage());
  co_return reply;
}

Result<void> Membership::check_space() {
  if (!context_.store.get_usage().is_out_of_space) return {};
  has_lacked_space_ = true;
  return make_error(ErrorCode::NoSpace, "node {} has no disk space for a stage of pg {}",
                    context_.self.node_id, replica_.get_pg());
}

Task<Result<void>> Membership::sync_stage() {
  const Future<Result<void>> result;
  TaskScope scope;
  context_.store.sync_changes([on_done = result.get_callback()] { on_done(Result<void>()); });
  scope.spawn(forward_result(wait_for_space_error(), result.get_callback()));
  co_return co_await result;
}

Task<Result<void>> Membership::wait_for_space_error() {
  while (true) {
    co_await sleep_for(context_.scheduler, context_.options.peer_timeout);
    RECKON_CO_RETURN_IF_ERROR(check_space());
  }
}

bool Membership::seal_if_space_is_free() {
  if (!has_lacked_space_ || !active_member_ || context_.store.get_usage().is_out_of_space)
    return false;
  has_lacked_space_ = false;
  const Activation& activation = active_member_->get_context().activation;
  if (!activation.lacks_space) return false;
  seal_through(activation.id);
  return true;
}

// Staging the same attempt again has no further effect, so the primary can repeat the request.
Result<void> Membership::begin_stage(const StageRequest& request) {
  const ActivationId id = request.activation.id;
  const ActivationId predecessor = request.record.writable.id;
  if (members_.empty() || request.activation.members != members_) {
    return make_error(ErrorCode::NotPgOwner, "pg {} has another replica set at epoch {}",
                      request.pg, context_.map->get_epoch());
  }
  if (id <= sealed_through_ || id <= replica_.get_record().get_latest_activation().id ||
      predecessor < std::max(replica_.get_record().writable.id, replica_.get_state().activation)) {
    RECKON_COUNT_EVENT("pg_stale_stage_refused");
    return make_error(ErrorCode::Sealed, "attempt {} of pg {} is superseded", id, request.pg);
  }

  seal_through(id.get_predecessor());
  replica_.apply_record(request.record);
  replica_.apply_watermark(predecessor, request.committed);
  if (!staged_ || staged_->id != id) staged_ = {id};
  last_staged_members_ = members_;
  if (!request.activation.is_writable(get_replica_count(*context_.map, request.pg))) {
    RECKON_COUNT_EVENT("pg_read_only_staged");
    staged_->undecided_keys.emplace();
    for (const LogEntry& entry : request.tail) {
      if (entry.outcome != MutationOutcome::Applied) continue;
      if (!is_key_in_pg(*context_.map, request.pg, entry.object.key)) continue;
      staged_->undecided_keys->insert(entry.object.key);
    }
  }
  return {};
}

bool Membership::should_defer_request_rows(const StageRequest& request) const {
  const Sequence committed = replica_.get_state().committed;
  return request.max_request_time &&
         committed < (request.request_rows ? request.request_rows->after : request.committed);
}

// Adds the rows above the store's watermark.
Task<Result<void>> Membership::fetch_request_rows(const StageRequest& request) {
  while (!staged_->running_fetch.expired()) {
    co_await sleep_for(context_.scheduler, kFetchPollInterval);
    RECKON_CO_RETURN_IF_ERROR(check_staged(request.activation.id));
  }
  const auto running_fetch = std::make_shared<std::monostate>();
  staged_->running_fetch = running_fetch;
  const Sequence purge_floor = replica_.get_state().purge_floor;
  if (std::exchange(staged_->fetch_purge_floor, purge_floor) != purge_floor) {
    staged_->fetched_through = 0;
  }
  Sequence after = std::max(replica_.get_state().committed, staged_->fetched_through);
  const auto add_rows = [&](Sequence end, FetchRequestRowsReply page) -> Result<void> {
    RECKON_RETURN_IF_ERROR(check_staged(request.activation.id));
    // A higher floor may have emptied the store, and with it the rows below `after`.
    if (replica_.get_state().purge_floor != purge_floor) {
      return make_error(ErrorCode::Unavailable, "the purge floor of pg {} rose", request.pg);
    }
    std::erase_if(page.rows, [&](const RequestRow& row) { return row.sequence <= after; });
    staged_->fetched_through = after = std::max(after, end);
    context_.store.raise_request_floor(page.request_floor);
    context_.store.add_requests(request.pg, std::move(page.rows));
    return {};
  };
  if (request.request_rows && request.request_rows->after <= after) {
    RECKON_COUNT_EVENT("pg_request_rows_staged");
    co_return add_rows(request.committed, request.request_rows->reply);
  }
  const FetchRequestRowsRequest fetch{{request.pg, request.record, request.committed}, after};
  co_return co_await fetch_request_pages(context_, request.log_source, fetch, add_rows);
}

}  // namespace reckon
