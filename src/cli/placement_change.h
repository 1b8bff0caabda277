#pragma once

#include "cli/admin_command.h"
#include "cli/node_listing.h"

namespace reckon {

// The base of the arguments of each command that moves data.
struct PlacementArguments : AdminArguments {
  bool is_dry_run = false;
  bool ignores_capacity = false;
};

// Adds --dry-run and --ignore-capacity.
void add_placement_options(Command command, PlacementArguments& arguments);

// Estimates the data that moves if `listing.map` becomes `planned_map`, calls `commit_change` with
// ChangeNodesRequest::expected_placement unless this is a dry run, and prints the estimate under
// the heading `description`. Fails with Unsafe if a pg would have too few hosts or a node too
// little space, and with ConditionFailed after a concurrent change.
Result<void> change_placement(const PlacementArguments& arguments, const NodeListing& listing,
                              const ClusterMap& planned_map, std::string_view description,
                              const std::function<Result<Epoch>(uint64_t)>& commit_change);

// For a move in small steps, during which the nodes also release data. Fails with Unsafe if a node
// has too little space for its share of `planned_map`.
Result<void> check_capacity_after_move(const NodeListing& listing, const ClusterMap& planned_map);

// Returns a `commit_change` that sends `request`.
template <typename Request>
auto bind_placement_request(AdminConnection& admin, Request request) {
  return [&admin, request](uint64_t expected_placement) mutable {
    request.expected_placement = expected_placement;
    return admin.call_leader(request);
  };
}

// Repeats `kRun`, which plans a change and calls change_placement(), after a concurrent change.
template <auto kRun, typename Arguments>
Result<void> repeat_after_conflict(AdminConnection& admin, const Arguments& arguments) {
  while (true) {
    Result<void> result = kRun(admin, arguments);
    if (!has_error_code(result, ErrorCode::ConditionFailed)) return result;
  }
}

}  // namespace reckon
