#include "monitor/admin/copy_survey.h"

#include "monitor/admin/slot_survey.h"
#include "monitor/node_caller.h"
#include "monitor/pg_records/pg_health.h"
#include "protocol/replica_messages.h"

namespace reckon {
namespace {

// Bounds the time for which one request holds the loop of the node or of the leader.
constexpr size_t kMaxSummaryCount = 512;

// Returns whether a member has every entry of the writable activation. `replica` was summarized
// after `record` was read.
bool has_intact_log(const PgRecord& record, const ReplicaSummary& replica) {
  // A member on an old disk lacks entries that another has reported.
  Sequence end = replica.pending.through;
  for (const Holder& holder : record.holders) {
    if (!holder.ranges.is_empty()) end = std::max(end, holder.ranges.ranges.back().through);
  }
  return replica.has_whole_log(std::max(record.writable.id, replica.activation)) &&
         replica.list_intact_ranges().get_missing({record.writable.start_after, end}).is_empty();
}

void record_locators(CopySurvey& survey, Member holder, const ReplicaSummary& replica) {
  const Activation& activation = survey.records.at(replica.pg).writable;
  // The rebuild of an index removes the claims of lost rows, also after `start_after`.
  const Sequence history_end = std::max(activation.start_after, replica.pending.after);
  const SurveyedLocators locators{replica.locator_digest,
                                  activation.find_member(holder.store_id) != nullptr &&
                                      replica.has_whole_log(activation.id) &&
                                      replica.claims.get_prefix_end() >= history_end,
                                  replica.pending.after};
  // A member with a lower watermark may still have a locator whose shards are partly collected.
  const auto get_rank = [](const SurveyedLocators& entry) {
    return std::tuple(entry.has_whole_history, entry.has_whole_history ? entry.committed : 0,
                      entry.digest.version_count);
  };
  SurveyedLocators& best = survey.locators[replica.pg];
  if (get_rank(locators) > get_rank(best)) {
    best.digest = locators.digest;
    best.has_whole_history = locators.has_whole_history;
    best.committed = locators.committed;
    if (best.has_whole_history) best.replicas = {holder};
  }
  if (!best.has_whole_history && locators.digest.version_count > 0) best.replicas.push_back(holder);
}

// Reduces the holder on node `id` in each of `pgs` to what it confirms. Returns whether that is
// everything.
Task<bool> verify_holder(const MonitorContext& context, CopySurvey& survey, NodeId id,
                         std::vector<PgId> pgs) {
  const NodeInfo& node = *survey.map->find_node(id);
  std::set<PgId> unverified_pgs(pgs.begin(), pgs.end());
  bool has_all_ranges = true;
  for (std::span<const PgId> rest = pgs; !rest.empty();) {
    const std::span<const PgId> page = rest.first(std::min(rest.size(), kMaxSummaryCount));
    rest = rest.subspan(page.size());
    SummarizeReplicasRequest request{{page.begin(), page.end()}};
    const auto reply = co_await call_node(context, {id, node.address}, std::move(request),
                                          {2 * context.options.probe_timeout, Channel::Control});
    if (!reply || reply->store_id != node.store_id) break;
    for (const ReplicaSummary& replica : reply->replicas) {
      if (!unverified_pgs.contains(replica.pg)) continue;
      PgRecord& record = survey.records.at(replica.pg);
      if (survey.slot_tables.contains(replica.pg)) {
        record_locators(survey, {id, node.store_id}, replica);
      }
      if (record.writable.find_member(node.store_id) && !has_intact_log(record, replica)) continue;
      unverified_pgs.erase(replica.pg);
      RangeSet& ranges =
          std::ranges::find(record.holders, node.store_id, &Holder::store_id)->ranges;
      const RangeSet intact_ranges = replica.list_intact_ranges();
      has_all_ranges &= intact_ranges.contains(ranges);
      ranges = ranges.get_intersection(intact_ranges);
    }
  }
  for (const PgId pg : unverified_pgs) {
    std::erase_if(survey.records.at(pg).holders,
                  [&](const Holder& holder) { return holder.store_id == node.store_id; });
  }
  const bool is_verified = has_all_ranges && unverified_pgs.empty();
  co_return is_verified;
}

}  // namespace

Task<CopySurvey> survey_copies(const MonitorContext& context, std::set<NodeId> node_ids) {
  CopySurvey survey{context.state.get_map()};
  std::map<NodeId, std::vector<PgId>> pgs_by_node;
  const auto is_selected = [&](const auto& holder) { return node_ids.contains(holder.node_id); };
  co_await context.scan_pg_records(survey.map, [&](PgId pg, const PgRecord& record) {
    const SlotTable* const table = context.state.get_slot_tables().find_table(pg);
    if (std::ranges::any_of(list_slot_holders(table), is_selected)) {
      survey.slot_tables.emplace_hint(survey.slot_tables.end(), pg, *table);
    } else if (std::ranges::none_of(record.holders, is_selected)) {
      return;
    }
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
    calls.emplace(id, start_task(scope, verify_holder(context, survey, id, std::move(pgs))));
  }
  for (const auto& [id, call] : calls) {
    survey.asked_nodes.insert(id);
    if (!co_await call) survey.unverified_nodes.insert(id);
  }
  co_await survey_slots(context, survey);
  for (const NodeId id : node_ids) {
    survey.asked_nodes.erase(id);
    survey.unverified_nodes.erase(id);
  }
  co_return survey;
}

Task<void> visit_surveyed_records(
    const MonitorContext& context, const CopySurvey& survey,
    std::function<void(PgId, const PgRecord&, const SlotTable*)> visit) {
  size_t visited_count = 0;
  for (const auto& [pg, record] : survey.records) {
    if (++visited_count % kMaxSummaryCount == 0) co_await sleep_for(context.scheduler, 1us);
    const auto table = survey.slot_tables.find(pg);
    visit(pg, record, table == survey.slot_tables.end() ? nullptr : &table->second);
  }
}

}  // namespace reckon
