#pragma once

// The command tree. It wraps CLI11, whose header is slow to compile, so that one file includes it.
//
//   struct ListArguments { ConnectionArguments connection; bool prints_json = false; };
//   Result<void> run_pool_list(const ListArguments& arguments);
//
//   Command list = pool.add_subcommand("list", "List the pools", "reckon pool list --json");
//   ListArguments& arguments = list.set_action(run_pool_list);
//   list.add_connection_options(arguments.connection);
//   list.add_json_flag(arguments.prints_json);

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace reckon {

// The options of every command that contacts a cluster.
struct ConnectionArguments {
  // From --config or RECKON_CONFIG.
  std::string config_path;
  Duration timeout = 10s;
};

// A handle to one option. Violating a constraint is a usage error.
class Option {
 public:
  explicit Option(CLI::Option& option) : option_(&option) {}

  Option set_required() const;
  Option set_range(double min_value, double max_value) const;
  // Limits the length of the text, in bytes.
  Option set_size_range(size_t min_size, size_t max_size) const;
  Option set_choices(const std::vector<std::string>& choices) const;
  // Sets the placeholder that --help shows, such as "FILE".
  Option set_value_name(const std::string& value_name) const;
  Option exclude_option(Option other) const;

 private:
  CLI::Option* option_;
};

// A handle to one command. Each variable passed to it is a field of the struct that set_action()
// returned, and its initial value is the default.
class Command {
 public:
  explicit Command(CLI::App& app) : app_(&app) {}

  // A group only holds subcommands.
  Command add_group(const std::string& name, const std::string& description) const;
  Command get_group(const std::string& name) const;
  // `examples` has one command line on each line.
  Command add_subcommand(const std::string& name, const std::string& description,
                         const std::string& examples) const;

  // In --help, lists the subcommands added since the previous call under `title`.
  void end_section(const std::string& title) const;

  // Makes this command call `run`. An error is printed, and its code selects the exit code.
  template <typename Arguments>
  Arguments& set_action(Result<void> (*run)(const Arguments&)) const {
    auto arguments = std::make_shared<Arguments>();
    set_callback([run, arguments] { return run(*arguments); });
    return *arguments;
  }

  // `name` is "--option", or "NAME" for a positional argument. command.cc lists the types of `T`.
  template <typename T>
  Option add_option(const std::string& name, T& value, const std::string& description) const;
  // Accepts values such as 500ms, 10s and 1m30s.
  Option add_duration_option(const std::string& name, Duration& value,
                             const std::string& description) const;
  Option add_duration_option(const std::string& name, std::optional<Duration>& value,
                             const std::string& description) const;
  // Accepts values such as 4096, 4KiB and 1MB.
  Option add_size_option(const std::string& name, std::optional<uint64_t>& size_bytes,
                         const std::string& description) const;
  Option add_flag(const std::string& name, bool& is_set, const std::string& description) const;

  // Adds --config and --timeout.
  void add_connection_options(ConnectionArguments& connection) const;
  void add_json_flag(bool& prints_json) const;

  std::string get_name() const;
  std::vector<Command> get_subcommands() const;
  // Returns names such as "--json", without positional arguments.
  std::vector<std::string> get_option_names() const;

 private:
  void set_callback(std::function<Result<void>()> callback) const;

  CLI::App* app_;
};

// Builds the tree with `add_commands(root)`, runs the selected command and returns the exit code.
int run_command_line(int argument_count, char** arguments, void (*add_commands)(Command));

}  // namespace reckon
