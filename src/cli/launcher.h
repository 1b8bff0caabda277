#pragma once

#include "cli/local_layout.h"
#include "cli/output.h"

namespace reckon {

// Starts, signals and waits for the processes of a local cluster, on behalf of one command. All its
// waits share one deadline.
class Launcher {
 public:
  Launcher(LocalLayout layout, Duration timeout);

  size_t get_process_count() const { return processes_.size(); }
  bool is_running(LocalDaemon daemon) const { return processes_.contains(daemon.get_name()); }

  // Starts those of `daemons` that are not running, and waits until each has opened its directory.
  Result<void> start_daemons(const std::vector<LocalDaemon>& daemons);

  // Waits until no unidentified process holds the directory of one of `daemons`. Such a daemon
  // would count as not running, and get no signal.
  Result<void> wait_for_unidentified_daemons(const std::vector<LocalDaemon>& daemons);

  // These skip the daemons that are not running.
  void signal_daemons(const std::vector<LocalDaemon>& daemons, int signal_number) const;
  Result<void> kill_daemons(const std::vector<LocalDaemon>& daemons);
  // Sends SIGTERM and waits. Storage nodes first hand over their pgs.
  Result<void> stop_daemons(const std::vector<LocalDaemon>& daemons);
  // Stops every process, without handovers or map changes.
  Result<void> stop_cluster();

  // Calls `check` until it succeeds, showing its error message as progress. Fails at the deadline,
  // or as soon as a daemon that this launcher started has exited.
  Result<void> wait_until(const std::function<Result<void>()>& check);

 private:
  Result<void> check_started_daemons() const;
  Result<void> check_exited(const std::vector<LocalDaemon>& daemons);
  bool has_written_pid_file(LocalDaemon daemon) const;

  LocalLayout layout_;
  std::chrono::steady_clock::time_point deadline_;
  // By daemon name. A name has two processes only until the directory lock refuses the second.
  std::multimap<std::string, Process> processes_;
  std::vector<LocalDaemon> started_daemons_;
  ProgressLine progress_;
};

// Fails if `daemon` could not listen on its address.
Result<void> check_port_is_free(const LocalLayout& layout, LocalDaemon daemon);

}  // namespace reckon
