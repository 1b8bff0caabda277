#include "pg/peering/peering.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "common/event_counter.h"
#include "map/placement.h"
#include "pg/context/entry_group.h"
#include "pg/holders/holder_service.h"

namespace reckon {
namespace {

constexpr Duration kInitialRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 1s;
// Replaces `stage_request_row_count` for a receiver without a direct connection, which may need a
// search for a relay before it can fetch any row (P9).
constexpr size_t kUnconnectedStageRowCount = 8192;
// Most nodes that are down never answer, and the next attempt may find a member that is up again.
constexpr Duration kDownMemberSealTimeout = 250ms;
// A node logs a pg for which a request has waited this long, but only one in each interval.
constexpr Duration kSlowPeeringThreshold = 3s;
constexpr Duration kPeeringWarningInterval = 1s;

// A node may be down and yet answer, as one with a stalled disk does, since a seal needs no write.
// Such a member is asked only if the pg is otherwise blocked, and if its reply alone is a quorum.
std::set<NodeId> list_members_to_seal(const ClusterMap& map, const PgRecord& record) {
  std::set<NodeId> node_ids;
  if (!has_up_seal_quorum(map, record.writable)) {
    for (const Member& member : record.writable.members) {
      if (map.get_liveness(member.node_id).boot_id == member.boot_id &&
          !is_store_lost(map, member.node_id, member.store_id)) {
        node_ids.insert(member.node_id);
      }
    }
  }
  for (const Activation* const activation : {&record.writable, &record.get_latest_activation()}) {
    for (const Member& member : activation->members) {
      if (is_store_up(map, member.node_id, member.store_id)) node_ids.insert(member.node_id);
    }
  }
  return node_ids;
}

// Returns whether the two records agree in every field that the swap compares.
bool have_equal_swap_conditions(const PgRecord& left, const PgRecord& right) {
  return left.get_latest_activation().id == right.get_latest_activation().id &&
         left.purge_floor == right.purge_floor;
}

// Large entries would delay the pings and small appends on Channel::Data.
template <typename Entries>
Channel choose_entry_channel(const Entries& entries) {
  size_t size_bytes = 0;
  for (const LogEntry& entry : entries) size_bytes += entry.object.data.size();
  return choose_channel(size_bytes);
}

}  // namespace

void Peering::start_attempts() {
  stop_attempts();
  tasks_.spawn(run_attempts());
}

bool Peering::is_pg_lost() const {
  return has_read_record_ &&
         are_all_members_lost(*context_.map, membership_.get_replica().get_record().writable);
}

void Peering::set_urgent(bool is_urgent) {
  if (!is_urgent) return urgency_.reset();
  if (urgency_) return;
  urgency_ = std::make_unique<Urgency>(context_.scheduler);
  start_step(step_);
  schedule_warning();
  delay_timer_.start(0s, delay_end_.get_callback());
}

void Peering::start_step(Step step, std::optional<NodeId> peer) {
  step_ = step;
  if (urgency_) urgency_->trace.start_step(step, context_.scheduler.get_time(), peer);
}

void Peering::schedule_warning() {
  urgency_->timer.start(kSlowPeeringThreshold, [this] {
    schedule_warning();
    const std::vector<Member>& members = membership_.get_members();
    if (members.empty() || members.front() != context_.self) return;
    RECKON_COUNT_EVENT("pg_slow_peering");
    const MonotonicTime now = context_.scheduler.get_time();
    if (now < context_.next_peering_warning_time) return;
    context_.next_peering_warning_time = now + kPeeringWarningInterval;
    spdlog::warn("slow peering: pg={} epoch={} members={} concurrent_attempts={} {}", get_pg(),
                 context_.map->get_epoch(),
                 fmt::join(std::views::transform(members, &Member::node_id), ","),
                 context_.urgent_window.get_in_flight_count(), urgency_->trace.format_steps(now));
  });
}

Task<void> Peering::run_attempts() {
  // A node often applies several epochs in one loop iteration; only the last needs an attempt.
  co_await sleep_for(context_.scheduler, 0s);
  Backoff backoff(kInitialRetryDelay, kMaxRetryDelay);
  while (true) {
    Result<void> result = co_await run_attempt(/*lacks_space=*/false);
    // The member that has refused the stage seals this activation once it has space.
    if (has_error_code(result, ErrorCode::NoSpace))
      result = co_await run_attempt(/*lacks_space=*/true);
    if (result) co_return;
    RECKON_COUNT_EVENT("pg_peering_attempt_failed");
    has_failed_ = true;
    spdlog::debug("pg {}: peering attempt failed: {}", get_pg(), result.error().message);
    if (urgency_) urgency_->trace.record_failure(result.error());
    start_step(Step::Backoff);
    co_await sleep_for(context_.scheduler, backoff.get_next_delay(context_.scheduler));
  }
}

Task<Result<void>> Peering::run_attempt(bool lacks_space) {
  // Only commit_activation() may start an activation, even if an earlier attempt wins late.
  membership_.seal_through({context_.map->get_epoch(), attempt_count_});
  // A retained member knows the recorded members, and usually the current purge floor.
  const bool knows_members = membership_.is_retained();
  Admission admission;
  if (!knows_members) {
    co_await wait_for_admission(admission);
    RECKON_CO_RETURN_IF_ERROR(co_await refresh_record());
  }
  const bool is_delayed = can_delay_attempt();
  if (is_delayed) {
    admission.permit.release();
    co_await wait_for_pacer();
  }
  co_await wait_for_admission(admission);

  // A record that was read before the delay may be outdated too. It rarely is, and an outdated seal
  // ends only outdated activations, so the seals do not wait for the read.
  const PgRecord known_record = membership_.get_replica().get_record();
  TaskScope link_scope;
  link_scope.spawn(release_admission_at_broken_link(admission));
  TaskScope seal_scope;
  auto seals = start_task(seal_scope, seal_members(known_record));
  // The swap refuses an outdated record, so an urgent first attempt spares the leader the read.
  const bool trusts_record = knows_members && urgency_ && !has_failed_;
  if (trusts_record) {
    connect_to_members();
  } else if (is_delayed || knows_members) {
    RECKON_CO_RETURN_IF_ERROR(co_await refresh_record());
  }
  const PgRecord record = membership_.get_replica().get_record();
  if (!have_equal_swap_conditions(known_record, record)) {
    RECKON_COUNT_EVENT("pg_seals_repeated");
    seal_scope.cancel_all();
    seals = start_task(seal_scope, seal_members(record));
  }
  // A wait for members that are down must not delay the other pgs.
  if (!has_up_seal_quorum(*context_.map, record.writable)) admission.permit.release();
  start_step(Step::Seal);
  Result<std::vector<SealReply>> seal_replies = co_await seals;
  RECKON_CO_RETURN_IF_ERROR(seal_replies);
  const uint32_t replica_count = get_replica_count(*context_.map, get_pg());
  const StageRequest stage = plan_stage(record, *seal_replies, lacks_space);
  Result<std::vector<RangeSet>> member_ranges =
      co_await stage_members(stage, *seal_replies, admission);
  RECKON_CO_RETURN_IF_ERROR(member_ranges);
  link_scope.cancel_all();

  // Staging a successor seals its predecessor too.
  std::vector<Member> sealed_members = stage.activation.members;
  for (const SealReply& reply : *seal_replies) {
    if (std::ranges::count(sealed_members, reply.response.member) == 0) {
      sealed_members.push_back(reply.response.member);
    }
  }
  const bool sends_count = context_.map->get_feature_level() >= kRelease05FeatureLevel;
  co_return co_await commit_activation(
      {get_pg(), record.get_latest_activation().id, stage.activation, std::move(*member_ranges),
       std::move(sealed_members), record.purge_floor, sends_count ? replica_count : 0},
      admission);
}

// The handshakes with new members then overlap the steps before the stage.
void Peering::connect_to_members() {
  Transport& transport = context_.messenger.get_transport();
  for (const Member& member : std::span(membership_.get_members()).subspan(1)) {
    transport.connect(context_.get_destination(member.node_id), Channel::Data);
  }
}

Task<Result<void>> Peering::refresh_record() {
  if (urgency_) connect_to_members();
  start_step(Step::Record);
  const Result<PgRecord> record = co_await context_.services.read_pg_record({get_pg()});
  RECKON_CO_RETURN_IF_ERROR(record);
  has_read_record_ = true;
  membership_.apply_record(*record);
  co_return {};
}

// Requires that all members but one remain. They serve the reads, and each is a seal quorum.
bool Peering::can_delay_attempt() const {
  const PgRecord& record = membership_.get_replica().get_record();
  const std::vector<Member>& members = membership_.get_members();
  if (urgency_ || record.read_only || members.size() != record.writable.members.size()) {
    return false;
  }
  const size_t remaining_count = std::ranges::count_if(members, [&](const Member& member) {
    return std::ranges::count(record.writable.members, member) > 0;
  });
  return remaining_count > 0 && remaining_count + 1 >= members.size();
}

Task<void> Peering::wait_for_pacer() {
  RECKON_COUNT_EVENT("pg_peering_delayed");
  start_step(Step::Pacer);
  delay_end_ = {};
  delay_timer_.start(context_.peering_pacer.reserve_delay(context_.map->get_nodes().size()),
                     delay_end_.get_callback());
  co_await delay_end_;
}

Task<void> Peering::wait_for_admission(Admission& admission, bool has_priority) {
  while (!admission.permit.is_granted()) {
    start_step(Step::Window);
    admission.permit.release();
    admission.window = urgency_ ? &context_.urgent_window : &context_.background_window;
    delay_end_ =
        admission.permit.acquire(*admission.window, context_.scheduler.get_time(), has_priority);
    co_await delay_end_;
    admission.grant_time = context_.scheduler.get_time();
  }
}

// Otherwise the pgs behind a small window would find their broken links one after another, and each
// would wait for all those searches for a relay (P9). In congestion, working links stall too.
Task<void> Peering::release_admission_at_broken_link(Admission& admission) {
  Transport& transport = context_.messenger.get_transport();
  const auto is_stalled = [&](const Member& member) {
    return member.node_id != context_.self.node_id &&
           transport.is_stalled(
               transport.connect(context_.get_destination(member.node_id), Channel::Data));
  };
  while (true) {
    co_await sleep_for(context_.scheduler, context_.options.optional_seal_timeout);
    if (urgency_ && admission.permit.is_granted() &&
        context_.messenger.get_timeout_extension() <= CallRouter::kStallCheckDelay &&
        std::ranges::any_of(membership_.get_members(), is_stalled)) {
      RECKON_COUNT_EVENT("pg_peering_left_window");
      admission.permit.release();
    }
  }
}

template <typename Request>
Future<Result<typename Request::Reply>> Peering::call_member(TaskScope& scope, NodeId peer,
                                                             const Request& request,
                                                             Duration timeout, Channel channel) {
  if (peer == context_.self.node_id) {
    return start_task(scope, membership_.handle_peering_request(request));
  }
  return context_.call_peer(peer, request,
                            {.timeout = timeout, .channel = channel, .waits_for_transfer = true});
}

Task<Result<SealReply>> Peering::seal_member(NodeId peer, SealRequest request) {
  TaskScope scope;
  // The reply probably has the same pending entries.
  const Channel channel = choose_entry_channel(membership_.get_replica().get_state().pending);
  const Duration timeout = context_.map->get_liveness(peer).is_up ? context_.options.peering_timeout
                                                                  : kDownMemberSealTimeout;
  co_return co_await call_member(scope, peer, request, timeout, channel);
}

// Each seal saves the wait for that member's lease. But a former member may have failed, and no new
// replica set would then end the wait for it. A current member that stays silent is reported in the
// stage. A slow node has no lease, so only a quorum waits for it.
Task<Result<std::vector<SealReply>>> Peering::seal_members(PgRecord record) {
  if (const ActivationId id = record.get_latest_activation().id;
      id.epoch > context_.map->get_epoch()) {
    co_return make_error(ErrorCode::Unavailable, "activation {} is from a later epoch", id);
  }
  const SealRequest request{get_pg(), context_.self.node_id, context_.map->get_stamp(), record};
  const std::set<NodeId> node_ids = list_members_to_seal(*context_.map, record);
  std::set<NodeId> pending_ids = node_ids;
  std::vector<SealReply> replies;
  std::vector<SealResponse> responses;
  const auto has_quorum = [&] { return is_seal_quorum(*context_.map, record.writable, responses); };

  const Future<> completion;
  Timer timer(context_.scheduler);
  const auto check_completion = [&] {
    const auto is_optional = [&](NodeId id) {
      return !timer.is_running() || context_.map->get_liveness(id).is_slow;
    };
    if (pending_ids.empty() || (std::ranges::all_of(pending_ids, is_optional) && has_quorum())) {
      completion.get_callback()();
    }
  };
  timer.start(context_.options.optional_seal_timeout, [&] {
    if (urgency_ && !has_quorum()) ping_new_members(node_ids);
    check_completion();
  });
  TaskScope scope;
  for (const NodeId node_id : node_ids) {
    scope.spawn(
        forward_result(seal_member(node_id, request), [&, node_id](Result<SealReply> reply) {
          if (reply) responses.push_back(replies.emplace_back(std::move(*reply)).response);
          pending_ids.erase(node_id);
          check_completion();
        }));
  }
  if (!pending_ids.empty()) co_await completion;

  if (has_quorum()) co_return replies;
  RECKON_COUNT_EVENT("pg_seal_quorum_missing");
  co_return make_error(ErrorCode::Unavailable,
                       "too few members of activation {} replied to the seal", record.writable.id);
}

// While a seal waits for a relay, the broken links that the stage needs are found too (P9).
void Peering::ping_new_members(const std::set<NodeId>& former_ids) {
  for (const Member& member : std::span(membership_.get_members()).subspan(1)) {
    if (former_ids.contains(member.node_id)) continue;
    std::ignore =
        context_.call_peer(member.node_id, PingRequest{}, {context_.options.peering_timeout});
  }
}

StageRequest Peering::plan_stage(const PgRecord& record, std::vector<SealReply>& seal_replies,
                                 bool lacks_space) {
  StageRequest request{get_pg(), context_.self.node_id, context_.map->get_stamp(), record};
  if (record.writable.members.empty() && record.reset_floor > 0) {
    // The first activation after a reset, which has no request row to fetch.
    request.committed = record.reset_floor;
    request.request_rows.emplace();
  } else if (!seal_replies.empty()) {
    request.committed =
        std::ranges::max_element(seal_replies, {}, &SealReply::committed)->committed;
    SealReply& longest = *std::ranges::max_element(seal_replies, {}, &SealReply::get_end);
    request.log_source = longest.response.member.node_id;
    request.max_request_time = longest.max_request_time;
    request.tail = std::move(longest.pending);
    request.tail.erase(request.tail.begin(),
                       request.tail.begin() + (request.committed - longest.committed));
    request.tail.resize(count_committable_entries(request.tail, request.tail.size()));
  }
  if (!request.tail.empty()) RECKON_COUNT_EVENT("pg_tail_staged");

  request.activation = {{context_.map->get_epoch(), ++attempt_count_},
                        membership_.get_members(),
                        request.committed,
                        lacks_space};
  if (request.activation.is_writable(get_replica_count(*context_.map, get_pg()))) {
    request.activation.start_after += request.tail.size();
  }
  return request;
}

// Spares `receiver` a round trip to the log source, and often a handshake.
StageRequest Peering::attach_request_rows(StageRequest request, NodeId receiver,
                                          const std::vector<SealReply>& seal_replies) const {
  const auto get_watermark = [&](NodeId id) {
    const auto reply = std::ranges::find(
        seal_replies, id, [](const SealReply& seal) { return seal.response.member.node_id; });
    return reply == seal_replies.end() ? Sequence{0} : reply->committed;
  };
  const SequenceRange range{get_watermark(receiver), request.committed};
  if (range.after == range.through || get_watermark(context_.self.node_id) < request.committed ||
      membership_.get_replica().get_state().committed < request.committed) {
    return request;
  }
  const bool is_connected =
      receiver == context_.self.node_id || context_.messenger.get_transport().is_connected(
                                               context_.get_destination(receiver), Channel::Data);
  FetchRequestRowsReply page = list_request_rows(
      context_.store, request.pg, range,
      is_connected ? context_.options.stage_request_row_count : kUnconnectedStageRowCount);
  if (!page.has_more && page.missing_sequences.is_empty()) {
    request.request_rows = {range.after, std::move(page)};
  }
  return request;
}

// Repeats unanswered requests within the attempt, because every attempt leaves a stage on disk.
Task<Result<std::vector<RangeSet>>> Peering::stage_members(
    const StageRequest& request, const std::vector<SealReply>& seal_replies, Admission& admission) {
  const std::vector<Member>& members = request.activation.members;
  const Duration timeout = context_.options.peering_timeout;
  const Channel channel = choose_entry_channel(request.tail);
  TaskScope scope;
  std::vector<Future<Result<StageReply>>> calls;
  calls.reserve(members.size());
  for (const Member& member : members) {
    calls.push_back(call_member(scope, member.node_id,
                                attach_request_rows(request, member.node_id, seal_replies), timeout,
                                channel));
  }

  std::vector<RangeSet> member_ranges;
  for (size_t index = 0; index < members.size(); ++index) {
    start_step(Step::Stage, members[index].node_id);
    Result<StageReply> reply = co_await calls[index];
    for (Backoff backoff(kInitialRetryDelay, kMaxRetryDelay); is_unanswered(reply);) {
      // A silent member must not delay the pgs that it is not in.
      admission.permit.release();
      co_await sleep_for(context_.scheduler, backoff.get_next_delay(context_.scheduler));
      reply =
          co_await call_member(scope, members[index].node_id,
                               attach_request_rows(request, members[index].node_id, seal_replies),
                               context_.options.transfer_timeout, channel);
    }
    RECKON_CO_RETURN_IF_ERROR(reply);
    member_ranges.push_back(std::move(reply->ranges));
  }
  co_return member_ranges;
}

Task<Result<void>> Peering::commit_activation(const ActivatePgRequest& request,
                                              Admission& admission) {
  // An attempt that has left the window has already waited for its turn, and is almost done (P9).
  co_await wait_for_admission(admission, /*has_priority=*/true);
  start_step(Step::Swap);
  Result<PgRecord> record = co_await context_.services.activate_pg(request);
  for (Backoff backoff(kInitialRetryDelay, kMaxRetryDelay); !record;) {
    if (urgency_) urgency_->trace.record_failure(record.error());
    co_await sleep_for(context_.scheduler, backoff.get_next_delay(context_.scheduler));
    record = co_await context_.services.activate_pg(request);
  }
  admission.window->record_sample({admission.grant_time, context_.scheduler.get_time()});
  membership_.apply_record(*record);
  if (membership_.get_active_member() != nullptr) co_return {};
  RECKON_COUNT_EVENT("pg_swap_lost");
  co_return make_error(ErrorCode::Sealed, "attempt {} lost or was sealed", request.activation.id);
}

}  // namespace reckon
