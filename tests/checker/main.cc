#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "checker/history_checker.h"

namespace {

std::ifstream open_file(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw std::system_error(errno, std::generic_category(), path);
  file.exceptions(std::ios::badbit);
  return file;
}

}  // namespace

int main(int argc, char** argv) {
  std::vector<std::string> history_paths;
  std::vector<std::string> log_paths;
  std::optional<uint64_t> final_read_start_ns;
  CLI::App app("Checks histories and logs. Exits with 1 on a violation and 2 on invalid input.");
  app.add_option("history", history_paths, "Files from `reckon bench --history`");
  app.add_option("--logs", log_paths, "Text logs of nodes and monitors");
  app.add_option("--final-read-after-ns", final_read_start_ns,
                 "Require a read of every acknowledged write after this CLOCK_BOOTTIME");
  app.require_option();
  CLI11_PARSE(app, argc, argv);

  try {
    checker::HistoryChecker checker;
    for (const std::string& path : history_paths) {
      std::ifstream file = open_file(path);
      checker.add_history(path, file);
    }
    checker.check_keys(final_read_start_ns);
    for (const std::string& path : log_paths) {
      std::ifstream file = open_file(path);
      checker.add_log(path, file);
    }
    fmt::print("no violation in {}\n", checker.format_summary());
    return 0;
  } catch (const checker::Violation& violation) {
    fmt::print(stderr, "violation: {}\n", violation.what());
    return 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "invalid input: {}\n", error.what());
    return 2;
  }
}
