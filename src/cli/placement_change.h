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

// Estimates the data that moves if `listing.map` becomes `planned_map`, calls `commit_change`
// unless this is a dry run, and prints the estimate under the heading `description`. Fails with
// Unsafe if a pg would have too few hosts or a node too little space.
Result<void> change_placement(const PlacementArguments& arguments, const NodeListing& listing,
                              const ClusterMap& planned_map, std::string_view description,
                              const std::function<Result<Epoch>()>& commit_change);

}  // namespace reckon
