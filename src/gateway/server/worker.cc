#include "gateway/server/worker.h"

#include <spdlog/spdlog.h>

#include "common/assertion.h"
#include "gateway/server/request_handler.h"

namespace reckon::gateway {
namespace {

// HTTP connections may take up to half of the descriptors, and the workers' clients share the rest.
size_t get_node_connection_limit(const GatewayOptions& options) {
  const size_t total_count = TlsTransportOptions::get_process_connection_limit();
  return (total_count - std::min<size_t>(options.max_connection_count, total_count / 2)) /
         options.thread_count;
}

// Leaves out the query, which may hold a signature.
void log_request(const HttpResult<HttpRequest>& request, std::string_view request_id,
                 const Address& peer_address, unsigned status, const HttpResult<void>& outcome) {
  const bool is_server_error = !outcome && outcome.error().code.http_status >= 500 &&
                               outcome.error().code != kNotImplemented;
  const auto level = is_server_error ? spdlog::level::warn : spdlog::level::debug;
  if (!spdlog::should_log(level)) return;
  spdlog::log(level, "request id={} peer={} method={:?} path={:?} status={} error={:?}", request_id,
              peer_address, request ? request->method : "", request ? request->target.path : "",
              status, outcome ? "" : outcome.error().message);
}

}  // namespace

Worker::Worker(const ClientConfig& config, SharedState& shared, SSL_CTX* tls_context)
    : client_(config, get_node_connection_limit(shared.options)),
      leader_(loop_, client_.messenger, config.monitor_addresses),
      services_{shared, loop_, client_.core, leader_},
      tls_context_(tls_context),
      thread_([this] {
        // With a map, the first request does not depend on the monitors. After a failure, that
        // request fetches it.
        client_.core.refresh_map(services_.get_timeout(), [](const Result<void>&) {});
        const Result<void> result = loop_.run();
        RECKON_ASSERT(result, "{}", result.error().message);
      }) {}

void Worker::add_connection(FileDescriptor socket, Address peer_address) {
  loop_.post([this, socket = std::move(socket), peer_address = std::move(peer_address)]() mutable {
    tasks_.spawn(serve_connection(std::move(socket), std::move(peer_address)));
  });
}

void Worker::request_stop(Duration timeout) {
  loop_.post([this, timeout] { tasks_.spawn(stop_when_idle(timeout)); });
}

Task<void> Worker::stop_when_idle(Duration timeout) {
  is_stopping_ = true;
  const MonotonicTime deadline = loop_.get_time() + timeout;
  do {
    co_await sleep_for(loop_, 20ms);
  } while (active_request_count_ > 0 && loop_.get_time() < deadline);
  loop_.stop();
}

Task<void> Worker::serve_connection(FileDescriptor descriptor, Address peer_address) {
  ClientSocket socket(loop_, std::move(descriptor), tls_context_,
                      services_.shared.options.client_timeout);
  HttpConnection connection(socket);
  while (co_await connection.wait_for_request()) {
    ++active_request_count_;
    co_await serve_request(connection, peer_address);
    --active_request_count_;
  }
  co_await connection.drain_input();
  --services_.shared.connection_count;
}

Task<void> Worker::serve_request(HttpConnection& connection, const Address& peer_address) {
  const MonotonicTime start_time = loop_.get_time();
  const std::string request_id = fmt::format("{:016X}", loop_.generate_random());
  std::string_view operation_name = "Unknown";
  HttpResult<HttpRequest> request = co_await connection.read_request();
  S3Result<HttpResponse> result =
      request ? co_await handle_request(services_, *request, connection, operation_name)
              : forward_error(request);

  HttpResponse response =
      result ? std::move(*result) : make_error_response(result.error(), request_id);
  response.headers.add_field("Date", format_http_date(to_http_time(loop_.get_wall_time())));
  response.headers.add_field("x-amz-request-id", request_id);
  const unsigned status = response.status;
  if (is_stopping_) connection.disable_reuse();
  const HttpResult<void> written = co_await connection.write_response(std::move(response));

  statistics_.record_request(operation_name, status, loop_.get_time() - start_time,
                             connection.get_body_bytes());
  log_request(request, request_id, peer_address, status, result ? written : forward_error(result));
}

}  // namespace reckon::gateway
