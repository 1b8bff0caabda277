#include "monitor/admin/copy_survey.h"

#include "monitor/node_caller.h"
#include "protocol/replica_messages.h"

namespace reckon {
namespace {

// Bounds the time for which one request holds the loop of the node or of the leader.
constexpr size_t kMaxSummaryCount = 512;

// `replica` was summarized after `record` was read.
bool has_recorded_data(const PgRecord& record, const Holder& holder,
                       const ReplicaSummary& replica) {
  RangeSet ranges = replica.intact_claims;
  ranges.add(replica.pending);
  for (const StageSummary& stage : replica.stages) ranges.add(stage.tail);
  if (!ranges.contains(holder.ranges)) return false;
  const Activation& activation = record.writable;
  if (activation.find_member(holder.store_id) == nullptr) return true;

  // A member on an old disk lacks entries that another has reported.
  for (const Holder& other : record.holders) {
    const RangeSet reported = other.ranges.get_intersection(
        {{{activation.start_after, std::numeric_limits<Sequence>::max()}}});
    if (!ranges.contains(reported)) return false;
  }
  return replica.has_whole_log(std::max(activation.id, replica.activation));
}

// Removes node `id` from the records of those of `pgs` that it does not confirm. Returns whether it
// confirmed all.
Task<bool> verify_holder(const MonitorContext& context, const FailureDetector& detector,
                         CopySurvey& survey, NodeId id, std::vector<PgId> pgs) {
  const NodeInfo& node = *survey.map->find_node(id);
  std::set<PgId> unverified_pgs(pgs.begin(), pgs.end());
  for (std::span<const PgId> rest = pgs; !rest.empty();) {
    const std::span<const PgId> page = rest.first(std::min(rest.size(), kMaxSummaryCount));
    rest = rest.subspan(page.size());
    SummarizeReplicasRequest request{{page.begin(), page.end()}};
    const auto reply = co_await call_node(context, {id, node.address}, std::move(request),
                                          {2 * context.options.probe_timeout, Channel::Control});
    if (has_error_code(reply, ErrorCode::ProtocolError)) {
      const FailureDetector::Heartbeat* const heartbeat = detector.find_heartbeat(id);
      if (heartbeat != nullptr && !heartbeat->report.has_corrupt_objects) co_return true;
    }
    if (!reply || reply->store_id != node.store_id) break;
    for (const ReplicaSummary& replica : reply->replicas) {
      if (!unverified_pgs.contains(replica.pg) || reply->corrupt_pgs.contains(replica.pg)) continue;
      const PgRecord& record = survey.records.at(replica.pg);
      if (has_recorded_data(record, *record.find_holder(node.store_id), replica)) {
        unverified_pgs.erase(replica.pg);
      }
    }
  }
  for (const PgId pg : unverified_pgs) {
    std::erase_if(survey.records.at(pg).holders,
                  [&](const Holder& holder) { return holder.store_id == node.store_id; });
  }
  co_return unverified_pgs.empty();
}

}  // namespace

Task<CopySurvey> survey_copies(const MonitorContext& context, const FailureDetector& detector,
                               std::set<NodeId> node_ids) {
  CopySurvey survey{context.state.get_map()};
  std::map<NodeId, std::vector<PgId>> pgs_by_node;
  const auto is_selected = [&](const Holder& holder) { return node_ids.contains(holder.node_id); };
  co_await context.scan_pg_records(survey.map, [&](PgId pg, const PgRecord& record) {
    if (std::ranges::none_of(record.holders, is_selected)) return;
    survey.records.emplace_hint(survey.records.end(), pg, record);
    for (const Holder& holder : record.holders) {
      if (is_selected(holder) || !is_store_up(*survey.map, holder.node_id, holder.store_id))
        continue;
      pgs_by_node[holder.node_id].push_back(pg);
    }
  });

  TaskScope scope;
  std::map<NodeId, Future<bool>> calls;
  for (auto& [id, pgs] : pgs_by_node) {
    calls.emplace(id,
                  start_task(scope, verify_holder(context, detector, survey, id, std::move(pgs))));
  }
  for (const auto& [id, call] : calls) {
    survey.asked_nodes.insert(id);
    if (!co_await call) survey.unverified_nodes.insert(id);
  }
  co_return survey;
}

Task<void> visit_surveyed_records(const MonitorContext& context, const CopySurvey& survey,
                                  std::function<void(PgId, const PgRecord&)> visit) {
  size_t visited_count = 0;
  for (const auto& [pg, record] : survey.records) {
    if (++visited_count % kMaxSummaryCount == 0) co_await sleep_for(context.scheduler, 1us);
    visit(pg, record);
  }
}

}  // namespace reckon
