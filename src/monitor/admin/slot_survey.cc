#include "monitor/admin/slot_survey.h"

#include "monitor/node_caller.h"
#include "protocol/replica_messages.h"
#include "runtime/task_window.h"

namespace reckon {
namespace {

// Bounds the time for which one request holds the loop of the node or of the leader.
constexpr size_t kSlotSurveyPageSize = 512;

using PgsByNode = std::map<NodeId, std::vector<PgId>>;

// Merges the node's replies for the pages of `pgs` into `replies`, until one fails.
template <typename Request>
Task<void> query_node(const MonitorContext& context, Destination node, std::vector<PgId> pgs,
                      typename Request::Reply& replies) {
  for (std::span<const PgId> rest = pgs; !rest.empty();) {
    const std::span<const PgId> page = rest.first(std::min(rest.size(), kSlotSurveyPageSize));
    rest = rest.subspan(page.size());
    Request request{{page.begin(), page.end()}};
    auto reply = co_await call_node(context, node, std::move(request),
                                    {2 * context.options.probe_timeout, Channel::Control});
    if (!reply) break;
    replies.merge(*reply);
  }
}

template <typename Request>
Task<typename Request::Reply> query_nodes(const MonitorContext& context, const ClusterMap& map,
                                          PgsByNode pgs_by_node) {
  typename Request::Reply replies;
  TaskWindow calls(pgs_by_node.size());
  for (auto& [id, pgs] : pgs_by_node) {
    co_await calls.start_task(
        query_node<Request>(context, {id, map.find_node(id)->address}, std::move(pgs), replies));
  }
  co_await calls.wait_until_idle();
  co_return replies;
}

PgsByNode group_pgs_by_primary(const CopySurvey& survey) {
  PgsByNode pgs_by_primary;
  for (const auto& [pg, table] : survey.slot_tables) {
    const std::vector<Member>& members = survey.records.at(pg).get_latest_activation().members;
    if (members.empty() || !is_store_up(*survey.map, members[0].node_id, members[0].store_id))
      continue;
    pgs_by_primary[members[0].node_id].push_back(pg);
  }
  return pgs_by_primary;
}

// Uncollected shards make the digests differ. The count is then weaker evidence, so it only
// confirms what the table says.
bool has_every_shard(const Slot& slot, const ShardSetSummary& set,
                     const SurveyedLocators& surveyed) {
  const VersionDigest locators = surveyed.digest;
  if (surveyed.has_whole_history && locators.version_count == 0) return true;
  return set.store_id == slot.holders.front().store_id && set.corrupt_count == 0 &&
         ((surveyed.has_whole_history && set.digest == locators) ||
          (slot.is_complete && set.digest.version_count >= locators.version_count));
}

}  // namespace

Task<void> survey_slots(const MonitorContext& context, CopySurvey& survey) {
  const ClusterMap& map = *survey.map;
  auto surveys =
      co_await query_nodes<SurveySlotsRequest>(context, map, group_pgs_by_primary(survey));
  PgsByNode sets_by_holder;
  for (const auto& [pg, table] : survey.slot_tables) {
    if (!surveys[pg].intact_slots.empty() || !survey.locators.contains(pg)) continue;
    for (size_t index = 0; index < table.slots.size(); ++index) {
      const auto [node_id, store_id] = table.slots[index].holders.front();
      if (is_store_up(map, node_id, store_id))
        sets_by_holder[node_id].push_back(pg.get_shard_set(index));
    }
  }
  const auto sets =
      co_await query_nodes<SummarizeShardSetsRequest>(context, map, std::move(sets_by_holder));

  size_t visited_count = 0;
  for (auto& [pg, table] : survey.slot_tables) {
    if (++visited_count % kSlotSurveyPageSize == 0) co_await sleep_for(context.scheduler, 1us);
    const SlotSurvey& primary = surveys[pg];
    for (size_t index = 0; index < table.slots.size(); ++index) {
      Slot& slot = table.slots[index];
      if (const auto set = sets.find(pg.get_shard_set(index)); set != sets.end()) {
        slot.is_complete = has_every_shard(slot, set->second, survey.locators.at(pg));
      } else {
        slot.is_complete &=
            primary.table_version == table.version && primary.intact_slots.contains(index);
      }
      const auto [node_id, store_id] = slot.holders.front();
      if (!is_store_up(map, node_id, store_id)) continue;
      (slot.is_complete ? survey.asked_nodes : survey.unverified_nodes).insert(node_id);
    }
  }
}

}  // namespace reckon
