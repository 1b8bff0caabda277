#include "cli/placement_change.h"

#include "cli/map_format.h"
#include "map/balancer.h"
#include "map/movement.h"
#include "map/placement_warnings.h"

namespace reckon {
namespace {

constexpr int kMaxFillPercent = 90;

struct MovementPreview {
  MovementEstimate estimate;
  uint64_t moved_bytes = 0;
  // The nodes that would exceed kMaxFillPercent before they release any data.
  std::set<NodeId> overfull_nodes;
  double max_load_before = 0;
  double max_load_after = 0;
  std::vector<std::string> warnings;
};

// `target_count` is the number of pg replicas once all data has moved.
double compute_mean_replica_bytes(const NodeListing& listing, uint64_t target_count) {
  double live_bytes = 0;
  uint64_t reported_count = 0;
  uint64_t held_count = 0;
  for (const auto& [id, status] : listing.statuses) {
    held_count += status.held_pg_count;
    if (status.applied_epoch == Epoch{}) continue;
    live_bytes += status.report.usage.live_bytes;
    reported_count += status.held_pg_count;
  }
  // A replica that is moving has two holders, of which one may still be empty.
  const double holders_per_replica =
      std::max(1.0, static_cast<double>(held_count) / std::max<uint64_t>(target_count, 1));
  return live_bytes / std::max<uint64_t>(reported_count, 1) * holders_per_replica;
}

// With `is_gradual`, a node releases replicas as it receives others.
MovementPreview preview_movement(const NodeListing& listing, const ClusterMap& planned_map,
                                 bool is_gradual = false) {
  MovementPreview preview{.estimate = estimate_movement(*listing.map, planned_map),
                          .max_load_before = compute_max_load(*listing.map),
                          .max_load_after = compute_max_load(planned_map),
                          .warnings = list_placement_warnings(planned_map, Eligibility::In)};
  const double replica_bytes = compute_mean_replica_bytes(listing, preview.estimate.replica_count);
  preview.moved_bytes = replica_bytes * preview.estimate.moved_replica_count;
  for (const auto& [id, movement] : preview.estimate.nodes) {
    const NodeUsage& usage = listing.statuses.at(id).report.usage;
    // A node that is out holds only pgs that it gets back.
    const uint64_t received_count =
        listing.map->get_liveness(id).is_in && !is_gradual ? movement.received_count : 0;
    // The second term includes the data of earlier changes that has yet to arrive.
    const double peak_bytes =
        usage.used_bytes + std::max(replica_bytes * received_count,
                                    replica_bytes * movement.count_after - usage.live_bytes);
    if (movement.received_count > 0 && usage.capacity_bytes > 0 &&
        100 * peak_bytes / usage.capacity_bytes > kMaxFillPercent) {
      preview.overfull_nodes.insert(id);
    }
  }
  return preview;
}

Result<void> check_capacity(const MovementPreview& preview) {
  if (!preview.overfull_nodes.empty()) {
    return make_error(ErrorCode::Unsafe,
                      "moving about {} would make {} more than {}% full; add nodes first, or pass "
                      "--ignore-capacity",
                      format_approximate_size(preview.moved_bytes),
                      format_node_ids(preview.overfull_nodes), kMaxFillPercent);
  }
  return {};
}

void print_preview(const PlacementArguments& arguments, const MovementPreview& preview,
                   std::string_view description, Epoch epoch) {
  const MovementEstimate& estimate = preview.estimate;
  if (arguments.prints_json) {
    return print_json({{"epoch", epoch.value},
                       {"dry_run", arguments.is_dry_run},
                       {"replica_count", estimate.replica_count},
                       {"moved_replica_count", estimate.moved_replica_count},
                       {"moved_bytes", preview.moved_bytes},
                       {"max_load_before", preview.max_load_before},
                       {"max_load_after", preview.max_load_after},
                       {"warnings", preview.warnings}});
  }
  print_table(
      {{"change", fmt::format("{} ({})", description,
                              arguments.is_dry_run ? "dry run" : fmt::format("epoch {}", epoch))},
       {"data to move", fmt::format("about {}, in {} of {} pg replicas",
                                    format_approximate_size(preview.moved_bytes),
                                    estimate.moved_replica_count, estimate.replica_count)},
       {"fullest node", fmt::format("{:.1f}% of its share, from {:.1f}%",
                                    100 * preview.max_load_after, 100 * preview.max_load_before)}});
  for (const std::string& warning : preview.warnings) fmt::print("warning: {}\n", warning);
}

}  // namespace

void add_placement_options(Command command, PlacementArguments& arguments) {
  command.add_flag("--dry-run", arguments.is_dry_run, "Show how much data would move, and stop");
  command.add_flag("--ignore-capacity", arguments.ignores_capacity,
                   fmt::format("Proceed even if a node would be over {}% full", kMaxFillPercent));
}

Result<void> check_capacity_after_move(const NodeListing& listing, const ClusterMap& planned_map) {
  return check_capacity(preview_movement(listing, planned_map, /*is_gradual=*/true));
}

Result<void> change_placement(const PlacementArguments& arguments, const NodeListing& listing,
                              const ClusterMap& planned_map, std::string_view description,
                              const std::function<Result<Epoch>(uint64_t)>& commit_change) {
  const MovementPreview preview = preview_movement(listing, planned_map);
  RECKON_RETURN_IF_ERROR(check_host_count(*listing.map, planned_map));
  if (!arguments.ignores_capacity) RECKON_RETURN_IF_ERROR(check_capacity(preview));
  const Result<Epoch> epoch =
      arguments.is_dry_run ? listing.map->get_epoch() : commit_change(hash_placement(*listing.map));
  RECKON_RETURN_IF_ERROR(epoch);
  print_preview(arguments, preview, description, *epoch);
  return {};
}

}  // namespace reckon
