// `reckon node drain|reweight|replace|lost|remove`.

#include <cmath>
#include <thread>

#include "cli/command_groups.h"
#include "cli/output.h"
#include "cli/placement_change.h"
#include "map/map_editor.h"
#include "protocol/holder_release.h"

namespace reckon {
namespace {

constexpr Duration kDrainPollInterval = 250ms;
constexpr size_t kPollsPerStatusRequest = 20;

struct DrainArguments : PlacementArguments {
  NodeSelection nodes;
  bool is_cancellation = false;
  bool skips_wait = false;
};

struct ReweightArguments : PlacementArguments {
  NodeSelection nodes;
  double weight = 0;
};

struct RetireArguments : AdminArguments {
  NodeSelection nodes;
  NodeAction action = NodeAction::Remove;
  bool accepts_data_loss = false;
};

// Returns how many pg replicas the selected nodes still hold. Fails if the drain was cancelled.
Result<uint64_t> count_undrained_replicas(const NodeListing& listing) {
  uint64_t replica_count = 0;
  for (const NodeId id : listing.selected_ids) {
    const NodeStatus& status = listing.statuses.at(id);
    if (!status.is_drained) {
      return make_error(ErrorCode::ConditionFailed, "the drain of node {} was cancelled", id);
    }
    if (status.former_store_pg_count > 0) {
      return make_error(
          ErrorCode::Unsafe,
          "the drain of node {} cannot finish: its former store may have the last copy of {} pgs; "
          "keep its disk, and see `reckon status` and `reckon node restore --help`",
          id, status.former_store_pg_count);
    }
    replica_count += status.held_pg_count;
  }
  return replica_count;
}

std::optional<std::string> describe_irreparable_objects(const NodeListing& listing) {
  DamageReport damage;
  for (const auto& [id, status] : listing.statuses) {
    if (listing.map->get_liveness(id).is_up) damage.merge_report(status.report.damage);
  }
  return describe_irreparable_objects(*listing.map, damage);
}

std::optional<std::string> fetch_release_warning(AdminConnection& admin) {
  const Result<ClusterStatus> status = admin.call_leader(GetStatusRequest{});
  if (!status || status->waiting_substitutes.empty()) return std::nullopt;
  return describe_waiting_substitutes(status->waiting_substitutes);
}

// Returns the drained nodes.
Result<std::set<NodeId>> wait_until_drained(AdminConnection& admin, const NodeSelection& nodes) {
  ProgressLine progress;
  uint64_t total_count = 0;
  std::optional<std::string> printed_damage;
  std::optional<std::string> printed_warning;
  for (size_t poll_count = 1;; ++poll_count) {
    const Result<NodeListing> listing = fetch_selected_nodes(admin, nodes);
    const Result<uint64_t> remaining_count = listing.and_then(count_undrained_replicas);
    RECKON_RETURN_IF_ERROR(remaining_count);
    if (*remaining_count == 0) return listing->selected_ids;
    if (auto damage = describe_irreparable_objects(*listing); damage && damage != printed_damage) {
      progress.erase_line();
      fmt::print(stderr, "warning: a pg with a corrupt object does not finish draining: {}\n",
                 *damage);
      printed_damage = std::move(damage);
    }
    if (poll_count % kPollsPerStatusRequest == 0) {
      if (auto warning = fetch_release_warning(admin); warning && warning != printed_warning) {
        progress.erase_line();
        fmt::print(stderr, "warning: {}\n", *warning);
        printed_warning = std::move(warning);
      }
    }
    total_count = std::max(total_count, *remaining_count);
    progress.show_count("pg replicas moved", total_count - *remaining_count, total_count);
    std::this_thread::sleep_for(kDrainPollInterval);
  }
}

Result<void> change_drain(AdminConnection& admin, const DrainArguments& arguments) {
  const Result<NodeListing> listing = fetch_selected_nodes(admin, arguments.nodes);
  RECKON_RETURN_IF_ERROR(listing);
  MapEditor editor(listing->map);
  for (const NodeId id : listing->selected_ids) {
    NodeLiveness liveness = editor.get_liveness(id);
    liveness.is_in = arguments.is_cancellation;
    RECKON_RETURN_IF_ERROR(editor.set_liveness(id, liveness));
  }

  const std::string nodes = format_node_ids(listing->selected_ids);
  const ChangeNodesRequest request{
      arguments.is_cancellation ? NodeAction::CancelDrain : NodeAction::Drain,
      listing->selected_ids};
  return change_placement(arguments, *listing, *editor.build_map(),
                          (arguments.is_cancellation ? "cancel the drain of " : "drain ") + nodes,
                          bind_placement_request(admin, request));
}

Result<void> run_node_drain(AdminConnection& admin, const DrainArguments& arguments) {
  RECKON_RETURN_IF_ERROR(repeat_after_conflict<change_drain>(admin, arguments));
  if (arguments.is_cancellation || arguments.is_dry_run || arguments.skips_wait) return {};

  std::fflush(stdout);
  const Result<std::set<NodeId>> node_ids = wait_until_drained(admin, arguments.nodes);
  RECKON_RETURN_IF_ERROR(node_ids);
  if (!arguments.prints_json) fmt::print("no data is left on {}\n", format_node_ids(*node_ids));
  return {};
}

Result<void> run_node_reweight(AdminConnection& admin, const ReweightArguments& arguments) {
  const Result<NodeListing> listing = fetch_selected_nodes(admin, arguments.nodes);
  RECKON_RETURN_IF_ERROR(listing);
  MapEditor editor(listing->map);
  SetWeightsRequest request;
  for (const NodeId id : listing->selected_ids) {
    NodeInfo node = *editor.find_node(id);
    request.weights[id] = node.weight = std::lround(arguments.weight * kUnitWeight);
    RECKON_RETURN_IF_ERROR(editor.set_node(node));
  }
  return change_placement(arguments, *listing, *editor.build_map(),
                          fmt::format("set the weight of {} to {}",
                                      format_node_ids(listing->selected_ids), arguments.weight),
                          bind_placement_request(admin, request));
}

std::string describe_retirement(NodeAction action, const std::string& nodes) {
  if (action == NodeAction::Remove) return "removed " + nodes;
  if (action == NodeAction::DeclareLost) return fmt::format("marked {} lost and out", nodes);
  return fmt::format("marked the data of {} lost; restart on an empty directory to refill it",
                     nodes);
}

Result<void> run_node_retirement(AdminConnection& admin, const RetireArguments& arguments) {
  const Result<NodeListing> listing = fetch_selected_nodes(admin, arguments.nodes);
  RECKON_RETURN_IF_ERROR(listing);
  return print_change(
      arguments,
      admin.call_leader(ChangeNodesRequest{.action = arguments.action,
                                           .node_ids = listing->selected_ids,
                                           .accepts_data_loss = arguments.accepts_data_loss}),
      describe_retirement(arguments.action, format_node_ids(listing->selected_ids)));
}

void add_drain_command(Command node) {
  const Command drain = node.add_subcommand(
      "drain", "Move all data off nodes; the drain continues if this command is interrupted",
      "reckon node drain --rack rack2 --dry-run\nreckon node drain 17\n"
      "reckon node drain 17 --cancel");
  DrainArguments& arguments = set_admin_action(drain, run_node_drain);
  add_node_selection_options(drain, arguments.nodes);
  add_placement_options(drain, arguments);
  drain.add_flag("--no-wait", arguments.skips_wait, "Return without waiting for the data to move");
  drain.add_flag("--cancel", arguments.is_cancellation, "Give the nodes their data back");
}

void add_reweight_command(Command node) {
  const Command reweight = node.add_subcommand("reweight", "Change the nodes' share of the data",
                                               "reckon node reweight 17 18 --weight 0.5");
  ReweightArguments& arguments =
      set_admin_action(reweight, repeat_after_conflict<run_node_reweight, ReweightArguments>);
  add_node_selection_options(reweight, arguments.nodes);
  add_placement_options(reweight, arguments);
  reweight.add_option("--weight", arguments.weight, "Relative to the other nodes' weights")
      .set_required()
      .set_range(0, std::numeric_limits<uint16_t>::max());
}

void set_retirement_action(Command command, NodeAction action) {
  RetireArguments& arguments = set_admin_action(command, run_node_retirement);
  arguments.action = action;
  add_node_selection_options(command, arguments.nodes);
  command.add_flag("--accept-data-loss", arguments.accepts_data_loss,
                   "Proceed although a disk may have the last intact copy of some data");
}

}  // namespace

void add_node_change_commands(Command root) {
  const Command node = root.get_group("node");
  add_drain_command(node);
  add_reweight_command(node);
  set_retirement_action(
      node.add_subcommand("replace", "Give up a down node's disk, and keep its share for a new one",
                          "reckon node replace 17"),
      NodeAction::Replace);
  set_retirement_action(
      node.add_subcommand(
          "lost", "Give up a down node's disk, and rebuild its data elsewhere now",
          "reckon node lost 17\nreckon node lost --host storage8\nreckon node lost --rack rack2"),
      NodeAction::DeclareLost);
  set_retirement_action(node.add_subcommand("remove", "Remove drained or lost nodes from the map",
                                            "reckon node remove 17"),
                        NodeAction::Remove);
}

}  // namespace reckon
