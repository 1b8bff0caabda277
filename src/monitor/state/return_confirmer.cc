#include "monitor/state/return_confirmer.h"

namespace reckon {

ReturnConfirmer::ReturnConfirmer(const MonitorContext& context, EditQueue& edits,
                                 CommitConfirmer& confirmer)
    : context_(context), edits_(edits), confirmer_(confirmer) {
  tasks_.spawn(confirm_periodically());
}

Task<bool> ReturnConfirmer::confirm_members(std::span<const Member> members) {
  const auto is_up = [this](NodeId id) { return context_.state.get_map()->get_liveness(id).is_up; };
  while (std::ranges::all_of(members, is_up, &Member::node_id)) {
    if (std::ranges::all_of(members, std::bind_front(&ReturnConfirmer::is_confirmed, this),
                            &Member::node_id)) {
      co_return true;
    }
    RECKON_COUNT_EVENT("monitor_activation_waited_for_return");
    const Future<bool> has_succeeded;
    waiters_.emplace_back(has_succeeded.get_callback());
    start_confirmation();
    if (!co_await has_succeeded) break;
  }
  co_return false;
}

std::set<NodeId> ReturnConfirmer::list_confirmed_nodes() const {
  const ClusterMap& map = *context_.state.get_map();
  std::set<NodeId> node_ids;
  for (const NodeInfo& node : map.get_nodes()) {
    if (map.get_liveness(node.id).is_up && is_confirmed(node.id)) node_ids.insert(node.id);
  }
  return node_ids;
}

std::vector<std::string> ReturnConfirmer::list_warnings() const {
  if (blocked_nodes_.empty()) return {};
  return {fmt::format("writes to the pgs of {} wait until every monitor or more nodes are up",
                      format_node_ids(blocked_nodes_))};
}

bool ReturnConfirmer::is_confirmed(NodeId id) const {
  const NodeRecord* const record = context_.state.find_node_record(id);
  return record == nullptr || record->unconfirmed_up_epoch <= confirmed_epoch_;
}

void ReturnConfirmer::start_confirmation() {
  if (!std::exchange(is_confirming_, true)) tasks_.spawn(confirm_returns());
}

Task<void> ReturnConfirmer::confirm_returns() {
  const MapPointer map = context_.state.get_map();
  ConfirmationRule rule{.required_reporters = list_confirmed_nodes()};
  std::set<NodeId> returned_nodes;
  for (const NodeInfo& node : map->get_nodes()) {
    if (map->get_liveness(node.id).is_up && !is_confirmed(node.id)) returned_nodes.insert(node.id);
  }
  bool has_succeeded = true;
  if (!returned_nodes.empty()) {
    has_succeeded = (co_await confirmer_.confirm_commits(std::move(rule))).has_value();
  }
  blocked_nodes_ = has_succeeded ? std::set<NodeId>() : returned_nodes;
  if (has_succeeded && !returned_nodes.empty()) {
    confirmed_epoch_ = map->get_epoch();
    std::ignore = edits_.commit_edit([this, returned_nodes](StateDraft& draft) -> Result<void> {
      for (const NodeId id : returned_nodes) {
        if (draft.get_map().find_node(id) != nullptr &&
            draft.get_node_record(id).unconfirmed_up_epoch <= confirmed_epoch_) {
          draft.edit_node_record(id).unconfirmed_up_epoch = {};
        }
      }
      return {};
    });
  }
  is_confirming_ = false;
  for (Callback<bool>& waiter : std::exchange(waiters_, {})) waiter(has_succeeded);
}

// A node that has no pg yet can then still confirm the return of others.
Task<void> ReturnConfirmer::confirm_periodically() {
  for (Epoch checked_epoch;;) {
    co_await sleep_for(context_.scheduler, context_.options.witness_count_interval);
    const Epoch epoch = context_.state.get_map()->get_epoch();
    if (is_confirming_ || (epoch == checked_epoch && blocked_nodes_.empty())) continue;
    checked_epoch = epoch;
    start_confirmation();
  }
}

}  // namespace reckon
