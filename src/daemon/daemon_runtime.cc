#include "daemon/daemon_runtime.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "daemon/data_directory.h"
#include "daemon/signals.h"
#include "protocol/metrics_messages.h"

namespace reckon {

Result<std::unique_ptr<DaemonRuntime>> DaemonRuntime::open(
    std::string_view role, const DaemonArguments& arguments, const DaemonConfig& config,
    std::shared_ptr<DiskDescriptor> directory) {
  configure_logging(config.log, fmt::format("{}-{}", role, arguments.id));
  ignore_disconnection_signals();
  std::unique_ptr<DaemonRuntime> runtime(new DaemonRuntime(arguments));
  const auto locked = directory ? std::move(directory) : lock_directory(arguments.directory);
  RECKON_RETURN_IF_ERROR(locked);
  runtime->directory_ = *locked;
  auto file_system = open_posix_file_system(runtime->loop_, *locked, config.disk);
  RECKON_RETURN_IF_ERROR(file_system);
  RECKON_RETURN_IF_ERROR(check_directory_contents(role, arguments.directory));
  runtime->file_system_ = std::move(*file_system);
  runtime->reserve_file_.emplace(runtime->loop_, *runtime->file_system_);
  const Result<DiskSpace> space = runtime->file_system_->get_space();
  RECKON_RETURN_IF_ERROR(space);
  const TlsTransportOptions transport_options{
      .max_connection_count = get_process_connection_limit(space->capacity_bytes)};
  runtime->transport_.emplace(runtime->loop_, config.connection.key, transport_options);
  // A thread moves 2 to 3 GB/s, so 16 exceed a link of 200 Gbit/s.
  runtime->loop_.get_io_threads().set_max_thread_count(
      std::clamp(std::thread::hardware_concurrency() / 2, 3U, 16U));
  return runtime;
}

Result<void> DaemonRuntime::run_loop(Messenger& messenger, MetricsSource source) {
  source.collect_metrics = [this, collect_role = source.collect_metrics](MetricSet& metrics) {
    collect_role(metrics);
    add_transport_metrics(metrics);
  };
  const auto server = MetricsServer::start(
      arguments_.metrics_address, [this](Callback<> query) { loop_.post(std::move(query)); },
      std::move(source));
  RECKON_RETURN_IF_ERROR(server);
  const Address metrics_address = (*server)->get_address();
  messenger.register_handler<GetMetricsAddressRequest>(
      {Role::Monitor},
      [metrics_address = metrics_address](GetMetricsAddressRequest, const auto& responder) {
        responder.send_reply(metrics_address);
      });
  write_status_file("metrics-address", metrics_address);
  write_status_file("pid", std::to_string(getpid()));
  spdlog::info("started pid={} metrics_address={}", getpid(), metrics_address);
  RECKON_RETURN_IF_ERROR(loop_.run());
  spdlog::info("stopped");
  return {};
}

void DaemonRuntime::add_transport_metrics(MetricSet& metrics) const {
  const TransportStatistics statistics = transport_->get_statistics();
  metrics.add_gauge("reckon_connections", "Open connections.", statistics.connection_count);
  metrics.add_counter("reckon_handshakes_total", "TLS handshakes.", statistics.handshake_count);
  metrics.add_counter("reckon_resumed_handshakes_total", "TLS handshakes that used a ticket.",
                      statistics.resumption_count);
  metrics.add_counter("reckon_received_bytes_total", "Bytes received.", statistics.received_bytes);
  metrics.add_counter("reckon_sent_bytes_total", "Bytes sent.", statistics.sent_bytes);
}

// The file describes a running process, so it is replaced atomically but need not be durable. A
// failure is not fatal, because a node on a full disk must still start, serve reads and delete.
void DaemonRuntime::write_status_file(const std::string& name, const std::string& line) const {
  const std::string path = directory_->get_stable_path() + "/" + name;
  const std::string temporary_path = path + ".new";
  if (!(std::ofstream(temporary_path) << line << '\n').flush() ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    spdlog::warn("cannot write {}/{}: {}", arguments_.directory, name, std::strerror(errno));
  }
}

}  // namespace reckon
