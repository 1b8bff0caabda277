// `reckon node list|show|ok-to-stop`.

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/map_format.h"
#include "cli/node_listing.h"
#include "cli/zone_format.h"

namespace reckon {
namespace {

struct NodeReportArguments : AdminArguments {
  NodeSelection nodes;
};

std::string format_state(const NodeListing& listing, NodeId id) {
  const NodeStatus& status = listing.statuses.at(id);
  std::string text = format_liveness(listing.map->get_liveness(id));
  if (status.is_held_down) text = "held " + text;
  if (status.is_drained) text += status.held_pg_count > 0 ? ", draining" : ", drained";
  if (status.report.usage.is_full) text += ", full";
  if (status.report.is_disk_stalled) text += ", disk stalled";
  return text;
}

std::string format_disk_space(const NodeUsage& usage) {
  if (usage.capacity_bytes == 0) return "-";
  return fmt::format("{} of {} ({:.0f}%)", format_approximate_size(usage.used_bytes),
                     format_approximate_size(usage.capacity_bytes),
                     100.0 * usage.used_bytes / usage.capacity_bytes);
}

Json make_status_json(const NodeListing& listing, NodeId id) {
  const NodeStatus& status = listing.statuses.at(id);
  Json json = make_node_json(*listing.map, *listing.map->find_node(id));
  json["drained"] = status.is_drained;
  json["held_down"] = status.is_held_down;
  json["pg_count"] = status.held_pg_count;
  json["shard_set_count"] = status.shard_set_count;
  json["peering_pg_count"] = status.report.peering_pgs.size();
  json["applied_epoch"] = status.applied_epoch.value;
  json["usage"] = status.applied_epoch == Epoch{} ? Json() : make_usage_json(status.report.usage);
  json["disk_stalled"] = status.report.is_disk_stalled;
  json["failing_peers"] = make_id_array(status.report.failing_peers);
  json["broken_links"] = Json::array();
  for (const auto& [peer, fault] : status.report.link_faults) {
    json["broken_links"].push_back({{"peer", peer.value}, {"state", describe_link_fault(fault)}});
  }
  const NodeLatencies& latencies = status.report.latencies;
  json["latency_ms"] = {{"queue", latencies.queue_delay / 1.0ms},
                        {"heartbeat", latencies.round_trip_time / 1.0ms},
                        {"disk_write", latencies.write_latency / 1.0ms}};
  json["cpu_percent"] = nullptr;
  if (const std::optional<CpuReport>& cpu = status.report.cpu) {
    json["cpu_percent"] = {{"stalled", cpu->stalled_percent}, {"busy", cpu->busy_percent}};
  }
  json["last_slow"] = nullptr;
  if (const std::optional<SlowEvent>& event = status.last_slow_event) {
    json["last_slow"] = {{"epoch", event->epoch.value},
                         {"reason", describe_slow_reason(event->reason)},
                         {"recurrence_count", event->recurrence_count}};
  }
  json["last_down"] = nullptr;
  if (const std::optional<DownEvent>& event = status.last_down_event) {
    json["last_down"] = {{"epoch", event->epoch.value},
                         {"reason", describe_down_reason(event->reason)}};
  }
  return json;
}

Json make_status_array(const NodeListing& listing) {
  Json nodes = Json::array();
  for (const NodeId id : listing.selected_ids) nodes.push_back(make_status_json(listing, id));
  return nodes;
}

void print_node_table(const NodeListing& listing) {
  std::vector<TableRow> rows{{"NODE", "RACK", "HOST", "ADDRESS", "STATE", "WEIGHT", "PGS", "USED"}};
  for (const NodeId id : listing.selected_ids) {
    const NodeInfo& node = *listing.map->find_node(id);
    const NodeStatus& status = listing.statuses.at(id);
    rows.push_back({fmt::to_string(id.value), node.rack, node.host, node.address,
                    format_state(listing, id), fmt::to_string(decode_weight(node.weight)),
                    fmt::to_string(status.held_pg_count), format_disk_space(status.report.usage)});
  }
  add_zone_column(*listing.map, listing.selected_ids, rows);
  print_table(rows);
}

void print_node_details(const NodeListing& listing, NodeId id) {
  const NodeInfo& node = *listing.map->find_node(id);
  const NodeStatus& status = listing.statuses.at(id);
  const NodeReport& report = status.report;
  std::vector<TableRow> rows{
      {"node", fmt::to_string(id.value)},
      {"state", format_state(listing, id)},
      {"address", node.address},
      {"location",
       fmt::format("{}rack {}, host {}", node.zone.empty() ? "" : "zone " + node.zone + ", ",
                   node.rack, node.host)},
      {"weight", fmt::format("{} (balancer correction {})", decode_weight(node.weight),
                             decode_weight(node.correction))},
      {"store id", fmt::format("{:016x}", node.store_id)},
      {"boot id", fmt::to_string(listing.map->get_liveness(id).boot_id.value)},
      {"pgs", fmt::format("{} held, {} peering as primary", status.held_pg_count,
                          report.peering_pgs.size())}};
  if (status.shard_set_count > 0) {
    rows.push_back({"shard sets", fmt::format("{} of those held", status.shard_set_count)});
  }
  if (status.applied_epoch != Epoch{}) {
    rows.push_back(
        {"epoch", fmt::format("{} of {}", status.applied_epoch, listing.map->get_epoch())});
    rows.push_back({"disk space", format_disk_space(report.usage)});
    rows.push_back({"live data", fmt::format("{} in {} stored objects",
                                             format_approximate_size(report.usage.live_bytes),
                                             report.usage.object_count)});
    rows.push_back(
        {"latency",
         fmt::format("queue {:.1f} ms, heartbeat {:.1f} ms, disk write {:.1f} ms",
                     report.latencies.queue_delay / 1.0ms, report.latencies.round_trip_time / 1.0ms,
                     report.latencies.write_latency / 1.0ms)});
  }
  if (report.cpu) {
    rows.push_back({"event loop", fmt::format("{}% busy, {}% stalled", report.cpu->busy_percent,
                                              report.cpu->stalled_percent)});
  }
  for (const auto& [peer, fault] : report.link_faults) {
    rows.push_back(
        {"broken link", fmt::format("to node {} ({})", peer, describe_link_fault(fault))});
  }
  if (!report.failing_peers.empty()) {
    rows.push_back({"failing peers", fmt::format("{}", fmt::join(report.failing_peers, ", "))});
  }
  if (const std::optional<DownEvent>& event = status.last_down_event) {
    rows.push_back({"last marked down", fmt::format("epoch {}: {}", event->epoch,
                                                    describe_down_reason(event->reason))});
  }
  if (const std::optional<SlowEvent>& event = status.last_slow_event) {
    rows.push_back({"last marked slow", fmt::format("epoch {}: {}", event->epoch,
                                                    describe_slow_reason(event->reason))});
  }
  print_table(rows);
}

Result<void> run_node_list(AdminConnection& admin, const NodeReportArguments& arguments) {
  const Result<NodeListing> listing = arguments.nodes.is_empty()
                                          ? fetch_all_nodes(admin)
                                          : fetch_selected_nodes(admin, arguments.nodes);
  RECKON_RETURN_IF_ERROR(listing);
  if (arguments.prints_json) {
    print_json(make_status_array(*listing));
  } else {
    print_node_table(*listing);
  }
  return {};
}

Result<void> run_node_show(AdminConnection& admin, const NodeReportArguments& arguments) {
  const Result<NodeListing> listing = fetch_selected_nodes(admin, arguments.nodes);
  RECKON_RETURN_IF_ERROR(listing);
  if (arguments.prints_json) {
    const Json nodes = make_status_array(*listing);
    print_json(arguments.nodes.node_ids.size() == 1 ? nodes.front() : nodes);
    return {};
  }
  for (const NodeId id : listing->selected_ids) {
    if (id != *listing->selected_ids.begin()) fmt::print("\n");
    print_node_details(*listing, id);
  }
  return {};
}

Result<void> check_stop_preview(const NodeListing& listing, const PgSummary& pgs) {
  const std::string nodes = format_node_ids(listing.selected_ids);
  if (!pgs.unverified_nodes) {
    return make_error(ErrorCode::Unsafe, "the monitor leader has not verified the other copies");
  }
  const std::string cause =
      pgs.unverified_nodes->empty()
          ? ""
          : fmt::format("; copies on {} are corrupt, incomplete or unreachable",
                        format_node_ids(*pgs.unverified_nodes));
  if (pgs.get_unavailable_count() > 0) {
    return make_error(ErrorCode::Unsafe,
                      "stopping {} would leave {} pgs blocked and {} read-only{}", nodes,
                      pgs.get_count(PgState::Blocked), pgs.get_count(PgState::ReadOnly), cause);
  }
  if (!pgs.needed_nodes.empty()) {
    const char* const remainder = pgs.min_spare_slot_count == 0 ? "no spare shard"
                                  : pgs.min_copy_count == 1U
                                      ? "one copy"
                                      : "no copy, once a pool has its lower replica count,";
    return make_error(ErrorCode::Unsafe, "stopping {} would leave {} of some data{}", nodes,
                      remainder, cause);
  }
  return {};
}

Result<void> run_node_ok_to_stop(AdminConnection& admin, const NodeReportArguments& arguments) {
  const Result<NodeListing> listing = fetch_selected_nodes(admin, arguments.nodes);
  RECKON_RETURN_IF_ERROR(listing);
  const Result<PgSummary> pgs = admin.call_leader(PreviewStopRequest{listing->selected_ids});
  RECKON_RETURN_IF_ERROR(pgs);

  Result<void> result = check_stop_preview(*listing, *pgs);
  const bool is_safe = result.has_value();
  const std::string nodes = format_node_ids(listing->selected_ids);
  if (arguments.prints_json) {
    print_json({{"ok_to_stop", is_safe}, {"pgs", make_pg_summary_json(*pgs)}});
  } else if (!pgs->min_copy_count) {
    fmt::print("{} can stop: no pg is affected\n", nodes);
  } else if (is_safe) {
    fmt::print("{} can stop: all {} affected pgs keep serving; fewest copies left: {}{}\n", nodes,
               pgs->get_total_count(), *pgs->min_copy_count,
               pgs->min_spare_slot_count
                   ? fmt::format("; fewest spare shards: {}", *pgs->min_spare_slot_count)
                   : "");
  }
  return result;
}

}  // namespace

void add_node_report_commands(Command root) {
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::string& examples, auto run) {
    const Command command = root.get_group("node").add_subcommand(name, description, examples);
    add_node_selection_options(command, set_admin_action(command, run).nodes);
  };
  add_command("list", "List the storage nodes", "reckon node list\nreckon node list --rack rack2",
              run_node_list);
  add_command("show", "Show a node in detail", "reckon node show 17", run_node_show);
  add_command("ok-to-stop",
              "Succeed only if every pg keeps serving, and two copies or a spare shard, without "
              "these nodes",
              "reckon node ok-to-stop --rack rack2\nreckon node ok-to-stop --zone zone1",
              run_node_ok_to_stop);
}

}  // namespace reckon
