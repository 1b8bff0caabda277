#include "metrics/metrics_server.h"

#include <future>
#include <thread>

#include "common/assertion.h"
#include "http/http_connection.h"
#include "net/listener.h"

namespace reckon {
namespace {

constexpr Duration kSourceTimeout = 2s;
constexpr Duration kConnectionTimeout = 10s;
constexpr size_t kMaxConnectionCount = 32;

HttpResponse make_response(unsigned status, std::string body) {
  HttpResponse response{.status = status, .text = std::move(body)};
  response.headers.add_field("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
  response.headers.add_field("Allow", "GET");
  return response;
}

HttpResponse make_metrics_response(const MetricsSource& source) {
  MetricSet metrics;
  source.collect_metrics(metrics);
  metrics.add_process_metrics();
  return make_response(200, metrics.format_text());
}

HttpResponse make_health_response(const MetricsSource& source) {
  const Result<void> health = source.check_health();
  return health ? make_response(200, "ok\n") : make_response(503, health.error().message + "\n");
}

class ThreadedMetricsServer final : public MetricsServer, private net::Listener::Handler {
 public:
  ThreadedMetricsServer(FileDescriptor socket, Executor executor, MetricsSource source)
      : executor_(std::move(executor)),
        source_(std::move(source)),
        address_(net::get_local_address(socket)),
        listener_(loop_, std::move(socket), *this),
        thread_([this] {
          const Result<void> result = loop_.run();
          RECKON_ASSERT(result, "{}", result.error().message);
        }) {}

  ~ThreadedMetricsServer() override { loop_.stop(); }

  Address get_address() const override { return address_; }

 private:
  size_t get_accept_limit() const override { return kMaxConnectionCount; }
  bool evict_connection() override { return false; }

  void handle_accept(FileDescriptor socket, Address /*peer_address*/) override {
    if (connections_.get_task_count() < kMaxConnectionCount) {
      connections_.spawn(serve_connection(std::move(socket)));
    }
  }

  Task<void> serve_connection(FileDescriptor descriptor) {
    ClientSocket socket(loop_, std::move(descriptor), /*tls_context=*/nullptr, kConnectionTimeout);
    HttpConnection connection(socket);
    if (!co_await connection.wait_for_request()) co_return;
    const HttpResult<HttpRequest> request = co_await connection.read_request();
    connection.disable_reuse();
    std::ignore = co_await connection.write_response(answer_request(request));
    co_await connection.drain_input();
  }

  HttpResponse answer_request(const HttpResult<HttpRequest>& request) {
    if (!request) {
      return make_response(request.error().code.http_status, request.error().message + "\n");
    }
    if (request->method != "GET") return make_response(405, "only GET is supported\n");
    if (request->target.path == "/metrics") return query_source(make_metrics_response);
    if (request->target.path == "/health") return query_source(make_health_response);
    return make_response(404, "the paths are /metrics and /health\n");
  }

  HttpResponse query_source(HttpResponse (*query)(const MetricsSource&)) {
    // At most one query waits for a stalled executor.
    if (!response_.valid() || response_.wait_for(0s) == std::future_status::ready) {
      std::packaged_task<HttpResponse()> task(std::bind_front(query, source_));
      response_ = task.get_future();
      executor_(std::move(task));
      if (response_.wait_for(kSourceTimeout) == std::future_status::ready) return response_.get();
    }
    return make_response(503, "the event loop is stalled\n");
  }

  Executor executor_;
  MetricsSource source_;
  Address address_;
  std::future<HttpResponse> response_;
  EventLoop loop_;
  net::Listener listener_;
  TaskScope connections_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::start(const std::optional<Address>& address,
                                                            Executor executor,
                                                            MetricsSource source) {
  Result<FileDescriptor> socket = address ? net::open_listening_socket(*address, kConnectionTimeout)
                                          : net::listen_on_free_loopback_port(kConnectionTimeout);
  if (!socket) {
    return make_error(socket.error().code, "cannot serve metrics: {}", socket.error().message);
  }
  return std::make_unique<ThreadedMetricsServer>(std::move(*socket), std::move(executor),
                                                 std::move(source));
}

}  // namespace reckon
