#include <spdlog/spdlog.h>

#include <csignal>

#include "daemon/daemon_config.h"
#include "daemon/run_daemon.h"
#include "daemon/signals.h"
#include "gateway/gateway.h"
#include "metrics/metrics_server.h"

namespace reckon {

Result<void> run_gateway_daemon(const GatewayArguments& arguments) {
  Result<GatewayConfig> config = load_gateway_config(arguments.config_path, arguments.overrides);
  RECKON_RETURN_IF_ERROR(config);
  config->gateway.listen_address = arguments.listen_address;
  config->gateway.cluster_timeout = arguments.cluster_timeout;
  configure_logging(config->log, "gateway");
  ignore_disconnection_signals();

  EventLoop loop;
  const auto server = gateway::Gateway::start(loop, config->connection, config->gateway);
  RECKON_RETURN_IF_ERROR(server);
  const auto metrics_server = MetricsServer::start(
      arguments.metrics_address, [&](Callback<> query) { loop.post(std::move(query)); },
      {[&](MetricSet& metrics) { (*server)->add_metrics(metrics); },
       [&] { return (*server)->check_health(); }});
  RECKON_RETURN_IF_ERROR(metrics_server);
  loop.handle_termination_signals([&] { loop.stop(); });
  spdlog::info("started pid={} address={} metrics_address={}", getpid(), arguments.listen_address,
               (*metrics_server)->get_address());
  RECKON_RETURN_IF_ERROR(loop.run());
  spdlog::info("stopping after the requests in progress; a second signal stops at once");
  for (const int signal_number : {SIGTERM, SIGINT}) std::signal(signal_number, SIG_DFL);
  return {};
}

}  // namespace reckon
