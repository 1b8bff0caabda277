#include "pg/replica_comparer.h"

#include "common/event_counter.h"

namespace reckon {

ReplicaComparer::ReplicaComparer(PgContext& context, PgTable& pgs)
    : context_(context), pgs_(pgs), reconciler_(context) {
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
  if (std::exchange(scrub_count_, scrub_count) == scrub_count) return;
  for (const PgId id : pgs_.list_pgs([](const Pg& pg) { return pg.is_primary(); })) {
    due_pgs_.insert(id);
  }
}

const ActivationContext* ReplicaComparer::find_activation(PgId id) const {
  Pg* const pg = pgs_.find_pg(id);
  if (pg == nullptr || !pg->is_active()) return nullptr;
  const ActiveMember& member = *pg->get_membership().get_active_member();
  return member.is_writable() ? &member.get_context() : nullptr;
}

Task<void> ReplicaComparer::compare_due_pgs() {
  const std::set<PgId> ids = due_pgs_;
  for (const PgId id : ids) {
    const Pg* const pg = pgs_.find_pg(id);
    if (pg != nullptr && pg->is_primary()) {
      if (const bool is_equal = co_await compare_members(id); !is_equal) continue;
    }
    due_pgs_.erase(id);
    differing_pgs_.erase(id);
  }
}

Task<bool> ReplicaComparer::compare_members(PgId id) {
  for (size_t index = 1;; ++index) {
    const ActivationContext* const active = find_activation(id);
    if (active == nullptr || !active->is_primary() || reconciler_.is_running(id)) co_return false;
    if (index >= active->activation.members.size() || !active->has_whole_history()) co_return true;

    const NodeId member = active->activation.members[index].node_id;
    const CompareReplicaRequest request{active->get_view(), context_.store.get_contents(id).digest};
    // On the channel of the appends, the request arrives before any later watermark.
    const auto reply =
        co_await context_.call_peer(member, request, {context_.options.peer_timeout});
    if (!reply) co_return false;
    RECKON_COUNT_EVENT("pg_replicas_compared");
    if (!reply->is_different) continue;
    RECKON_COUNT_EVENT("pg_replicas_differed");
    differing_pgs_.insert(id);
    reconciler_.start_reconciliation(request.view, member);
    co_return false;
  }
}

Result<CompareReplicaRequest::Reply> ReplicaComparer::handle_request(
    const CompareReplicaRequest& request) {
  const auto& [id, record, committed] = request.view;
  const ActivationContext* const active = find_activation(id);
  if (active != nullptr) active->replica.apply_watermark(record.writable.id, committed);
  if (active == nullptr || active->activation.id != record.writable.id ||
      active->get_committed() != committed || reconciler_.is_running(id)) {
    return make_error(ErrorCode::Unavailable, "node {} cannot compare pg {} at sequence number {}",
                      context_.self.node_id, id, committed);
  }
  const bool is_different =
      active->has_whole_history() && context_.store.get_contents(id).digest != request.digest;
  if (is_different) reconciler_.start_reconciliation(request.view, active->get_primary());
  return CompareReplicaRequest::Reply{is_different};
}

}  // namespace reckon
