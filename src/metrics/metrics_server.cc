#include "metrics/metrics_server.h"

#include <fmt/ostream.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <thread>

#include "common/result.h"
#include "runtime/address.h"

namespace reckon {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr Duration kSourceTimeout = 2s;
constexpr Duration kConnectionTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr size_t kMaxConnectionCount = 32;

using Request = http::request<http::empty_body>;
using Response = http::response<http::string_body>;

Response make_response(http::status status, std::string body) {
  Response response(status, /*version=*/11, std::move(body));
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.set(http::field::allow, "GET");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

Response make_metrics_response(const MetricsSource& source) {
  MetricSet metrics;
  source.collect_metrics(metrics);
  metrics.add_process_metrics();
  return make_response(http::status::ok, metrics.format_text());
}

Response make_health_response(const MetricsSource& source) {
  const Result<void> health = source.check_health();
  if (health) return make_response(http::status::ok, "ok\n");
  return make_response(http::status::service_unavailable, health.error().message + "\n");
}

class BeastMetricsServer final : public MetricsServer {
 public:
  // Throws boost::system::system_error if it cannot listen.
  BeastMetricsServer(const HostAndPort& address, Executor executor, MetricsSource source)
      : executor_(std::move(executor)),
        source_(std::move(source)),
        acceptor_(context_,
                  *tcp::resolver(context_).resolve(address.host, std::to_string(address.port))) {
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::jthread([this] { context_.run(); });
  }

  ~BeastMetricsServer() override { context_.stop(); }

  Address get_address() const override {
    return fmt::to_string(fmt::streamed(acceptor_.local_endpoint()));
  }

 private:
  asio::awaitable<void> accept_connections() {
    while (true) {
      auto [error, socket] = co_await acceptor_.async_accept(asio::as_tuple(asio::use_awaitable));
      if (error) {
        co_await asio::steady_timer(context_, kAcceptRetryDelay).async_wait(asio::use_awaitable);
      } else if (connection_count_ < kMaxConnectionCount) {
        ++connection_count_;
        // A malformed request, a timeout or a reset ends only this connection.
        asio::co_spawn(context_, serve_connection(beast::tcp_stream(std::move(socket))),
                       [this](const std::exception_ptr&) { --connection_count_; });
      }
    }
  }

  asio::awaitable<void> serve_connection(beast::tcp_stream stream) {
    stream.expires_after(kConnectionTimeout);
    beast::flat_buffer buffer;
    Request request;
    co_await http::async_read(stream, buffer, request, asio::use_awaitable);
    const Response response = answer_request(request);
    co_await http::async_write(stream, response, asio::use_awaitable);
  }

  Response answer_request(const Request& request) {
    if (request.method() != http::verb::get) {
      return make_response(http::status::method_not_allowed, "only GET is supported\n");
    }
    const auto path = request.target().substr(0, request.target().find('?'));
    if (path == "/metrics") return query_source(make_metrics_response);
    if (path == "/health") return query_source(make_health_response);
    return make_response(http::status::not_found, "the paths are /metrics and /health\n");
  }

  Response query_source(Response (*query)(const MetricsSource&)) {
    // At most one query waits for a stalled executor.
    if (!response_.valid() || response_.wait_for(0s) == std::future_status::ready) {
      std::packaged_task<Response()> task(std::bind_front(query, source_));
      response_ = task.get_future();
      executor_(std::move(task));
      if (response_.wait_for(kSourceTimeout) == std::future_status::ready) return response_.get();
    }
    return make_response(http::status::service_unavailable, "the event loop is stalled\n");
  }

  Executor executor_;
  MetricsSource source_;
  std::future<Response> response_;
  size_t connection_count_ = 0;
  asio::io_context context_{1};
  tcp::acceptor acceptor_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::start(const std::optional<Address>& address,
                                                            Executor executor,
                                                            MetricsSource source) {
  const Result<HostAndPort> parsed = address ? parse_address(*address) : HostAndPort{"127.0.0.1"};
  RECKON_RETURN_IF_ERROR(parsed);
  try {
    return std::make_unique<BeastMetricsServer>(*parsed, std::move(executor), std::move(source));
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::IoError, "cannot serve metrics on {}:{}: {}", parsed->host,
                      parsed->port, error.code().message());
  }
}

}  // namespace reckon
