#pragma once

#include "cli/admin_connection.h"

namespace reckon {

// The base of each admin command's arguments.
struct AdminArguments {
  ConnectionArguments connection;
  bool prints_json = false;
};

// Makes `command` open an AdminConnection and call `run`, and adds --config, --timeout and --json.
template <typename Arguments>
Arguments& set_admin_action(Command command,
                            Result<void> (*run)(AdminConnection&, const Arguments&)) {
  struct Action {
    Arguments arguments;
    Result<void> (*run)(AdminConnection&, const Arguments&) = nullptr;
  };
  Action& action = command.set_action<Action>([](const Action& parsed) -> Result<void> {
    const auto admin = AdminConnection::open(parsed.arguments.connection);
    RECKON_RETURN_IF_ERROR(admin);
    return parsed.run(**admin, parsed.arguments);
  });
  action.run = run;
  command.add_connection_options(action.arguments.connection);
  command.add_json_flag(action.arguments.prints_json);
  return action.arguments;
}

// Reports a committed change: `message` and the epoch, or with --json the epoch alone. Returns the
// error of `epoch`, if any.
Result<void> print_change(const AdminArguments& arguments, const Result<Epoch>& epoch,
                          std::string_view message);

}  // namespace reckon
