#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include "gateway/server/worker.h"
#include "net/listener.h"

namespace reckon::gateway {
namespace {

constexpr size_t kAcceptBatchSize = 64;

class ThreadedGateway final : public Gateway, private net::Listener::Handler {
 public:
  ThreadedGateway(EventLoop& loop, const ClientConfig& config, const GatewayOptions& options)
      : loop_(loop), config_(config), shared_{options} {}

  ~ThreadedGateway() override {
    listener_.reset();
    for (Worker& worker : workers_) worker.request_stop(options_.client_timeout);
    for (Worker& worker : workers_) worker.join_thread();
  }

  Result<void> start_serving() {
    RECKON_RETURN_IF_ERROR(certificates_.load_changed_files());
    Result<FileDescriptor> socket =
        net::open_listening_socket(options_.listen_address, options_.client_timeout);
    RECKON_RETURN_IF_ERROR(socket);
    std::optional<Result<void>> connected;
    tasks_.spawn(forward_result(connect_to_cluster(),
                                [&](Result<void> result) { connected = std::move(result); }));
    loop_.run_until([&] { return connected.has_value(); });
    RECKON_RETURN_IF_ERROR(*connected);
    tasks_.spawn(poll_directory());

    while (workers_.size() < options_.thread_count) {
      workers_.emplace_back(config_, shared_, certificates_);
    }
    listener_.emplace(loop_, std::move(*socket), static_cast<Handler&>(*this));
    return {};
  }

  void add_metrics(MetricSet& metrics) const override {
    RequestStatistics total;
    for (const Worker& worker : workers_) worker.get_statistics().add_to_total(total);
    total.add_metrics(metrics);
    metrics.add_gauge("reckon_gateway_connections", "Open HTTP connections.",
                      shared_.connection_count);
    metrics.add_gauge("reckon_gateway_reserved_bytes",
                      "Memory reserved for transfers and the cache.",
                      shared_.memory.get_used_amount());
    metrics.add_gauge("reckon_gateway_directory_age_seconds",
                      "Time since the monitors confirmed the keys and buckets.",
                      (loop_.get_time() - last_refresh_time_) / 1.0s);
  }

  Result<void> check_health() const override { return health_; }

 private:
  Task<Result<void>> refresh_directory() {
    const Result<void> result =
        co_await shared_.directory.refresh_directory(leader_, options_.cluster_timeout);
    if (!result) {
      co_return make_error(result.error().code,
                           "cannot fetch the keys and buckets, which needs a monitor quorum and a "
                           "gateway or admin key: {}",
                           result.error().message);
    }
    last_refresh_time_ = loop_.get_time();
    co_return {};
  }

  Future<Result<void>> refresh_map() {
    Future<Result<void>> result;
    client_.refresh_map(options_.cluster_timeout, result.get_callback());
    return result;
  }

  Task<Result<void>> connect_to_cluster() {
    RECKON_CO_RETURN_IF_ERROR(co_await refresh_directory());
    co_return co_await refresh_map();
  }

  Task<void> poll_directory() {
    for (bool was_current = true;;) {
      co_await sleep_for(loop_, kDirectoryPollInterval);
      if (const Result<void> loaded = certificates_.load_changed_files(); !loaded) {
        spdlog::warn("keeping the previous certificate: {}", loaded.error().message);
      }
      const Result<void> result = co_await refresh_directory();
      if (std::exchange(was_current, result.has_value()) && !result) {
        spdlog::warn(result.error().message);
      }
      // Intact pgs serve without the monitors, so an answer from a storage node suffices.
      health_ = result ? result : co_await refresh_map();
    }
  }

  size_t get_accept_limit() const override { return kAcceptBatchSize; }
  bool evict_connection() override { return false; }

  void handle_accept(FileDescriptor socket, Address peer_address) override {
    const bool exceeds_limit = ++shared_.connection_count > options_.max_connection_count;
    workers_[accepted_count_++ % workers_.size()].add_connection(
        std::move(socket), std::move(peer_address), exceeds_limit);
  }

  EventLoop& loop_;
  const ClientConfig config_;
  SharedState shared_;
  const GatewayOptions& options_ = shared_.options;
  CertificateSource certificates_{options_.certificate_path, options_.private_key_path};

  TlsTransport transport_{loop_, config_.key};
  Messenger messenger_{loop_, transport_};
  LeaderConnection leader_{loop_, messenger_, config_.monitor_addresses};
  ClientContext client_context_{loop_, messenger_, {config_.monitor_addresses}};
  ClientCore client_{client_context_};
  Result<void> health_;
  MonotonicTime last_refresh_time_;

  std::deque<Worker> workers_;
  std::optional<net::Listener> listener_;
  uint64_t accepted_count_ = 0;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::start(EventLoop& loop, const ClientConfig& config,
                                                const GatewayOptions& options) {
  auto gateway = std::make_unique<ThreadedGateway>(loop, config, options);
  RECKON_RETURN_IF_ERROR(gateway->start_serving());
  return gateway;
}

}  // namespace reckon::gateway
