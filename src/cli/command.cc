#include "cli/command.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <CLI/CLI.hpp>

#include "config/quantity.h"
#include "daemon/logging.h"
#include "net/descriptor_limit.h"

namespace reckon {
namespace {

constexpr int kUsageExitCode = 2;
constexpr const char* kConfigVariable = "RECKON_CONFIG";

int get_exit_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::InvalidArgument:
      return kUsageExitCode;
    case ErrorCode::NotFound:
    case ErrorCode::PoolNotFound:
      return 3;
    case ErrorCode::ConditionFailed:
      return 4;
    case ErrorCode::Unavailable:
    case ErrorCode::OutcomeUnknown:
    case ErrorCode::Timeout:
    case ErrorCode::ConnectFailed:
    case ErrorCode::ConnectionLost:
    case ErrorCode::Overloaded:
    case ErrorCode::NotLeader:
      return 5;
    case ErrorCode::AccessDenied:
      return 6;
    default:
      return 1;
  }
}

template <typename T, typename Parsed>
CLI::Option* add_parsed_option(CLI::App& app, const std::string& name, T& value,
                               const std::string& description,
                               Result<Parsed> (*parse_text)(std::string_view)) {
  const CLI::callback_t store_value = [name, &value, parse_text](const CLI::results_t& texts) {
    const Result<Parsed> parsed = parse_text(texts.front());
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    value = *parsed;
    return true;
  };
  return app.add_option(name, store_value, description);
}

// CLI11 alone would read 010 as 8, and -1 as the largest value.
template <typename Integer>
std::string normalize_decimal(const std::string& text) {
  Integer value = 0;
  if (absl::SimpleAtoi(text, &value)) return std::to_string(value);
  throw CLI::ValidationError(fmt::format("{:?} is not a decimal integer from 0 to {}", text,
                                         std::numeric_limits<Integer>::max()));
}

template <typename T, typename Element>
constexpr bool kHolds = std::is_same_v<T, Element> || std::is_same_v<T, std::optional<Element>> ||
                        std::is_same_v<T, std::vector<Element>>;

// Returns text such as "reckon pool create".
std::string get_command_path(const CLI::App& app) {
  std::string path = app.get_name();
  for (const CLI::App* parent = app.get_parent(); parent != nullptr;
       parent = parent->get_parent()) {
    path = fmt::format("{} {}", parent->get_name(), path);
  }
  return path;
}

std::string describe_usage_error(const CLI::App* root, const CLI::Error& error) {
  const CLI::App* app = root;
  while (!app->get_subcommands().empty()) app = app->get_subcommands().front();
  const std::string path = get_command_path(*app);
  std::string message = error.what();
  if (app->get_require_subcommand_min() > 0) {
    if (app->remaining().empty()) return root->help();
    message = fmt::format("{:?} is not a command of `{}`", app->remaining().front(), path);
  } else if (!app->remaining().empty()) {
    // A mistyped option is the cause if a required one is then missing.
    message = fmt::format("unexpected argument {:?}", app->remaining().front());
  } else if (message == "--config is required" &&
             !app->get_option("--config")->get_envname().empty()) {
    message = fmt::format("--config FILE or the variable {} is required", kConfigVariable);
  }
  return fmt::format("error: {}\nRun `{} --help` for usage and examples.\n", message, path);
}

}  // namespace

Option Option::set_required() const { return Option(*option_->required()->default_str("")); }

Option Option::set_range(double min_value, double max_value) const {
  const auto check_value = [=](const std::string& text) {
    double value = 0;
    return absl::SimpleAtod(text, &value) && value >= min_value && value <= max_value
               ? std::string()
               : fmt::format("{} is not a number from {} to {}", text, min_value, max_value);
  };
  return Option(*option_->check(check_value));
}

Option Option::set_size_range(size_t min_size, size_t max_size) const {
  option_->check([min_size, max_size](const std::string& text) {
    if (min_size <= text.size() && text.size() <= max_size) return std::string();
    return fmt::format("the value has {} bytes; it must have {} to {}", text.size(), min_size,
                       max_size);
  });
  return *this;
}

Option Option::set_choices(const std::vector<std::string>& choices) const {
  return Option(*option_->transform(CLI::IsMember(choices, CLI::ignore_case)));
}

Option Option::set_value_name(const std::string& value_name) const {
  return Option(*option_->type_name(value_name));
}

Option Option::exclude_option(Option other) const {
  return Option(*option_->excludes(other.option_));
}

Command Command::add_group(const std::string& name, const std::string& description) const {
  return Command(*app_->add_subcommand(name, description)->require_subcommand(1));
}

Command Command::get_group(const std::string& name) const {
  return Command(*app_->get_subcommand(name));
}

Command Command::add_subcommand(const std::string& name, const std::string& description,
                                const std::string& examples) const {
  const std::string footer = "Examples:\n  " + absl::StrReplaceAll(examples, {{"\n", "\n  "}});
  // A group shows the examples of its first subcommand.
  const bool is_group = app_->get_require_subcommand_min() > 0;
  if (is_group && app_->get_subcommands({}).empty()) app_->footer(footer);
  // Selecting a subcommand cancels the action and the required options of its parent.
  const auto disable_parent = [parent = app_](size_t /*argument_count*/) {
    parent->final_callback(nullptr);
    for (CLI::Option* option : parent->get_options()) option->required(false);
  };
  return Command(
      *app_->add_subcommand(name, description)->footer(footer)->preparse_callback(disable_parent));
}

void Command::end_section(const std::string& title) const {
  for (CLI::App* subcommand : app_->get_subcommands({})) {
    if (subcommand->get_group() == app_->get_group()) subcommand->group(title);
  }
}

template <typename T>
Option Command::add_option(const std::string& name, T& value,
                           const std::string& description) const {
  CLI::Option* const option = app_->add_option(name, value, description);
  if (value != T{}) option->capture_default_str();
  if constexpr (kHolds<T, uint32_t>) option->transform(normalize_decimal<uint32_t>);
  if constexpr (kHolds<T, uint64_t>) option->transform(normalize_decimal<uint64_t>);
  return Option(*option);
}

#define RECKON_INSTANTIATE_OPTION(T)                                                         \
  template Option Command::add_option<T>(const std::string&, std::add_lvalue_reference_t<T>, \
                                         const std::string&) const

RECKON_INSTANTIATE_OPTION(bool);
RECKON_INSTANTIATE_OPTION(std::string);
RECKON_INSTANTIATE_OPTION(uint32_t);
RECKON_INSTANTIATE_OPTION(uint64_t);
RECKON_INSTANTIATE_OPTION(double);
RECKON_INSTANTIATE_OPTION(std::optional<std::string>);
RECKON_INSTANTIATE_OPTION(std::optional<uint32_t>);
RECKON_INSTANTIATE_OPTION(std::optional<uint64_t>);
RECKON_INSTANTIATE_OPTION(std::optional<double>);
RECKON_INSTANTIATE_OPTION(std::vector<std::string>);
RECKON_INSTANTIATE_OPTION(std::vector<uint32_t>);

Option Command::add_duration_option(const std::string& name, Duration& value,
                                    const std::string& description) const {
  return Option(*add_parsed_option(*app_, name, value, description, parse_duration)
                     ->type_name("DURATION")
                     ->default_str(format_duration(value)));
}

Option Command::add_duration_option(const std::string& name, std::optional<Duration>& value,
                                    const std::string& description) const {
  return Option(
      *add_parsed_option(*app_, name, value, description, parse_duration)->type_name("DURATION"));
}

Option Command::add_size_option(const std::string& name, std::optional<uint64_t>& size_bytes,
                                const std::string& description) const {
  return Option(
      *add_parsed_option(*app_, name, size_bytes, description, parse_size)->type_name("SIZE"));
}

Option Command::add_flag(const std::string& name, bool& is_set,
                         const std::string& description) const {
  return Option(*app_->add_flag(name, is_set, description));
}

void Command::add_connection_options(ConnectionArguments& connection) const {
  app_->add_option("--config", connection.config_path, "Monitor addresses and key, in TOML")
      ->envname(kConfigVariable)
      ->type_name("FILE")
      ->required();
  add_duration_option("--timeout", connection.timeout, "Timeout of each request");
}

void Command::add_json_flag(bool& prints_json) const {
  add_flag("--json", prints_json, "Print the result as JSON");
}

std::string Command::get_name() const { return app_->get_name(); }

std::vector<Command> Command::get_subcommands() const {
  std::vector<Command> subcommands;
  for (CLI::App* subcommand : app_->get_subcommands({})) subcommands.emplace_back(*subcommand);
  return subcommands;
}

std::vector<std::string> Command::get_option_names() const {
  std::vector<std::string> names;
  for (const CLI::Option* option : app_->get_options()) {
    if (option->nonpositional()) names.push_back(option->get_name());
  }
  return names;
}

void Command::set_callback(std::function<Result<void>()> callback) const {
  app_->final_callback([app = app_, callback = std::move(callback)] {
    Result<void> result;
    try {
      result = callback();
    } catch (const std::system_error& error) {
      // The process is out of file descriptors or threads, or cannot write its output.
      result = make_error(ErrorCode::IoError, "{}", error.what());
    }
    if (std::fflush(stdout) != 0 && result) {
      result = make_error(ErrorCode::IoError, "cannot write to standard output: {}",
                          std::strerror(errno));
    }
    limit_log_flush_at_exit(result ? 0 : get_exit_code(result.error().code));
    if (result) return;
    fmt::print(stderr, "error: {}: {}\n", get_command_path(*app), result.error().message);
    throw CLI::RuntimeError(get_exit_code(result.error().code));
  });
}

int run_command_line(int argument_count, char** arguments, void (*add_commands)(Command)) {
  raise_descriptor_limit();
  CLI::App app("Reckon: an object storage cluster whose clients compute placement", "reckon");
  app.set_version_flag("--version", RECKON_VERSION);
  app.require_subcommand(1);
  app.failure_message(describe_usage_error);
  app.add_option_function<std::string>(
         "--config", [](const std::string& path) { ::setenv(kConfigVariable, path.c_str(), 1); },
         "Configuration of client and admin commands, instead of RECKON_CONFIG")
      ->type_name("FILE")
      ->trigger_on_parse();
  add_commands(Command(app));
  app.footer(
      "Examples:\n"
      "  reckon cluster start --dir /tmp/cluster\n"
      "  export RECKON_CONFIG=/tmp/cluster/admin.toml\n"
      "  reckon put default/intro.mp4 intro.mp4\n\n"
      "Exit codes: 0 success, 1 other error, 2 usage, 3 not found, 4 condition failed,\n"
      "5 unavailable or outcome unknown, 6 access denied");
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  return 0;
}

}  // namespace reckon
