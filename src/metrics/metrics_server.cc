#include "metrics/metrics_server.h"

#include <atomic>
#include <list>
#include <thread>

#include "common/assertion.h"
#include "http/http_connection.h"
#include "net/listener.h"

namespace reckon {
namespace {

constexpr Duration kSourceTimeout = 2s;
constexpr Duration kConnectionTimeout = 10s;
constexpr size_t kMaxConnectionCount = 32;

using ResponseCallback = Callback<HttpResponse>;

HttpResponse make_response(unsigned status, std::string body,
                           const char* content_type = "text/plain; version=0.0.4; charset=utf-8") {
  HttpResponse response{.status = status, .text = std::move(body)};
  response.headers.add_field("Content-Type", content_type);
  response.headers.add_field("Allow", "GET");
  return response;
}

HttpResponse make_stall_response() { return make_response(503, "the event loop is stalled\n"); }

void query_metrics(const MetricsSource& source, ResponseCallback on_done) {
  MetricSet metrics;
  source.collect_metrics(metrics);
  metrics.add_process_metrics();
  on_done(make_response(200, metrics.format_text()));
}

void query_health(const MetricsSource& source, ResponseCallback on_done) {
  const Result<void> health = source.check_health();
  on_done(health ? make_response(200, "ok\n") : make_response(503, health.error().message + "\n"));
}

void query_targets(const MetricsSource& source, ResponseCallback on_done) {
  source.list_targets([on_done = std::move(on_done)](const Result<std::string>& document) mutable {
    on_done(document ? make_response(200, *document, "application/json")
                     : make_response(503, document.error().message + "\n"));
  });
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
  // An aborted connection keeps its descriptor until its task resumes.
  bool evict_connection() override { return false; }

  bool abort_oldest_connection() {
    if (evictable_sockets_.empty()) return false;
    evictable_sockets_.front()->abort_connection();
    evictable_sockets_.pop_front();
    return true;
  }

  void handle_accept(FileDescriptor socket, Address /*peer_address*/) override {
    if (connections_.get_task_count() < kMaxConnectionCount || abort_oldest_connection()) {
      connections_.spawn(serve_connection(std::move(socket)));
    }
  }

  Task<void> serve_connection(FileDescriptor descriptor) {
    ClientSocket socket(loop_, std::move(descriptor), /*tls_context=*/nullptr, kConnectionTimeout);
    evictable_sockets_.push_back(&socket);
    co_await serve_request(socket);
    evictable_sockets_.remove(&socket);
  }

  Task<void> serve_request(ClientSocket& socket) {
    HttpConnection connection(socket);
    if (!co_await connection.wait_for_request()) co_return;
    const HttpResult<HttpRequest> request = co_await connection.read_request();
    connection.disable_reuse();
    evictable_sockets_.remove(&socket);
    HttpResponse response = co_await answer_request(request);
    evictable_sockets_.push_back(&socket);
    std::ignore = co_await connection.write_response(std::move(response));
    co_await connection.drain_input();
  }

  Task<HttpResponse> answer_request(const HttpResult<HttpRequest>& request) {
    if (!request) {
      co_return make_response(request.error().code.http_status, request.error().message + "\n");
    }
    if (request->method != "GET") co_return make_response(405, "only GET is supported\n");
    const std::string& path = request->target.path;
    if (path == "/metrics") co_return co_await query_source(query_metrics);
    if (path == "/health") co_return co_await query_source(query_health);
    if (path == "/targets" && source_.list_targets) co_return co_await query_source(query_targets);
    co_return make_response(404, "the paths are /metrics, /health and, on a monitor, /targets\n");
  }

  Task<HttpResponse> query_source(void (*query)(const MetricsSource&, ResponseCallback)) {
    if (waiting_query_count_ >= kMaxConnectionCount) co_return make_stall_response();
    ++waiting_query_count_;
    const Future<HttpResponse> response;
    auto on_done = guard_.bind([this, set_response = response.get_callback()](HttpResponse value) {
      loop_.post(
          [set_response, value = std::move(value)]() mutable { set_response(std::move(value)); });
    });
    executor_(guard_.bind([this, query, on_done] {
      --waiting_query_count_;
      query(source_, on_done);
    }));
    Timer timer(loop_);
    timer.start(kSourceTimeout, [&] { response.get_callback()(make_stall_response()); });
    co_return co_await response;
  }

  Executor executor_;
  MetricsSource source_;
  Address address_;
  // The queries that the executor has not yet started.
  std::atomic<size_t> waiting_query_count_ = 0;
  // Checked only on the thread of the executor, which also destroys the server.
  LifetimeGuard guard_;
  EventLoop loop_;
  net::Listener listener_;
  // The connections that wait for their peer, oldest first.
  std::list<ClientSocket*> evictable_sockets_;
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
