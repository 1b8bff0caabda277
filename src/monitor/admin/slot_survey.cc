#include "monitor/admin/slot_survey.h"

#include <ranges>

#include "monitor/node_caller.h"
#include "protocol/replica_messages.h"
#include "protocol/shard_repair_messages.h"
#include "runtime/task_window.h"

namespace reckon {
namespace {

// Bounds the time for which one request holds the loop of the node or of the leader.
constexpr size_t kSlotSurveyPageSize = 512;
// For a scan of one pg's index and a listing of its shard sets.
constexpr Duration kSetComparisonTimeout = 10s;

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
    if (const std::optional<NodeId> primary = find_up_primary(*survey.map, survey.records.at(pg))) {
      pgs_by_primary[*primary].push_back(pg);
    }
  }
  return pgs_by_primary;
}

// Returns the summaries of the holders at `holder_index` in the slots of `pgs`.
Task<SummarizeShardSetsRequest::Reply> summarize_sets(const MonitorContext& context,
                                                      const CopySurvey& survey,
                                                      const std::vector<PgId>& pgs,
                                                      size_t holder_index) {
  PgsByNode sets_by_holder;
  for (const PgId pg : pgs) {
    const std::vector<Slot>& slots = survey.slot_tables.at(pg).slots;
    for (size_t index = 0; index < slots.size(); ++index) {
      if (holder_index >= slots[index].holders.size()) continue;
      const auto [node_id, store_id] = slots[index].holders[holder_index];
      if (is_store_up(*survey.map, node_id, store_id))
        sets_by_holder[node_id].push_back(pg.get_shard_set(index));
    }
  }
  co_return co_await query_nodes<SummarizeShardSetsRequest>(context, *survey.map,
                                                            std::move(sets_by_holder));
}

// Returns the number of shards on the former holders of each shard set of `pgs`.
Task<std::map<PgId, uint64_t>> count_former_shards(const MonitorContext& context,
                                                   const CopySurvey& survey,
                                                   const std::vector<PgId>& pgs) {
  std::map<PgId, uint64_t> counts;
  for (size_t holder_index = 1;; ++holder_index) {
    const auto sets = co_await summarize_sets(context, survey, pgs, holder_index);
    if (sets.empty()) co_return counts;
    for (const auto& [set, summary] : sets) counts[set] += summary.digest.version_count;
  }
}

enum class ShardEvidence : uint8_t { Incomplete, Complete, NeedsComparison };

ShardEvidence assess_shard_set(const Slot& slot, const ShardSetSummary& set,
                               uint64_t former_shard_count, const SurveyedLocators& surveyed) {
  using enum ShardEvidence;
  const VersionDigest locators = surveyed.digest;
  if (surveyed.has_whole_history && locators.version_count == 0) return Complete;
  if (set.store_id != slot.holders.front().store_id || set.corrupt_count > 0) return Incomplete;
  if (surveyed.has_whole_history && set.digest == locators) return Complete;
  // Uncollected shards make the digests differ, and so do an old disk and an unfinished move.
  const bool has_enough_shards =
      set.digest.version_count + former_shard_count >= locators.version_count;
  return slot.is_complete && has_enough_shards ? NeedsComparison : Incomplete;
}

// Marks the slots of `requests` that the node does not confirm as incomplete.
Task<void> compare_on_node(const MonitorContext& context, CopySurvey& survey, NodeId id,
                           std::vector<CompareShardSetsRequest> requests) {
  const Destination node{id, survey.map->find_node(id)->address};
  bool has_failed = false;
  for (const CompareShardSetsRequest& request : requests) {
    CompareShardSetsRequest::Reply slots;
    if (!has_failed) {
      auto reply =
          co_await call_node(context, node, request, {kSetComparisonTimeout, Channel::Control});
      has_failed = !reply;
      if (reply) slots = std::move(*reply);
    }
    for (const SlotIndex slot : std::views::keys(request.holders)) {
      survey.slot_tables.at(request.pg).slots[slot].is_complete &= slots.contains(slot);
    }
  }
}

}  // namespace

std::optional<NodeId> find_up_primary(const ClusterMap& map, const PgRecord& record) {
  const std::vector<Member>& members = record.get_latest_activation().members;
  if (members.empty() || !is_store_up(map, members[0].node_id, members[0].store_id)) {
    return std::nullopt;
  }
  return members[0].node_id;
}

Task<SurveySlotsRequest::Reply> query_primaries(const MonitorContext& context,
                                                const ClusterMap& map, PgsByNode pgs_by_primary) {
  return query_nodes<SurveySlotsRequest>(context, map, std::move(pgs_by_primary));
}

Task<void> survey_slots(const MonitorContext& context, CopySurvey& survey) {
  const ClusterMap& map = *survey.map;
  auto surveys = co_await query_primaries(context, map, group_pgs_by_primary(survey));
  std::vector<PgId> unsurveyed_pgs;
  for (const PgId pg : std::views::keys(survey.slot_tables)) {
    if (surveys[pg].intact_slots.empty() && survey.locators.contains(pg))
      unsurveyed_pgs.push_back(pg);
  }
  const auto sets = co_await summarize_sets(context, survey, unsurveyed_pgs, /*holder_index=*/0);
  auto former_shard_counts = co_await count_former_shards(context, survey, unsurveyed_pgs);

  size_t visited_count = 0;
  std::map<NodeId, std::vector<CompareShardSetsRequest>> comparisons;
  for (auto& [pg, table] : survey.slot_tables) {
    if (++visited_count % kSlotSurveyPageSize == 0) co_await sleep_for(context.scheduler, 1us);
    const SlotSurvey& primary = surveys[pg];
    std::map<SlotIndex, SlotHolder> holders;
    bool needs_comparison = false;
    for (size_t index = 0; index < table.slots.size(); ++index) {
      Slot& slot = table.slots[index];
      if (const auto set = sets.find(pg.get_shard_set(index)); set != sets.end()) {
        const ShardEvidence evidence = assess_shard_set(
            slot, set->second, former_shard_counts[set->first], survey.locators.at(pg));
        slot.is_complete = evidence != ShardEvidence::Incomplete;
        needs_comparison |= evidence == ShardEvidence::NeedsComparison;
        // Any holder can show that the shards of a locator have not been collected.
        holders[static_cast<SlotIndex>(index)] = slot.holders.front();
      } else {
        slot.is_complete &=
            primary.table_version == table.version && primary.intact_slots.contains(index);
      }
    }
    if (!needs_comparison) continue;
    const SurveyedLocators& locators = survey.locators.at(pg);
    for (const Member& replica : locators.replicas) {
      comparisons[replica.node_id].push_back(
          {pg, replica.store_id, holders, locators.has_whole_history});
    }
  }
  TaskWindow calls(comparisons.size());
  for (auto& [id, requests] : comparisons) {
    co_await calls.start_task(compare_on_node(context, survey, id, std::move(requests)));
  }
  co_await calls.wait_until_idle();

  for (const SlotTable& table : std::views::values(survey.slot_tables)) {
    if (++visited_count % kSlotSurveyPageSize == 0) co_await sleep_for(context.scheduler, 1us);
    for (const Slot& slot : table.slots) {
      for (const SlotHolder& holder : slot.holders) {
        if (!is_store_up(map, holder.node_id, holder.store_id)) continue;
        if (slot.is_complete) {
          survey.asked_nodes.insert(holder.node_id);
        } else if (holder == slot.holders.front()) {
          survey.unverified_nodes.insert(holder.node_id);
        }
      }
    }
  }
}

}  // namespace reckon
