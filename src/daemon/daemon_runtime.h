#pragma once

#include "daemon/daemon_config.h"
#include "daemon/reserve_file.h"
#include "daemon/run_daemon.h"
#include "disk/disk_descriptor.h"
#include "metrics/metrics_server.h"
#include "net/tls_transport.h"
#include "rpc/messenger.h"

namespace reckon {

// The event loop, transport, data directory, log and metrics endpoint of one daemon process.
class DaemonRuntime {
 public:
  // Configures the log, and creates and locks the data directory. `role` is "node" or "monitor".
  // `directory` is null, or the result of an earlier lock_directory() for `arguments.directory`.
  static Result<std::unique_ptr<DaemonRuntime>> open(
      std::string_view role, const DaemonArguments& arguments, const DaemonConfig& config,
      std::shared_ptr<DiskDescriptor> directory = nullptr);

  EventLoop& get_loop() { return loop_; }
  Transport& get_transport() { return *transport_; }
  FileSystem& get_file_system() { return *file_system_; }

  // Starts the metrics endpoint, writes the files "metrics-address" and "pid", and runs the loop.
  Result<void> run_loop(Messenger& messenger, MetricsSource source);

 private:
  explicit DaemonRuntime(DaemonArguments arguments) : arguments_(std::move(arguments)) {}

  void add_transport_metrics(MetricSet& metrics) const;
  void write_status_file(const std::string& name, const std::string& line) const;

  DaemonArguments arguments_;
  std::shared_ptr<DiskDescriptor> directory_;
  EventLoop loop_;
  std::optional<TlsTransport> transport_;
  std::unique_ptr<FileSystem> file_system_;
  std::optional<ReserveFile> reserve_file_;
};

}  // namespace reckon
