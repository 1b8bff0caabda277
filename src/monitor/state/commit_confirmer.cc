#include "monitor/state/commit_confirmer.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "monitor/node_caller.h"
#include "monitor/state/witness_set.h"
#include "runtime/backoff.h"

namespace reckon {
namespace {

// Returns the first of `node_ids` that is up on each host.
std::vector<NodeId> select_one_per_host(const ClusterMap& map, const std::set<NodeId>& node_ids) {
  std::vector<NodeId> selected_ids;
  absl::flat_hash_set<uint64_t> hosts;
  for (const NodeId id : node_ids) {
    if (map.get_liveness(id).is_up &&
        hosts.insert(get_witness_host(map, *map.find_node(id))).second) {
      selected_ids.push_back(id);
    }
  }
  return selected_ids;
}

}  // namespace

bool are_witnesses_confirmed(const ReplicatedState& state) {
  const ClusterRecord& record = state.get_cluster_record();
  return select_witnesses(*state.get_map()).nodes.size() == record.min_witness_count &&
         record.changed_witnesses == std::set<NodeId>() && record.former_reporter_count == 0;
}

CommitConfirmer::CommitConfirmer(const MonitorContext& context, EditQueue& edits)
    : context_(context), edits_(edits) {
  tasks_.spawn(confirm_changed_witnesses());
}

Task<Result<void>> CommitConfirmer::confirm_commits(ConfirmationRule rule) {
  const MonitorOptions& options = context_.options;
  const uint64_t index = context_.replica.get_commit_stamp().index;
  const MonotonicTime start_time = context_.scheduler.get_time();
  Backoff backoff(1ms, 20ms);
  while (true) {
    const std::vector<MonitorId> lagging_ids = context_.replica.list_lagging_members(index);
    if (lagging_ids.empty() && !rule.needs_witnesses) co_return {};

    const Duration elapsed = context_.scheduler.get_time() - start_time;
    if (rule.needs_witnesses || elapsed >= options.lagging_monitor_timeout) {
      const ClusterMap& map = *context_.state.get_map();
      const Result<void> witnessed = check_witnesses(rule, index, lagging_ids);
      if (witnessed) {
        RECKON_COUNT_EVENT("monitor_commit_confirmed_by_witnesses");
        co_return {};
      }
      if (elapsed >= options.confirmation_timeout) {
        RECKON_COUNT_EVENT("monitor_commit_unconfirmed");
        co_return witnessed;
      }
      // R reporters cost far fewer writes than half of the nodes, so they are tried first.
      const size_t reporter_count = count_sufficient_reporters();
      const std::vector<NodeId> reporters = select_one_per_host(map, rule.required_reporters);
      if (reporters.size() >= reporter_count && elapsed < options.confirmation_timeout / 3) {
        poll_witnesses(reporters, index, reporter_count);
      } else {
        // A node that is held down still runs, and may be needed as a witness (P9).
        const bool asks_down_nodes = elapsed >= options.confirmation_timeout / 3;
        std::vector<NodeId> node_ids;
        for (const NodeInfo& node : map.get_nodes()) {
          const NodeLiveness liveness = map.get_liveness(node.id);
          if (liveness.is_up || (asks_down_nodes && liveness.is_in && !liveness.is_lost))
            node_ids.push_back(node.id);
        }
        poll_witnesses(node_ids, index, SIZE_MAX);
      }
    }
    co_await sleep_for(context_.scheduler, backoff.get_next_delay(context_.scheduler));
  }
}

uint32_t CommitConfirmer::count_sufficient_reporters() const {
  return std::max(count_required_reporters(*context_.state.get_map()),
                  context_.state.get_cluster_record().former_reporter_count);
}

Result<void> CommitConfirmer::check_witnesses(const ConfirmationRule& rule, uint64_t index,
                                              std::span<const MonitorId> lagging_ids) const {
  const ClusterMap& map = *context_.state.get_map();
  const ClusterRecord& record = context_.state.get_cluster_record();
  const std::set<NodeId> witnesses = list_witnesses(index);
  if (rule.needs_every_node) {
    std::set<NodeId> missing_ids;
    for (const NodeInfo& node : map.get_nodes()) {
      if (!map.get_liveness(node.id).is_lost && !witnesses.contains(node.id)) {
        missing_ids.insert(node.id);
      }
    }
    if (missing_ids.empty()) return {};
    return make_error(ErrorCode::OutcomeUnknown, "{} did not answer", format_node_ids(missing_ids));
  }
  const RecoverableMaps recoverable{record.min_witness_count, record.changed_witnesses,
                                    rule.required_reporters, record.former_reporter_count};
  if (is_commit_witnessed(map, recoverable, witnesses)) return {};
  return make_error(
      ErrorCode::OutcomeUnknown,
      "the change is in effect, but a monitor restart from an old disk could undo it: "
      "monitors [{}] lack it, and only {} of the required {} storage nodes have witnessed "
      "it; repeat the command once those monitors or more nodes are up",
      fmt::join(lagging_ids, ", "), witnesses.size(),
      count_required_witnesses(map, record.min_witness_count));
}

std::set<NodeId> CommitConfirmer::list_witnesses(uint64_t index) const {
  std::set<NodeId> node_ids;
  for (const auto& [id, witness] : witnesses_) {
    if (witness.persisted_index >= index) node_ids.insert(node_ids.end(), id);
  }
  return node_ids;
}

template <typename NodeIds>
void CommitConfirmer::poll_witnesses(const NodeIds& node_ids, uint64_t index,
                                     size_t max_call_count) {
  const ClusterMap& map = *context_.state.get_map();
  size_t call_count = 0;
  for (const NodeId id : node_ids) {
    const WitnessProgress& witness = witnesses_[id];
    if (witness.persisted_index < index && !witness.has_pending_call &&
        call_count++ < max_call_count) {
      tasks_.spawn(send_commit_stamp(id, map.find_node(id)->address));
    }
  }
}

Task<void> CommitConfirmer::send_commit_stamp(NodeId id, Address address) {
  WitnessProgress& witness = witnesses_[id];
  witness.has_pending_call = true;
  const PersistCommitStampRequest request{context_.replica.get_commit_stamp()};
  const auto reply = co_await call_node(context_, {id, std::move(address)}, request,
                                        {context_.options.confirmation_timeout, Channel::Control});
  if (reply && reply->is_admitted) witness.persisted_index = request.stamp.index;
  witness.has_pending_call = false;
}

Task<void> CommitConfirmer::confirm_changed_witnesses() {
  const ReplicatedState& state = context_.state;
  while (true) {
    co_await sleep_for(context_.scheduler, context_.options.witness_count_interval);
    if (are_witnesses_confirmed(state)) continue;
    const MapPointer map = state.get_map();
    const size_t witness_count = select_witnesses(*map).nodes.size();
    if (!co_await confirm_commits()) continue;
    // No cold start can now recover a map older than `map`. A newer one may have fewer witnesses.
    std::ignore = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
      if (state.get_map() != map) return {};
      draft.edit_cluster_record().min_witness_count = witness_count;
      draft.edit_cluster_record().changed_witnesses.emplace();
      draft.edit_cluster_record().former_reporter_count = 0;
      return {};
    });
  }
}

}  // namespace reckon
