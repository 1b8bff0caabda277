#include "cli/process.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>

#include <fstream>

// The header of glibc 2.36 lacks its own linkage specification.
extern "C" {
#include <sys/pidfd.h>
}

#include "common/result.h"

namespace reckon {
namespace {

CommandLine read_command_line(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  CommandLine command_line;
  for (std::string argument; std::getline(file, argument, '\0');) command_line.push_back(argument);
  return command_line;
}

}  // namespace

Process::Process(pid_t pid) : pid_(pid), pidfd_(pidfd_open(pid, 0)) {}

Result<Process> Process::spawn_daemon(const CommandLine& arguments,
                                      const std::filesystem::path& log_path) {
  CommandLine command_line = {std::filesystem::read_symlink("/proc/self/exe")};
  command_line.insert(command_line.end(), arguments.begin(), arguments.end());
  std::vector<char*> pointers;
  for (std::string& argument : command_line) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return Process(pid);
  return make_error(ErrorCode::IoError, "cannot start {} with log {}: {}", command_line[0],
                    log_path.string(), std::strerror(error));
}

std::multimap<std::string, Process> Process::find_processes(
    const std::function<std::optional<std::string>(pid_t, const CommandLine&)>& get_name) {
  std::multimap<std::string, Process> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid)) continue;
    const std::optional<std::string> name = get_name(pid, read_command_line(pid));
    if (!name) continue;
    // The second read shows that the pid was not reused before the handle was opened.
    Process process(pid);
    if (get_name(pid, read_command_line(pid)) == name) processes.emplace(*name, std::move(process));
  }
  return processes;
}

void Process::send_signal(int signal_number) const {
  pidfd_send_signal(pidfd_.get(), signal_number, nullptr, 0);
}

bool Process::has_exited() const {
  pollfd request{.fd = pidfd_.get(), .events = POLLIN};
  return poll(&request, 1, 0) == 1;
}

}  // namespace reckon
