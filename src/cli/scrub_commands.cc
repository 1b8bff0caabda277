#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/map_format.h"
#include "cli/object_argument.h"
#include "protocol/scrub_messages.h"

namespace reckon {
namespace {

struct ObjectDamage {
  std::set<NodeId> node_ids;
  bool is_irreparable = false;
  bool is_disputed = false;

  std::string get_state_name() const {
    if (is_irreparable) return "irreparable";
    return is_disputed ? "disputed" : "awaiting_repair";
  }
};

struct RestoreArguments : AdminArguments {
  std::string object;
  bool is_prefix = false;
};

struct ScrubSurvey {
  MapPointer map;
  // Has every node of `map`.
  std::map<NodeId, Result<ScrubStatus>> nodes;
  std::map<DamagedObject, ObjectDamage> objects;
  std::vector<std::string> differing_pgs;

  const std::string& get_pool_name(const DamagedObject& object) const {
    return map->find_pool(object.pg.pool)->name;
  }
};

ScrubSurvey survey_nodes(AdminConnection& admin, const MapPointer& map) {
  ScrubSurvey survey{map, admin.call_up_nodes(*map, GetScrubStatusRequest{})};
  for (const NodeInfo& node : map->get_nodes()) {
    survey.nodes.try_emplace(node.id, make_error(ErrorCode::Unavailable, "the node is down"));
  }
  DamageReport damage;
  for (const auto& [node_id, status] : survey.nodes) {
    if (!status) continue;
    damage.merge_report(status->damage);
    for (const DamagedObject& object : status->corrupt_objects) {
      if (map->find_pool(object.pg.pool) != nullptr)
        survey.objects[object].node_ids.insert(node_id);
    }
  }
  for (auto& [object, object_damage] : survey.objects) {
    object_damage.is_irreparable = damage.irreparable_objects.contains(object);
    object_damage.is_disputed = damage.disputed_objects.contains(object);
  }
  for (const PgId pg : damage.differing_pgs) survey.differing_pgs.push_back(fmt::format("{}", pg));
  return survey;
}

std::string get_state_name(const ScrubStatus& status) {
  if (status.is_running) return "reading";
  return status.uncompared_pg_count > 0 ? "comparing" : "idle";
}

Json make_node_json(NodeId id, const Result<ScrubStatus>& status) {
  if (!status) return {{"id", id.value}, {"state", "unknown"}, {"error", status.error().message}};
  return {{"id", id.value},
          {"state", get_state_name(*status)},
          {"scrub_age_s", status->scrub_age / 1s},
          {"corrupt_key_count", status->corrupt_key_count},
          {"reconciled_version_count", status->reconciled_version_count}};
}

Json make_survey_json(const ScrubSurvey& survey) {
  Json nodes = Json::array();
  for (const auto& [id, status] : survey.nodes) nodes.push_back(make_node_json(id, status));
  Json objects = Json::array();
  for (const auto& [object, damage] : survey.objects) {
    objects.push_back({{"pool", survey.get_pool_name(object)},
                       {"key", object.name.empty() ? Json() : Json(object.name)},
                       {"pg", fmt::format("{}", object.pg)},
                       {"nodes", make_id_array(damage.node_ids)},
                       {"state", damage.get_state_name()}});
  }
  return {{"nodes", nodes}, {"damaged_objects", objects}, {"differing_pgs", survey.differing_pgs}};
}

TableRow make_node_row(NodeId id, const Result<ScrubStatus>& status) {
  if (!status) return {fmt::to_string(id.value), "unknown", "-", "-", "-", status.error().message};
  return {fmt::to_string(id.value),
          get_state_name(*status),
          fmt::format("{} h {} min", status->scrub_age / 1h, status->scrub_age % 1h / 1min),
          fmt::to_string(status->corrupt_key_count),
          fmt::to_string(status->reconciled_version_count),
          status->corrupt_key_count > ScrubStatus::kMaxListedKeyCount
              ? fmt::format("only the first {} are listed", ScrubStatus::kMaxListedKeyCount)
              : ""};
}

void print_survey(const ScrubSurvey& survey) {
  std::vector<TableRow> rows{{"NODE", "STATE", "SCRUB AGE", "CORRUPT", "RECONCILED", "NOTE"}};
  for (const auto& [id, status] : survey.nodes) rows.push_back(make_node_row(id, status));
  print_table(rows);
  fmt::print("\n");
  if (!survey.differing_pgs.empty()) {
    fmt::print("the replicas of pg {} differ\n", fmt::join(survey.differing_pgs, ", "));
  }
  if (survey.objects.empty()) return fmt::print("no damaged object is known\n");

  rows = {{"POOL", "KEY", "PG", "CORRUPT ON", "STATE"}};
  for (const auto& [object, damage] : survey.objects) {
    rows.push_back({survey.get_pool_name(object), object.name.empty() ? "(unknown)" : object.name,
                    fmt::format("{}", object.pg), format_node_ids(damage.node_ids),
                    damage.get_state_name()});
  }
  print_table(rows);
}

Result<void> run_scrub_status(AdminConnection& admin, const AdminArguments& arguments) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  const ScrubSurvey survey = survey_nodes(admin, *map);
  if (arguments.prints_json) {
    print_json(make_survey_json(survey));
  } else {
    print_survey(survey);
  }
  return {};
}

Result<void> run_scrub_start(AdminConnection& admin, const AdminArguments& arguments) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  std::set<NodeId> started_ids;
  Result<void> result;
  for (const auto& [id, reply] : admin.call_up_nodes(**map, StartScrubRequest{})) {
    if (reply) {
      started_ids.insert(id);
    } else if (result) {
      result = make_error(ErrorCode::Unavailable, "node {} did not start a scrub: {}", id,
                          reply.error().message);
    }
  }
  if (arguments.prints_json) {
    print_json({{"nodes", make_id_array(started_ids)}});
  } else {
    fmt::print("started a scrub on {} of {} nodes; follow it with `reckon scrub status`\n",
               started_ids.size(), (*map)->get_nodes().size());
  }
  return result;
}

Result<void> run_scrub_restore(AdminConnection& admin, const RestoreArguments& arguments) {
  const Result<ObjectArgument> object = arguments.is_prefix
                                            ? parse_prefix_argument(arguments.object)
                                            : parse_object_argument(arguments.object);
  RECKON_RETURN_IF_ERROR(object);
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  const PoolInfo* const pool = (*map)->find_pool(object->pool);
  if (pool == nullptr) {
    return make_error(ErrorCode::PoolNotFound, "pool {:?} does not exist", object->pool);
  }
  const RestoreDisputedRequest request{pool->id, object->key, arguments.is_prefix};
  uint64_t restored_count = 0;
  for (uint64_t previous_count = UINT64_MAX; restored_count != previous_count;) {
    previous_count = restored_count;
    for (const auto& [id, reply] : admin.call_up_nodes(**map, request)) {
      if (!reply) {
        return make_error(reply.error().code, "node {} did not restore its objects: {}", id,
                          reply.error().message);
      }
      restored_count += reply->restored_count;
    }
  }
  if (restored_count == 0) {
    return make_error(ErrorCode::NotFound,
                      "no disputed object matches {:?}; see `reckon scrub status`",
                      arguments.object);
  }
  if (arguments.prints_json) {
    print_json({{"restored_count", restored_count}});
  } else {
    fmt::print("restored {} disputed objects\n", restored_count);
  }
  return {};
}

}  // namespace

void add_scrub_commands(Command root) {
  const Command scrub = root.add_group("scrub", "Verify stored data and list damaged objects");
  set_admin_action(
      scrub.add_subcommand("start", "Have every node verify its data and compare its replicas",
                           "reckon scrub start"),
      run_scrub_start);
  set_admin_action(scrub.add_subcommand("status", "Show each node's scrub and the damaged objects",
                                        "reckon scrub status --json"),
                   run_scrub_status);
  const Command restore = scrub.add_subcommand("restore", "Make a disputed object readable again",
                                               "reckon scrub restore default/live/0001.ts");
  RestoreArguments& arguments = set_admin_action(restore, run_scrub_restore);
  restore.add_option("POOL/KEY", arguments.object, "The object").set_required();
  restore.add_flag("--prefix", arguments.is_prefix,
                   "Restore every disputed object whose key starts with KEY");
}

}  // namespace reckon
