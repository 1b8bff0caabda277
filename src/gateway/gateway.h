#pragma once

#include "config/client_config.h"
#include "gateway/gateway_options.h"
#include "metrics/metric_set.h"
#include "net/event_loop.h"

namespace reckon::gateway {

// An S3 server (docs/s3.md). It accepts connections and polls the monitors on the caller's loop,
// and serves requests on its own threads.
class Gateway {
 public:
  // Runs `loop` until the monitors have sent the keys and buckets. The process must ignore SIGPIPE.
  static Result<std::unique_ptr<Gateway>> start(EventLoop& loop, const ClientConfig& config,
                                                const GatewayOptions& options);
  // Waits up to `client_timeout` for the requests in progress.
  virtual ~Gateway() = default;

  virtual void add_metrics(MetricSet& metrics) const = 0;
  virtual Result<void> check_health() const = 0;
};

}  // namespace reckon::gateway
