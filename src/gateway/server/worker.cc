#include "gateway/server/worker.h"

#include <spdlog/spdlog.h>

#include "common/assertion.h"
#include "common/event_counter.h"
#include "gateway/s3/xml_writer.h"

namespace reckon::gateway {
namespace {

// A client has this long to send a request before its connection can be evicted, unless its user
// has more than 1/kProtectedShareDivisor of the connections.
constexpr Duration kMinEvictionAge = 1s;
constexpr size_t kProtectedShareDivisor = 8;
// A request may take a further `slow_request_threshold` for each such part of its bodies.
constexpr uint64_t kBytesPerSlowThreshold = 16 * kMiB;
// The read timeout of the AWS SDKs is 30 s or more.
constexpr Duration kMaxKeepAliveInterval = 20s;

// The workers share the descriptors that HTTP connections may not take.
size_t get_worker_descriptor_limit(const GatewayOptions& options) {
  return (get_process_connection_limit() - options.max_connection_count) / options.thread_count;
}

size_t get_pause_timer_count(const GatewayOptions& options) {
  const size_t limit = get_worker_descriptor_limit(options);
  return limit > kWorkerDescriptorCount ? PollClock::kMaxPauseTimerCount : limit / 8;
}

size_t get_node_connection_limit(const GatewayOptions& options) {
  return get_worker_descriptor_limit(options) - get_pause_timer_count(options);
}

// Leaves out the query, which may hold a signature.
void log_request(const HttpResult<HttpRequest>& request, std::string_view request_id,
                 std::string_view peer_address, unsigned status, const HttpResult<void>& outcome) {
  const bool is_server_error = !outcome && outcome.error().code.http_status >= 500 &&
                               outcome.error().code != kNotImplemented;
  const auto level = is_server_error ? spdlog::level::warn : spdlog::level::debug;
  if (!spdlog::should_log(level)) return;
  spdlog::log(level, "request id={} peer={} method={:?} path={:?} status={} error={:?}", request_id,
              peer_address, request ? request->method : "", request ? request->target.path : "",
              status, outcome ? "" : outcome.error().message);
}

}  // namespace

Worker::Worker(const ClientConfig& config, SharedState& shared,
               const CertificateSource& certificates)
    : client_(config, get_node_connection_limit(shared.options)),
      poll_clock_(loop_, get_pause_timer_count(shared.options)),
      leader_(loop_, client_.messenger, config.monitor_addresses),
      services_{shared, loop_, client_.core, leader_,
                [this](Callback<> callback) { loop_.post(std::move(callback)); }},
      certificates_(certificates),
      thread_([this] {
        // With a map, the first request does not depend on the monitors. After a failure, that
        // request fetches it.
        client_.core.refresh_map(services_.get_timeout(), [](const Result<void>&) {});
        const Result<void> result = loop_.run();
        RECKON_ASSERT(result, "{}", result.error().message);
      }) {}

void Worker::add_connection(FileDescriptor socket, uint64_t id, Address peer_address,
                            bool exceeds_limit) {
  loop_.post([this, socket = std::move(socket), id, peer_address = std::move(peer_address),
              exceeds_limit]() mutable {
    if (exceeds_limit && !evict_idle_connection()) return refuse_connection(socket);
    tasks_.spawn(serve_connection(std::move(socket), id, std::move(peer_address)));
  });
}

// Returns null if the new connection is to be refused.
Worker::ConnectionState* Worker::select_connection_to_evict() {
  struct UserConnections {
    size_t count = 0;
    ConnectionState* oldest_evictable = nullptr;
  };
  // By the key of the last request. Connections without an authenticated one count as one user.
  absl::flat_hash_map<std::string_view, UserConnections> users;
  UserConnections largest;
  for (ConnectionState& state : connections_) {
    if (state.socket == nullptr) continue;
    UserConnections& user = users[state.request.key_name];
    ++user.count;
    if (user.oldest_evictable == nullptr && state.is_evictable()) {
      if (loop_.get_time() - state.last_use_time >= kMinEvictionAge) return &state;
      user.oldest_evictable = &state;
    }
    if (user.oldest_evictable != nullptr && user.count > largest.count) largest = user;
  }
  const size_t protected_count = std::max<size_t>(1, connections_.size() / kProtectedShareDivisor);
  return largest.count > protected_count ? largest.oldest_evictable : nullptr;
}

bool Worker::evict_idle_connection() {
  ConnectionState* const state = select_connection_to_evict();
  if (state == nullptr) return false;
  RECKON_COUNT_EVENT("gateway_connection_evicted");
  std::exchange(state->socket, nullptr)->abort_connection();
  return true;
}

void Worker::refuse_connection(const FileDescriptor& socket) const {
  RECKON_COUNT_EVENT("gateway_connection_refused");
  constexpr std::string_view kResponse =
      "HTTP/1.1 503 Too Many Connections\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
  if (!certificates_.get_context()) ::send(socket.get(), kResponse.data(), kResponse.size(), 0);
  --services_.shared.connection_count;
}

void Worker::request_stop() {
  loop_.post([this] { tasks_.spawn(stop_when_idle()); });
}

// A request that makes no progress ends by `gateway.client_timeout`.
Task<void> Worker::stop_when_idle() {
  is_stopping_ = true;
  do {
    co_await sleep_for(loop_, 20ms);
  } while (active_request_count_ > 0);
  // Other threads can keep the process running, and no request on these would be answered.
  for (const ConnectionState& state : connections_) {
    if (state.socket != nullptr) state.socket->abort_connection();
  }
  loop_.stop();
}

Task<void> Worker::serve_connection(FileDescriptor descriptor, uint64_t id, Address peer_address) {
  ClientSocket socket(loop_, std::move(descriptor), certificates_.get_context().get(),
                      services_.shared.options.client_timeout, &poll_clock_);
  poll_clock_.start_sampling();
  HttpConnection connection(socket, id);
  const auto state =
      connections_.insert(connections_.end(), {&socket, loop_.get_time(), {peer_address}});
  while (co_await connection.wait_for_request()) {
    ++active_request_count_;
    co_await serve_request(socket, connection, state->request);
    --active_request_count_;
    state->request.router.reset();
    if (!state->request.admission) continue;
    state->request.admission.reset();
    state->last_use_time = loop_.get_time();
    connections_.splice(connections_.end(), connections_, state);
  }
  co_await connection.drain_input();
  connections_.erase(state);
  if (connections_.empty()) poll_clock_.stop_sampling();
  --services_.shared.connection_count;
}

void Worker::add_common_headers(FieldList& headers, const std::string& request_id) const {
  headers.add_field("Date", format_http_date(to_http_time(loop_.get_wall_time())));
  headers.add_field("x-amz-request-id", request_id);
}

Task<void> Worker::send_keep_alive(HttpConnection& connection, const RequestContext& context,
                                   const std::string& request_id, MonotonicTime& output_time) {
  const Duration interval =
      std::min(kMaxKeepAliveInterval, services_.shared.options.client_timeout / 3);
  if (loop_.get_time() - output_time < interval) co_return;
  output_time = loop_.get_time();
  HttpResponse start{.headers = context.cors_headers, .text = std::string(XmlWriter::kDeclaration)};
  start.headers.add_field("Content-Type", "application/xml");
  add_common_headers(start.headers, request_id);
  co_await connection.write_keep_alive(std::move(start));
}

Task<void> Worker::serve_request(const ClientSocket& socket, HttpConnection& connection,
                                 RequestContext& context) {
  const MonotonicTime start_time = loop_.get_time();
  // This clock stops while the socket waits for the client.
  const auto get_server_time = [&] { return loop_.get_time() - socket.get_total_wait_time(); };
  const MonotonicTime operation_start_time = get_server_time();
  context.trace_id = loop_.generate_random();
  const std::string request_id = fmt::format("{:016X}", context.trace_id);
  context.operation_name = RequestContext().operation_name;
  context.key_name.clear();
  HttpResult<HttpRequest> request = co_await connection.read_request();
  MonotonicTime output_time = loop_.get_time();
  if (request) {
    request->report_progress = [&] {
      return send_keep_alive(connection, context, request_id, output_time);
    };
  }
  S3Result<HttpResponse> result =
      request ? co_await handle_request(services_, *request, connection, context)
              : forward_error(request);

  HttpResponse response =
      result ? std::move(*result)
             : make_error_response(result.error(), request_id, request ? request->target.path : "");
  add_common_headers(response.headers, request_id);
  const unsigned status = response.status;
  if (is_stopping_) connection.disable_reuse();
  const MonotonicTime response_start_time = get_server_time();
  const HttpResult<void> written = co_await connection.write_response(std::move(response));
  const MonotonicTime end_time = get_server_time();

  statistics_.record_request(context.operation_name, status, loop_.get_time() - start_time,
                             connection.get_body_bytes());
  log_request(request, request_id, context.peer_address, status,
              result ? written : forward_error(result));
  const int64_t unit_count = 1 + connection.get_body_bytes() / kBytesPerSlowThreshold;
  if (request &&
      (end_time - operation_start_time) / unit_count >=
          services_.shared.options.slow_request_threshold &&
      slow_log_.admit_record(loop_.get_time())) {
    const StageDuration stages[] = {{"operation", response_start_time - operation_start_time},
                                    {"response_body", end_time - response_start_time}};
    slow_log_.write_record(
        {context.operation_name, context.key_name, context.peer_address,
         fmt::format("status={} id={} path={:?}", status, request_id, request->target.path),
         stages});
  }
}

}  // namespace reckon::gateway
