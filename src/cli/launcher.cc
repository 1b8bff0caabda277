#include "cli/launcher.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "common/result.h"
#include "daemon/cluster_files.h"
#include "net/socket.h"

namespace reckon {
namespace {

constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 100ms;

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

// A daemon holds an exclusive lock on its data directory.
bool is_directory_locked(const std::filesystem::path& path) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return descriptor.is_open() && flock(descriptor.get(), LOCK_SH | LOCK_NB) != 0 &&
         errno == EWOULDBLOCK;
}

}  // namespace

Launcher::Launcher(LocalLayout layout, Duration timeout)
    : layout_(std::move(layout)), deadline_(std::chrono::steady_clock::now() + timeout) {
  processes_ = Process::find_processes(std::bind_front(&LocalLayout::identify_daemon, &layout_));
}

Result<void> Launcher::start_daemons(const std::vector<LocalDaemon>& daemons) {
  std::vector<LocalDaemon> starting;
  for (const LocalDaemon daemon : daemons) {
    if (is_running(daemon)) continue;
    RECKON_RETURN_IF_ERROR(check_port_is_free(layout_, daemon));
    const std::filesystem::path log_path = layout_.get_log_path(daemon);
    RECKON_RETURN_IF_ERROR(ensure_directory(log_path.parent_path()));
    Result<Process> process = Process::spawn_daemon(layout_.build_arguments(daemon), log_path);
    RECKON_RETURN_IF_ERROR(process);
    processes_.emplace(daemon.get_name(), std::move(*process));
    started_daemons_.push_back(daemon);
    starting.push_back(daemon);
  }
  return wait_until([&]() -> Result<void> {
    std::erase_if(starting, [this](LocalDaemon daemon) { return has_written_pid_file(daemon); });
    if (starting.empty()) return {};
    return make_error(ErrorCode::Unavailable, "{} processes are starting, including {}",
                      starting.size(), starting.front().get_name());
  });
}

// A process that is exiting has no command line, and releases its lock soon.
Result<void> Launcher::wait_for_unidentified_daemons(const std::vector<LocalDaemon>& daemons) {
  return wait_until([&]() -> Result<void> {
    for (const LocalDaemon daemon : daemons) {
      const std::filesystem::path path = layout_.directory / daemon.get_name();
      if (is_running(daemon) || !is_directory_locked(path)) continue;
      return make_error(ErrorCode::Unavailable,
                        "{} is locked by a process that this command cannot identify; run it with "
                        "the user, group and container of `reckon cluster start`",
                        path.string());
    }
    return {};
  });
}

void Launcher::signal_daemons(const std::vector<LocalDaemon>& daemons, int signal_number) const {
  for (const LocalDaemon daemon : daemons) {
    const auto [first, last] = processes_.equal_range(daemon.get_name());
    for (auto entry = first; entry != last; ++entry) entry->second.send_signal(signal_number);
  }
}

Result<void> Launcher::kill_daemons(const std::vector<LocalDaemon>& daemons) {
  signal_daemons(daemons, SIGKILL);
  return wait_until([&] { return check_exited(daemons); });
}

Result<void> Launcher::stop_daemons(const std::vector<LocalDaemon>& daemons) {
  // In the other order, SIGCONT could discard the SIGSTOP of LeakSanitizer's check at exit.
  signal_daemons(daemons, SIGCONT);
  signal_daemons(daemons, SIGTERM);
  return wait_until([&] { return check_exited(daemons); });
}

Result<void> Launcher::stop_cluster() {
  RECKON_RETURN_IF_ERROR(stop_daemons(layout_.list_daemons(Role::Monitor)));
  const std::vector<LocalDaemon> nodes = layout_.list_daemons(Role::Node);
  signal_daemons(nodes, SIGCONT);
  RECKON_RETURN_IF_ERROR(wait_until([&] {
    // The second SIGTERM cancels a node's handover, which cannot succeed without the monitors.
    signal_daemons(nodes, SIGTERM);
    return check_exited(nodes);
  }));
  RECKON_RETURN_IF_ERROR(wait_for_unidentified_daemons(layout_.list_daemons(Role::Monitor)));
  return wait_for_unidentified_daemons(nodes);
}

Result<void> Launcher::wait_until(const std::function<Result<void>()>& check) {
  for (Duration interval = kMinPollInterval;; interval += interval / 4) {
    RECKON_RETURN_IF_ERROR(check_started_daemons());
    const Result<void> result = check();
    if (result) break;
    if (std::chrono::steady_clock::now() >= deadline_) {
      return make_error(ErrorCode::Unavailable, "timed out: {}", result.error().message);
    }
    progress_.show_text(result.error().message);
    interval = std::min(interval, kMaxPollInterval);
    std::this_thread::sleep_for(interval);
  }
  progress_.erase_line();
  return {};
}

Result<void> Launcher::check_started_daemons() const {
  for (const LocalDaemon daemon : started_daemons_) {
    if (!processes_.find(daemon.get_name())->second.has_exited()) continue;
    const std::filesystem::path log_path = layout_.get_log_path(daemon);
    return make_error(ErrorCode::IoError,
                      "{} exited; its log {} ends with:\n  {}\n"
                      "Other processes keep running until `reckon cluster stop --dir {}`.",
                      daemon.get_name(), log_path.string(),
                      escape_control_characters(read_last_line(log_path)),
                      layout_.directory.string());
  }
  return {};
}

Result<void> Launcher::check_exited(const std::vector<LocalDaemon>& daemons) {
  std::erase_if(processes_, [](const auto& entry) { return entry.second.has_exited(); });
  const auto running = std::ranges::find_if(daemons, std::bind_front(&Launcher::is_running, this));
  if (running == daemons.end()) return {};
  return make_error(ErrorCode::Unavailable, "{} has not exited", running->get_name());
}

bool Launcher::has_written_pid_file(LocalDaemon daemon) const {
  pid_t pid = 0;
  std::ifstream(layout_.directory / daemon.get_name() / "pid") >> pid;
  return pid == processes_.find(daemon.get_name())->second.get_pid();
}

Result<void> check_port_is_free(const LocalLayout& layout, LocalDaemon daemon) {
  const auto socket =
      net::open_listening_socket(layout.get_address(daemon), /*dead_peer_timeout=*/1s);
  if (socket) return {};
  return make_error(socket.error().code, "{} (from --base-port {}) {}", daemon.get_name(),
                    layout.base_port, socket.error().message);
}

}  // namespace reckon
