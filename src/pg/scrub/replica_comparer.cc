#include "pg/scrub/replica_comparer.h"

#include "common/event_counter.h"
#include "pg/context/layout_check.h"
#include "pg/scrub/superseded_markers.h"
#include "runtime/backoff.h"

namespace reckon {

ReplicaComparer::ReplicaComparer(PgContext& context, PgTable& pgs)
    : context_(context),
      pgs_(pgs),
      next_periodic_time_(context.scheduler.get_time() +
                          apply_jitter(context.scheduler, context.options.purge_interval)),
      reconciler_(context) {
  context.messenger.register_handler<CompareReplicaRequest>(
      {Role::Node}, [this](const CompareReplicaRequest& request, const auto& responder) {
        responder.send_result(handle_request(request));
      });
}

void ReplicaComparer::start_due_comparisons() {
  if (count_due_pgs() > 0 && task_.get_task_count() == 0) task_.spawn(compare_due_pgs());
}

size_t ReplicaComparer::count_due_pgs() {
  update_due_pgs();
  return due_pgs_.size();
}

void ReplicaComparer::update_due_pgs() {
  const uint64_t scrub_count = context_.store.get_statistics().completed_scrub_count;
  const bool has_scrubbed = std::exchange(scrub_count_, scrub_count) != scrub_count;
  const MonotonicTime now = context_.scheduler.get_time();
  const bool is_periodic = now >= next_periodic_time_;
  if (!has_scrubbed && !is_periodic) return;
  if (is_periodic) next_periodic_time_ = now + context_.options.purge_interval;
  for (const PgId id : pgs_.list_pgs([](const Pg& pg) { return pg.is_primary(); })) {
    if (has_scrubbed || has_uncompared_history(id)) due_pgs_.insert(id);
  }
}

bool ReplicaComparer::has_uncompared_history(PgId id) const {
  const Replica& replica = pgs_.find_pg(id)->get_membership().get_replica();
  return replica.get_state().committed > replica.get_record().compared_floor;
}

ActivationContext* ReplicaComparer::find_activation(PgId id) const {
  Pg* const pg = pgs_.find_pg(id);
  if (pg == nullptr || !pg->is_active()) return nullptr;
  ActiveMember& member = *pg->get_membership().get_active_member();
  return member.is_writable() ? &member.get_context() : nullptr;
}

Task<void> ReplicaComparer::compare_due_pgs() {
  const std::set<PgId> ids = due_pgs_;
  for (const PgId id : ids) {
    const Pg* const pg = pgs_.find_pg(id);
    if (pg != nullptr && pg->is_primary()) {
      if (const bool is_equal = co_await compare_members(id); !is_equal) continue;
    }
    for (const PgId child : list_split_results(*context_.map, id)) due_pgs_.insert(child);
    due_pgs_.erase(id);
    differing_pgs_.erase(id);
  }
}

Task<bool> ReplicaComparer::compare_members(PgId id) {
  ActivationContext* active = find_activation(id);
  if (active == nullptr || !active->is_primary() || reconciler_.is_running(id)) co_return false;
  if (!active->has_whole_history()) co_return true;
  if (context_.store.is_migrating(id)) co_return false;

  const CompareReplicaRequest request{active->get_view(), context_.store.get_contents(id).digest};
  std::vector<std::pair<NodeId, Future<Result<CompareReplicaRequest::Reply>>>> replies;
  for (const Member& member : std::span(active->activation.members).subspan(1)) {
    // On the channel of the appends, the request arrives before any later watermark.
    replies.emplace_back(member.node_id, context_.call_peer(member.node_id, request,
                                                            {context_.options.peer_timeout}));
  }
  std::vector<NodeId> differing_members;
  bool is_finished = true;
  bool are_all_equal = true;
  for (const auto& [member, future] : replies) {
    const Result<CompareReplicaRequest::Reply> reply = co_await future;
    is_finished &= reply && !reply->is_different;
    are_all_equal &= reply && reply->is_equal;
    if (!reply) continue;
    RECKON_COUNT_EVENT("pg_replicas_compared");
    if (!reply->is_different) continue;
    RECKON_COUNT_EVENT("pg_replicas_differed");
    differing_members.push_back(member);
  }
  if (!differing_members.empty()) {
    differing_pgs_.insert(id);
    // A random choice keeps a lasting difference with one member from hiding that with another.
    const size_t index = context_.scheduler.generate_random() % differing_members.size();
    if (!reconciler_.is_running(id)) {
      reconciler_.start_reconciliation(request.view, differing_members[index]);
    }
  }
  const Sequence purge_limit = co_await find_purge_limit(context_, request.view);
  active = find_activation(id);
  if (are_all_equal && active != nullptr &&
      active->activation.id == request.view.record.writable.id) {
    const Sequence aged = active->replica.get_aged_watermark(context_.options.min_tombstone_age);
    active->compared_through = std::min(purge_limit, aged);
  }
  co_return is_finished;
}

Result<CompareReplicaRequest::Reply> ReplicaComparer::handle_request(
    const CompareReplicaRequest& request) {
  const auto& [id, record, committed] = request.view;
  const ActivationContext* const active = find_activation(id);
  if (active != nullptr) active->replica.apply_watermark(record.writable.id, committed);
  if (active == nullptr || active->activation.id != record.writable.id ||
      active->get_committed() != committed || reconciler_.is_running(id) ||
      context_.store.is_migrating(id)) {
    return make_error(ErrorCode::Unavailable, "node {} cannot compare pg {} at sequence number {}",
                      context_.self.node_id, id, committed);
  }
  if (!active->has_whole_history()) return CompareReplicaRequest::Reply{};
  const bool is_different = context_.store.get_contents(id).digest != request.digest;
  if (is_different) reconciler_.start_reconciliation(request.view, active->get_primary());
  return CompareReplicaRequest::Reply{is_different, !is_different};
}

}  // namespace reckon
