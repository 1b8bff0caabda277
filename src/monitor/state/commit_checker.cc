#include "monitor/state/commit_checker.h"

#include "paxos/commit_history.h"

namespace reckon {
namespace {

constexpr const char* kLostCommitRemedy =
    "start the monitors on their current directories, or run `reckon monitor recover`";

}  // namespace

Task<Result<CheckCommitRequest::Reply>> CommitChecker::handle_request(CheckCommitRequest request) {
  // A deposed leader lacks the commits of its successor.
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  const paxos::CommitHistory history = context_.replica.build_history();
  if (history.accounts_for_commit(request.highest_commit, request.ancestors)) {
    const auto recent =
        std::span(history.lineages)
            .last(std::min(history.lineages.size(), CheckCommitRequest::kMaxLineageCount));
    co_return std::vector(recent.begin(), recent.end());
  }
  if (request.node_id <= kMaxNodeId) {
    refused_nodes_[request.node_id] =
        context_.state.get_map()->get_liveness(request.node_id).boot_id;
  }
  co_return make_error(
      ErrorCode::Unsafe,
      "storage node {} has seen commit {} of generation {}, which the monitors lack; its "
      "data is unchanged; {}",
      request.node_id, request.highest_commit.index, request.highest_commit.ballot.generation,
      kLostCommitRemedy);
}

std::vector<std::string> CommitChecker::list_warnings() const {
  std::set<NodeId> node_ids;
  for (const auto& [id, boot_id] : refused_nodes_) {
    if (context_.state.get_map()->get_liveness(id).boot_id == boot_id) node_ids.insert(id);
  }
  if (node_ids.empty()) return {};
  return {fmt::format("the monitors lack commits that {} witnessed; {}", format_node_ids(node_ids),
                      kLostCommitRemedy)};
}

}  // namespace reckon
