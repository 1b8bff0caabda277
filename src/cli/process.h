#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/file_descriptor.h"
#include "reckon/error.h"

namespace reckon {

using CommandLine = std::vector<std::string>;

// A handle to one process, which never refers to a later process with the same pid.
class Process {
 public:
  // Starts this program with `arguments` in a new session, appending its output to `log_path`.
  static Result<Process> spawn_daemon(const CommandLine& arguments,
                                      const std::filesystem::path& log_path);

  // Returns the running processes for whose pid and command line `get_name` returns a name.
  static std::multimap<std::string, Process> find_processes(
      const std::function<std::optional<std::string>(pid_t, const CommandLine&)>& get_name);

  pid_t get_pid() const { return pid_; }
  // Has no effect after the process has exited.
  void send_signal(int signal_number) const;
  // Once this is true, the process has closed its files and sockets.
  bool has_exited() const;

 private:
  explicit Process(pid_t pid);

  pid_t pid_;
  FileDescriptor pidfd_;
};

}  // namespace reckon
