// `reckon map show|diff|balance`.

#include "cli/command_groups.h"
#include "cli/map_format.h"
#include "cli/monitor_survey.h"
#include "cli/placement_change.h"
#include "cli/zone_format.h"
#include "map/balancer.h"
#include "map/map_editor.h"
#include "map/movement.h"

namespace reckon {
namespace {

struct ShowArguments : AdminArguments {
  std::optional<uint64_t> epoch;
};

struct DiffArguments : AdminArguments {
  uint64_t from_epoch = 0;
  std::optional<uint64_t> to_epoch;
};

// Without `epoch` and without a quorum, returns the newest map that any monitor has.
Result<MapPointer> fetch_map(AdminConnection& admin, std::optional<uint64_t> epoch) {
  if (epoch) return admin.read_map(Epoch{*epoch});
  Result<MapPointer> map = admin.read_map(std::nullopt, kOptionalLeaderTimeout);
  if (!has_error_code(map, ErrorCode::Unavailable)) return map;
  const Result<MonitorSurvey> survey = survey_monitors(admin);
  RECKON_RETURN_IF_ERROR(survey);
  if (!survey->map) return map;
  fmt::print(stderr, "warning: the monitors have no quorum, so a newer map may exist\n");
  return survey->map;
}

Json make_map_json(const ClusterMap& map) {
  Json monitors = Json::array();
  for (const MonitorInfo& monitor : map.get_monitors()) {
    monitors.push_back({{"id", monitor.id.value}, {"address", monitor.address}});
  }
  Json nodes = Json::array();
  for (const NodeInfo& node : map.get_nodes()) nodes.push_back(make_node_json(map, node));
  return {{"cluster_id", fmt::format("{:016x}", map.get_cluster_id())},
          {"epoch", map.get_epoch().value},
          {"hash", fmt::format("{:016x}", map.get_stamp().hash)},
          {"settings",
           {{"feature_level", map.get_feature_level()},
            {"min_client_level", map.get_settings().min_client_level},
            {"maintenance", map.get_settings().is_in_maintenance}}},
          {"monitors", monitors},
          {"pools", make_pool_array(map)},
          {"nodes", nodes}};
}

void print_map(const ClusterMap& map) {
  std::vector<TableRow> rows{
      {"cluster", fmt::format("{:016x}", map.get_cluster_id())},
      {"epoch", fmt::format("{} (hash {:016x})", map.get_epoch(), map.get_stamp().hash)},
      {"feature level", fmt::to_string(map.get_feature_level())},
      {"maintenance", map.get_settings().is_in_maintenance ? "on" : "off"}};
  if (const FeatureLevel level = map.get_settings().min_client_level; level > 0) {
    rows.push_back({"client level", fmt::format("{} or higher", level)});
  }
  for (const MonitorInfo& monitor : map.get_monitors()) {
    rows.push_back({fmt::format("monitor {}", monitor.id), monitor.address});
  }
  print_table(rows);
  fmt::print("\n");
  print_pool_table(map.get_pools());
  fmt::print("\n");

  rows = {{"NODE", "RACK", "HOST", "ADDRESS", "STATE", "WEIGHT", "CORRECTION", "BOOT"}};
  std::set<NodeId> node_ids;
  for (const NodeInfo& node : map.get_nodes()) {
    node_ids.insert(node.id);
    const NodeLiveness liveness = map.get_liveness(node.id);
    rows.push_back({fmt::to_string(node.id.value), node.rack, node.host, node.address,
                    format_liveness(liveness), fmt::to_string(decode_weight(node.weight)),
                    fmt::to_string(decode_weight(node.correction)),
                    fmt::to_string(liveness.boot_id.value)});
  }
  add_zone_column(map, node_ids, rows);
  print_table(rows);
}

// Appends one change with the fields that differ between the objects `before` and `after`. Either
// is null if `subject` is not in that map.
void add_change(Json& changes, const std::string& subject, Json before, Json after) {
  if (before == after) return;
  for (const Json fields = before; const auto& [name, value] : fields.items()) {
    if (after.is_null() || after[name] != value) continue;
    before.erase(name);
    after.erase(name);
  }
  changes.push_back({{"subject", subject}, {"before", before}, {"after", after}});
}

Json list_changes(const Json& before, const Json& after) {
  Json changes = Json::array();
  add_change(changes, "settings", before["settings"], after["settings"]);
  for (const std::string kind : {"monitor", "pool", "node"}) {
    std::map<uint32_t, std::pair<Json, Json>> items;
    for (const Json& item : before[kind + "s"]) items[item["id"]].first = item;
    for (const Json& item : after[kind + "s"]) items[item["id"]].second = item;
    for (const auto& [id, versions] : items) {
      add_change(changes, fmt::format("{} {}", kind, id), versions.first, versions.second);
    }
  }
  return changes;
}

// A label need not be valid UTF-8.
std::string format_field(const Json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

std::string describe_change(const Json& before, const Json& after) {
  if (after.is_null()) return "removed";
  std::vector<std::string> fields;
  for (const auto& [name, value] : after.items()) {
    if (name == "id") continue;
    fields.push_back(before.is_null() ? fmt::format("{} {}", name, format_field(value))
                                      : fmt::format("{} {} -> {}", name, format_field(before[name]),
                                                    format_field(value)));
  }
  return fmt::format("{}{}", before.is_null() ? "added: " : "", fmt::join(fields, ", "));
}

Result<void> run_map_show(AdminConnection& admin, const ShowArguments& arguments) {
  const Result<MapPointer> map = fetch_map(admin, arguments.epoch);
  RECKON_RETURN_IF_ERROR(map);
  if (arguments.prints_json) {
    print_json(make_map_json(**map));
  } else {
    print_map(**map);
  }
  return {};
}

Result<void> run_map_diff(AdminConnection& admin, const DiffArguments& arguments) {
  const Result<MapPointer> before = fetch_map(admin, arguments.from_epoch);
  RECKON_RETURN_IF_ERROR(before);
  const Result<MapPointer> after = fetch_map(admin, arguments.to_epoch);
  RECKON_RETURN_IF_ERROR(after);

  const Json changes = list_changes(make_map_json(**before), make_map_json(**after));
  const MovementEstimate movement = estimate_movement(**before, **after);
  if (arguments.prints_json) {
    print_json({{"from_epoch", arguments.from_epoch},
                {"to_epoch", (*after)->get_epoch().value},
                {"replica_count", movement.replica_count},
                {"moved_replica_count", movement.moved_replica_count},
                {"changes", changes}});
    return {};
  }
  fmt::print("epoch {} to {}: {} of {} pg replicas have a new target node\n", arguments.from_epoch,
             (*after)->get_epoch(), movement.moved_replica_count, movement.replica_count);
  std::vector<TableRow> rows;
  for (const Json& change : changes) {
    rows.push_back({change["subject"], describe_change(change["before"], change["after"])});
  }
  print_table(rows);
  return {};
}

Result<void> run_map_balance(AdminConnection& admin, const PlacementArguments& arguments) {
  const Result<NodeListing> listing = fetch_all_nodes(admin);
  RECKON_RETURN_IF_ERROR(listing);
  const SetWeightsRequest request{.corrections = plan_balance(listing->map).corrections};
  MapEditor editor(listing->map);
  for (const auto& [id, correction] : request.corrections) {
    NodeInfo node = *editor.find_node(id);
    node.correction = correction;
    RECKON_RETURN_IF_ERROR(editor.set_node(node));
  }
  return change_placement(
      arguments, *listing, *editor.build_map(),
      fmt::format("correct the weights of {} nodes", request.corrections.size()),
      bind_placement_request(admin, request));
}

}  // namespace

void add_map_commands(Command root) {
  const Command map = root.get_group("map");
  const Command show =
      map.add_subcommand("show", "Print the cluster map", "reckon map show\nreckon map show 4180");
  show.add_option("EPOCH", set_admin_action(show, run_map_show).epoch,
                  "One of the last 1,000 epochs; by default the current one");

  const Command diff = map.add_subcommand("diff", "Show what changed between two epochs",
                                          "reckon map diff 4180\nreckon map diff 4180 4182");
  DiffArguments& arguments = set_admin_action(diff, run_map_diff);
  diff.add_option("FROM", arguments.from_epoch, "One of the last 1,000 epochs").set_required();
  diff.add_option("TO", arguments.to_epoch, "By default the current epoch");

  const Command balance =
      map.add_subcommand("balance", "Bring each node's pg count close to its share by weight",
                         "reckon map balance --dry-run");
  add_placement_options(
      balance,
      set_admin_action(balance, repeat_after_conflict<run_map_balance, PlacementArguments>));
}

}  // namespace reckon
