#include "gateway/gateway.h"

#include <spdlog/spdlog.h>
#include <sys/utsname.h>

#include "gateway/auth/directory_poller.h"
#include "gateway/server/worker.h"
#include "net/listener.h"

namespace reckon::gateway {
namespace {

constexpr size_t kAcceptBatchSize = 64;

// `nonce` keeps a gateway from confirming a change for another with the same address and host name.
std::string make_gateway_name(const GatewayOptions& options, uint64_t nonce) {
  utsname system{};
  uname(&system);
  const std::string suffix = fmt::format("/{:08x}", static_cast<uint32_t>(nonce));
  const std::string location = fmt::format("{}@{}", options.listen_address, system.nodename);
  return location.substr(0, kMaxLabelSize - suffix.size()) + suffix;
}

// HTTP connections must leave descriptors for the connections to the cluster, but at most half.
uint32_t apply_descriptor_limit(const GatewayOptions& options, size_t node_count) {
  // A thread has two connections to each node, and the cluster may double.
  const size_t cluster_count = options.thread_count * (4 * node_count + kWorkerDescriptorCount);
  const size_t total_count = get_process_connection_limit();
  const size_t limit = total_count - std::min(cluster_count, total_count - total_count / 2);
  if (options.max_connection_count <= limit) return options.max_connection_count;
  spdlog::warn("the descriptor limit lowers gateway.max_connection_count from {} to {}",
               options.max_connection_count, limit);
  return limit;
}

class ThreadedGateway final : public Gateway, private net::Listener::Handler {
 public:
  ThreadedGateway(EventLoop& loop, const ClientConfig& config, const GatewayOptions& options)
      : loop_(loop), config_(config), shared_{options} {
    shared_.md5_pool = &md5_pool_;
  }

  ~ThreadedGateway() override {
    listener_.reset();
    if (workers_.empty()) return;
    for (Worker& worker : workers_) worker.request_stop();
    // The requests in progress still need the poller, which runs on `loop_`.
    const auto have_finished = std::make_shared<bool>(false);
    const std::jthread joiner([this, have_finished] {
      for (Worker& worker : workers_) worker.join_thread();
      // Its threads post to the loops of the workers.
      if (spill_file_) spill_file_->wait_until_idle();
      loop_.post([have_finished] { *have_finished = true; });
    });
    loop_.run_until([&] { return *have_finished; });
    if (*have_finished) std::ignore = wait_for(poller_.stop_polling());
  }

  Result<void> start_serving() {
    RECKON_RETURN_IF_ERROR(certificates_.load_changed_files());
    create_spill_file();
    // The kernel must not end a connection with a closed window before ClientSocket does, whose
    // last write into the send buffer can be later than the closing of the window.
    const Duration max_wait_time =
        ClientSocket::kMaxSavedTimeoutCount * std::min<Duration>(options_.client_timeout, 24h);
    Result<FileDescriptor> socket =
        net::open_listening_socket(options_.listen_address, max_wait_time + 1min);
    RECKON_RETURN_IF_ERROR(socket);
    RECKON_RETURN_IF_ERROR(wait_for(poller_.connect_to_cluster()));
    poller_.start_polling();
    tasks_.spawn(reload_certificates());

    shared_.options.max_connection_count =
        apply_descriptor_limit(options_, client_.get_map()->get_nodes().size());
    shared_.requests.set_limit(options_.max_connection_count);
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
    metrics.add_gauge("reckon_gateway_spilled_bytes",
                      "Content of stalled downloads that is on disk.",
                      spill_file_ ? spill_file_->get_used_size() : 0);
    metrics.add_gauge("reckon_gateway_directory_age_seconds",
                      "Time since the monitors confirmed the keys and buckets.",
                      poller_.get_directory_age() / 1.0s);
  }

  Result<void> check_health() const override { return poller_.check_health(); }

 private:
  Result<void> wait_for(Task<Result<void>> task) {
    std::optional<Result<void>> result;
    TaskScope scope;
    scope.spawn(
        forward_result(std::move(task), [&](Result<void> value) { result = std::move(value); }));
    loop_.run_until([&] { return result.has_value(); });
    return result.value_or(make_error(ErrorCode::Unavailable, "the event loop has failed"));
  }

  // A gateway also runs on a read-only file system.
  void create_spill_file() {
    if (options_.spill_limit_bytes == 0) return;
    auto file = SpillFile::create(options_.spill_directory, options_.spill_limit_bytes);
    if (!file)
      return spdlog::warn("{}; stalled downloads will stay in memory", file.error().message);
    spill_file_ = std::move(*file);
    shared_.spill_file = spill_file_.get();
  }

  Task<void> reload_certificates() {
    while (true) {
      co_await sleep_for(loop_, kDirectoryPollInterval);
      if (const Result<void> loaded = certificates_.load_changed_files(); !loaded) {
        spdlog::warn("keeping the previous certificate: {}", loaded.error().message);
      }
    }
  }

  size_t get_accept_limit() const override { return kAcceptBatchSize; }
  bool evict_connection() override { return false; }

  void handle_accept(FileDescriptor socket, Address peer_address) override {
    const bool exceeds_limit = ++shared_.connection_count > options_.max_connection_count;
    const uint64_t id = accepted_count_++;
    workers_[id % workers_.size()].add_connection(std::move(socket), id, std::move(peer_address),
                                                  exceeds_limit);
  }

  EventLoop& loop_;
  const ClientConfig config_;
  SharedState shared_;
  const GatewayOptions& options_ = shared_.options;
  CertificateSource certificates_{options_.certificate_path, options_.private_key_path};

  TlsTransport transport_{loop_, config_.key};
  Messenger messenger_{loop_, transport_};
  ClientContext client_context_{loop_, messenger_, {config_.monitor_addresses}};
  ClientCore client_{client_context_};
  DirectoryPoller poller_{loop_,
                          messenger_,
                          client_,
                          shared_.directory,
                          config_.monitor_addresses,
                          make_gateway_name(options_, loop_.generate_random()),
                          options_.cluster_timeout};

  std::unique_ptr<SpillFile> spill_file_;
  std::deque<Worker> workers_;
  // Its threads post to the loops of `workers_`, so it is destroyed first.
  Md5Pool md5_pool_{options_.thread_count};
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
