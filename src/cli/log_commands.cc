#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/object_argument.h"

namespace reckon {
namespace {

struct LogArguments : AdminArguments {
  uint32_t limit = 100;
};

Json make_change_json(const AdminChange& change) {
  const auto make_name_json = [](const std::string& name) {
    return name.empty() ? Json() : Json(name);
  };
  return {{"number", change.number},
          {"time", format_wall_time(change.time)},
          {"epoch", change.epoch.value},
          {"key", make_name_json(change.origin.key_name)},
          {"user_key", make_name_json(change.origin.user_key_name)},
          {"change", change.description},
          {"error", change.error ? Json(change.error->message) : Json()}};
}

std::string format_origin(const ChangeOrigin& origin) {
  if (origin.key_name.empty()) return "-";
  if (origin.user_key_name.empty()) return origin.key_name;
  return fmt::format("{} via {}", origin.user_key_name, origin.key_name);
}

Result<void> run_log(AdminConnection& admin, const LogArguments& arguments) {
  const Result<std::vector<AdminChange>> changes =
      admin.call_leader(ListChangesRequest{arguments.limit});
  RECKON_RETURN_IF_ERROR(changes);
  Json array = Json::array();
  std::vector<TableRow> rows{{"TIME", "EPOCH", "KEY", "RESULT", "CHANGE"}};
  for (const AdminChange& change : *changes) {
    array.push_back(make_change_json(change));
    rows.push_back({format_wall_time(change.time), fmt::to_string(change.epoch.value),
                    format_origin(change.origin), change.error ? "refused" : "ok",
                    change.description});
  }
  if (arguments.prints_json) {
    print_json(array);
  } else {
    print_table(rows);
  }
  return {};
}

}  // namespace

void add_log_commands(Command root) {
  const Command log = root.add_subcommand(
      "log", "List the latest admin changes and the key that made each", "reckon log --limit 20");
  log.add_option("--limit", set_admin_action(log, run_log).limit, "The most changes to list");
}

}  // namespace reckon
