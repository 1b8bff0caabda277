#include "monitor/rebuild/store_survey.h"

#include "map/map_update.h"
#include "monitor/liveness/registration_service.h"

namespace reckon {
namespace {

// As CommitHistory::find_fork(), but a lineage that may precede all `ancestors` is no fork.
std::optional<Ballot> find_certain_fork(paxos::CommitHistory history,
                                        std::span<const Lineage> ancestors) {
  if (ancestors.empty()) return std::nullopt;
  const Ballot& first = ancestors.front().last_position.ballot;
  std::erase_if(history.lineages, [&](const Lineage& lineage) {
    const Ballot& ballot = lineage.last_position.ballot;
    // Release 0.3 drew no random bits.
    const bool is_of_later_release =
        first.round >> kLineageShift == 0 && ballot.round >> kLineageShift != 0;
    return follows_rebuild(first, ballot) || (ballot < first && !is_of_later_release);
  });
  return history.find_fork(ancestors);
}

Result<void> refuse_fork(const std::set<NodeId>& node_ids, const std::set<NodeId>& other_node_ids) {
  if (node_ids.empty() || other_node_ids.empty()) return {};
  return make_error(
      ErrorCode::Unsafe,
      "monitors have run on outdated directories, so the stores of {} may conflict with those of "
      "{}; stop the nodes that joined those monitors, and pass --lost for each",
      format_node_ids(node_ids), format_node_ids(other_node_ids));
}

}  // namespace

Result<StoreReport::Reply> StoreSurvey::handle_report(StoreReport report, std::string key_name) {
  const NodeId id = report.node.id;
  RECKON_RETURN_IF_ERROR(check_cluster_id(*newest_map_, id, report.cluster_id));
  RECKON_RETURN_IF_ERROR(validate_node(report.node));
  quarantine_node_ids_.erase(id);
  if (report.has_quarantine) quarantine_node_ids_.insert(id);
  if (lost_node_ids_.contains(id)) {
    if (report.rebuild_number) running_lost_node_ids_.insert(id);
    return StoreReport::Reply{};
  }
  SurveyedStore& store = stores_[id];
  // Between two reporting processes, another may have joined old monitors and changed the store.
  if (store.report.process_nonce != report.process_nonce) store = {};
  std::optional<InventoryPage> page = std::exchange(report.page, std::nullopt);
  store.report = std::move(report);
  store.key_name = std::move(key_name);
  if (page && !store.is_complete && page->first_index == store.replicas.size()) {
    RECKON_RETURN_IF_ERROR(add_page(store, std::move(*page)));
  }
  if (!store.is_complete) return StoreReport::Reply{.next_index = store.replicas.size()};
  return StoreReport::Reply{.fence = fence_};
}

Result<void> StoreSurvey::add_page(SurveyedStore& store, InventoryPage page) {
  const Result<MapPointer> map = apply_map_update(nullptr, page.saved_map);
  RECKON_RETURN_IF_ERROR(map);
  const std::vector<Lineage>& ancestors = store.report.ancestors;
  const std::optional<Ballot> fork = find_certain_fork(history_, ancestors);
  store.contradicts_survivor =
      fork && !history_.accounts_for_commit(ancestors.back().last_position, ancestors);
  if (*map && store.contradicts_survivor && !fork_) {
    fork_ = fork;
    newest_map_ = *map;
  } else if (store.contradicts_survivor == is_survivor_forked() && *map) {
    precedes_ancestors_ |= ancestors.size() == CheckCommitRequest::kMaxLineageCount &&
                           history_.lineages.back().last_position.ballot.generation <
                               ancestors.front().last_position.ballot.generation;
    if ((*map)->get_epoch() > newest_map_->get_epoch() ||
        (precedes_ancestors_ && newest_map_ == survivor_map_)) {
      newest_map_ = *map;
    }
  }
  store.has_saved_map |= *map != nullptr;
  std::ranges::move(page.replicas, std::back_inserter(store.replicas));
  store.shard_counts.merge(page.shard_counts);
  store.profiles.merge(page.profiles);
  store.is_complete = page.is_last;
  return {};
}

// Release 0.1 saved no maps, so none of them may list a node that it added.
bool StoreSurvey::is_outside_cluster(const SurveyedStore& store) const {
  return newest_map_->find_node(store.report.node.id) == nullptr &&
         (store.has_saved_map || !store.report.rebuild_number);
}

Result<void> StoreSurvey::check_store(const SurveyedStore& store) const {
  const StoreReport& report = store.report;
  // Every saved map that names such a store is lost.
  const bool is_newer_than_map =
      std::ranges::any_of(store.replicas, [&](const ReplicaSummary& replica) {
        return replica.activation.epoch > newest_map_->get_epoch();
      });
  const NodeInfo* const known_node = newest_map_->find_node(report.node.id);
  // `reckon node restore` moves the known store to the quarantine.
  const bool may_be_restored = report.rebuild_number && report.has_quarantine;
  if (known_node && known_node->store_id != report.node.store_id && !may_be_restored &&
      !is_newer_than_map) {
    return make_error(ErrorCode::Unsafe,
                      "node {0} runs on a new directory or a former disk; start it on its current "
                      "disk, or stop it and pass `--lost {0}` if that is gone for good",
                      report.node.id);
  }
  if (report.rebuild_number &&
      *report.rebuild_number < get_rebuild_number(newest_map_->get_epoch())) {
    return make_error(ErrorCode::Unsafe,
                      "the directory of node {0} missed an earlier `reckon monitor recover`; stop "
                      "the node and pass `--lost {0}`",
                      report.node.id);
  }
  return {};
}

Result<void> StoreSurvey::check_complete() const {
  if (!running_lost_node_ids_.empty()) {
    return make_error(ErrorCode::Unsafe, "--lost names {}, still running with objects on disk",
                      format_node_ids(running_lost_node_ids_));
  }
  std::set<NodeId> absent_ids;
  // After a fork, the nodes that have reported so far may be the ones that took the wrong side.
  for (const MapPointer& map : {newest_map_, fork_ ? survivor_map_ : newest_map_}) {
    for (const NodeInfo& node : map->get_nodes()) {
      if (!lost_node_ids_.contains(node.id) && !stores_.contains(node.id)) {
        absent_ids.insert(node.id);
      }
    }
  }
  for (const auto& [id, store] : stores_) {
    if (!store.is_complete) absent_ids.insert(id);
  }
  if (!absent_ids.empty()) {
    return make_error(ErrorCode::Unavailable,
                      "no report from {}; stop every monitor and then restart each node with this "
                      "monitor's address in its configuration, or pass --lost for a node whose "
                      "disk is gone for good",
                      format_node_ids(absent_ids));
  }
  if (stores_.empty() && lost_node_ids_.empty()) {
    return make_error(ErrorCode::Unavailable,
                      "no storage node has reported; start every node with this monitor's address "
                      "in its configuration");
  }
  for (const auto& [id, store] : stores_) RECKON_RETURN_IF_ERROR(check_store(store));
  RECKON_RETURN_IF_ERROR(check_single_history());
  return check_stores_agree();
}

Result<void> StoreSurvey::check_single_history() const {
  if (!fork_) return {};
  std::set<NodeId> contradicting_ids;
  std::set<NodeId> following_ids;
  for (const auto& [id, store] : stores_) {
    if (store.contradicts_survivor) {
      contradicting_ids.insert(id);
    } else if (store.report.rebuild_number && !store.report.ancestors.empty()) {
      const Ballot& ballot = store.report.ancestors.back().last_position.ballot;
      if (ballot > *fork_ || have_same_lineage(ballot, *fork_)) following_ids.insert(id);
    }
  }
  return refuse_fork(contradicting_ids, following_ids);
}

Result<void> StoreSurvey::check_stores_agree() const {
  std::map<NodeId, std::span<const Lineage>> histories;
  paxos::CommitHistory latest;
  for (const auto& [id, store] : stores_) {
    const std::vector<Lineage>& ancestors = store.report.ancestors;
    if (ancestors.empty() || store.contradicts_survivor != is_survivor_forked()) continue;
    histories[id] = ancestors;
    if (latest.lineages.empty() ||
        latest.lineages.back().last_position < ancestors.back().last_position) {
      latest.lineages = ancestors;
    }
  }
  std::set<NodeId> contradicting_ids;
  std::set<NodeId> following_ids;
  for (const auto& [id, ancestors] : histories) {
    const PaxosPosition& commit = ancestors.back().last_position;
    if (!latest.accounts_for_commit(commit, ancestors)) {
      contradicting_ids.insert(id);
    } else if (have_same_lineage(commit.ballot, latest.lineages.back().last_position.ballot)) {
      following_ids.insert(id);
    }
  }
  return refuse_fork(contradicting_ids, following_ids);
}

uint64_t StoreSurvey::get_highest_rebuild_number() const {
  uint64_t number = get_rebuild_number(newest_map_->get_epoch());
  for (const auto& [id, store] : stores_) {
    number = std::max({number, get_rebuild_number(store.report.highest_commit.ballot),
                       store.report.rebuild_number.value_or(0)});
  }
  return number;
}

Result<void> StoreSurvey::check_fenced() const {
  RECKON_RETURN_IF_ERROR(check_complete());
  std::set<NodeId> unfenced_ids;
  for (const auto& [id, store] : stores_) {
    const CommitStamp& stamp = store.report.highest_commit;
    if (stamp == fence_) continue;
    if (fence_ && get_rebuild_number(stamp.ballot) >= get_rebuild_number(fence_->ballot)) {
      return make_error(ErrorCode::Unsafe,
                        "node {} takes part in another `reckon monitor recover`; run the command "
                        "for only one monitor",
                        id);
    }
    unfenced_ids.insert(id);
  }
  if (unfenced_ids.empty()) return {};
  return make_error(ErrorCode::Unavailable,
                    "the old monitors are not yet fenced on {}; see the log of each, and repeat "
                    "the command",
                    format_node_ids(unfenced_ids));
}

}  // namespace reckon
