#pragma once

#include <functional>
#include <optional>

#include "metrics/metric_set.h"
#include "runtime/callback.h"
#include "runtime/transport.h"

namespace reckon {

struct MetricsSource {
  std::function<void(MetricSet&)> collect_metrics;
  // The message of an error says why the process cannot serve.
  std::function<Result<void>()> check_health;
  // If set, passes the JSON document of GET /targets to its argument, now or later.
  std::function<void(Callback<Result<std::string>>)> list_targets;
};

// Serves /metrics, /health and /targets over HTTP, on one thread that sleeps between requests.
class MetricsServer {
 public:
  // Runs its argument on the thread that owns the source's state. Called on the server's thread.
  using Executor = std::function<void(Callback<>)>;

  // Without an `address`, listens on a free loopback port. A request fails with status 503 if
  // `executor` does not run it within two seconds.
  static Result<std::unique_ptr<MetricsServer>> start(const std::optional<Address>& address,
                                                      Executor executor, MetricsSource source);
  virtual ~MetricsServer() = default;

  virtual Address get_address() const = 0;
};

}  // namespace reckon
