#include "simulation/s3/simulated_gateway.h"

#include "gateway/server/request_handler.h"

namespace reckon::simulation {
namespace {

class TextSource final : public ByteSource {
 public:
  TextSource(Scheduler& scheduler, const S3Call& call)
      : scheduler_(scheduler),
        delay_(call.stream ? call.stream->body_duration : 0s),
        data_(Bytes::copy_from(call.body)) {}

  Task<HttpResult<Bytes>> read_piece() override {
    if (delay_ > 0s) co_await sleep_for(scheduler_, std::exchange(delay_, 0s));
    co_return std::exchange(data_, {});
  }

 private:
  Scheduler& scheduler_;
  Duration delay_;
  Bytes data_;
};

HttpRequest make_signed_request(S3Call call, const Scheduler& scheduler) {
  const MonotonicTime arrival_time = scheduler.get_time() - call.kernel_delay;
  std::string timestamp = format_iso_date(scheduler.get_wall_time()).substr(0, 19) + "Z";
  std::erase_if(timestamp, [](char character) { return character == '-' || character == ':'; });
  call.headers.insert({{"host", "s3"},
                       {"content-length", std::to_string(call.body.size())},
                       {"x-amz-date", timestamp},
                       {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}});
  HttpRequest request{.method = call.method,
                      .target = {call.path},
                      .body_size = call.body.size(),
                      .is_connection_closed = call.is_connection_closed,
                      .arrival_time = arrival_time,
                      .get_last_input_time = [&scheduler, arrival_time,
                                              before_query = call.before_input_age_query] {
                        const MonotonicTime time = scheduler.get_time();
                        before_query();
                        return time - (scheduler.get_time() - arrival_time);
                      }};
  std::vector<std::string> parameters;
  for (const auto& [name, value] : call.query) {
    request.target.query.add_field(name, value);
    parameters.push_back(fmt::format("{}={}", name, value));
  }
  std::string header_lines;
  std::vector<std::string> header_names;
  for (const auto& [name, value] : call.headers) {
    request.headers.add_field(name, value);
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names.push_back(name);
  }
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\nUNSIGNED-PAYLOAD", call.method, call.path,
                  fmt::join(parameters, "&"), header_lines, fmt::join(header_names, ";"));

  if (!call.key) return request;
  const AccessKey& key = *call.key;
  const std::string scope = timestamp.substr(0, 8) + "/region/s3/aws4_request";
  std::string signing_key = "AWS4" + derive_s3_secret(key).value();
  for (std::string_view fields = scope; !fields.empty();) {
    signing_key = gateway::compute_hmac_sha256(signing_key, take_field(fields, '/'));
  }
  const std::string signature = gateway::compute_hmac_sha256(
      signing_key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                               encode_hex(gateway::compute_digest("sha256", canonical_request))));
  request.headers.add_field(
      "authorization",
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}", key.name,
                  scope, fmt::join(header_names, ";"), encode_hex(signature)));
  return request;
}

HttpRequest make_streaming_request(const S3Call& call, const Scheduler& scheduler) {
  const auto [connection_id, start_delay, end_delay, body_duration] = call.stream.value();
  const AccessKey& key = call.key.value();
  const MonotonicTime end_time = scheduler.get_time() + body_duration - end_delay;
  HttpRequest request{.method = call.method,
                      .target = {call.path},
                      .body_size = std::nullopt,
                      .is_connection_closed = call.is_connection_closed,
                      .connection_id = connection_id,
                      .arrival_time = scheduler.get_time() - start_delay,
                      .get_last_input_time = [end_time] { return end_time; }};
  for (const auto& [name, value] : call.headers) request.headers.add_field(name, value);
  for (const auto& [name, value] : call.query) request.target.query.add_field(name, value);
  const gateway::ScopedToken token{
      key.name, {"default", true, true}, "", scheduler.get_wall_time() + 1h};
  request.headers.add_field("authorization",
                            "Bearer " + gateway::sign_token(token, derive_s3_secret(key).value()));
  return request;
}

S3Reply make_error_reply(const HttpError& error) {
  return {.error_code = std::string(error.code.name), .body = error.message};
}

}  // namespace

class SimulatedGateway::Server {
 public:
  Server(SimulatedProcess& process, const ClusterOptions& options, Duration timeout)
      : process_(process),
        shared_{{.cluster_timeout = timeout,
                 .bucket_pg_count = 2,
                 .bucket_replica_count = options.pool.replica_count}},
        client_context_(process, process.get_messenger(), options.client),
        leader_(process, process.get_messenger(), options.client.monitor_addresses),
        poller_(process, process.get_messenger(), client_, shared_.directory,
                options.client.monitor_addresses, process.get_machine().get_name(), timeout) {
    process.defer([this] { poller_.start_polling(); });
  }

  gateway::DirectoryPoller& get_poller() { return poller_; }

  void start_call(S3Call call, const Future<S3Reply>& reply) {
    process_.defer([this, call = std::move(call), reply] {
      tasks_.spawn(forward_result(execute_call(call), reply.get_callback()));
    });
  }

 private:
  Task<S3Reply> execute_call(S3Call call) {
    // A real gateway would not accept the connection yet.
    if (shared_.directory.get_directory()->version == 0) co_return S3Reply{"ServiceUnavailable"};
    TextSource body(process_, call);
    const bool has_unread_tls_input = call.has_unread_tls_input;
    const bool has_unread_input =
        has_unread_tls_input || call.next_input == S3Call::NextInput::Unread;
    const bool has_buffered_input = call.next_input == S3Call::NextInput::Buffered;
    HttpRequest request = call.stream ? make_streaming_request(call, process_)
                                      : make_signed_request(std::move(call), process_);
    if (request.body_size) request.connection_id = --last_connection_id_;
    request.uses_tls = has_unread_tls_input;
    request.has_unread_input = [has_unread_input] { return has_unread_input; };
    request.has_buffered_input = [has_buffered_input] { return has_buffered_input; };
    gateway::RequestContext context;
    const auto response = co_await gateway::handle_request(services_, request, body, context);
    if (!response) co_return make_error_reply(response.error());
    S3Reply reply{.etag = std::string(response->headers.get_value("ETag")), .body = response->text};
    while (response->stream && reply.body.size() < response->stream_size) {
      const HttpResult<Bytes> piece = co_await response->stream->read_piece();
      if (!piece) co_return make_error_reply(piece.error());
      reply.body += piece->view();
    }
    co_return reply;
  }

  SimulatedProcess& process_;
  gateway::SharedState shared_;
  ClientContext client_context_;
  ClientCore client_{client_context_};
  LeaderConnection leader_;
  gateway::DirectoryPoller poller_;
  gateway::Services services_{shared_, process_, client_, leader_,
                              [this](Callback<> callback) { process_.defer(std::move(callback)); }};
  // Each signed call has its own connection, whose id no streaming call uses.
  uint64_t last_connection_id_ = std::numeric_limits<uint64_t>::max();
  TaskScope tasks_;
};

SimulatedGateway::SimulatedGateway(SimulatedCluster& cluster, const std::string& name,
                                   AccessKey key, std::optional<Duration> cluster_timeout)
    : cluster_(cluster),
      machine_(cluster.add_machine(name)),
      key_(std::move(key)),
      cluster_timeout_(cluster_timeout) {
  restart_process();
}

Future<S3Reply> SimulatedGateway::send_call(S3Call call) {
  server_->start_call(std::move(call), replies_.emplace_back());
  return replies_.back();
}

gateway::DirectoryPoller& SimulatedGateway::get_poller() const { return server_->get_poller(); }

void SimulatedGateway::restart_process() {
  machine_.crash();
  SimulatedProcess& process = machine_.start_process(key_);
  const Duration timeout =
      cluster_timeout_.value_or(cluster_.get_random().draw_element<Duration>({1s, 5s}));
  server_ = &process.create_object<Server>(process, cluster_.get_options(), timeout);
  for (const Future<S3Reply>& reply : std::exchange(replies_, {})) {
    reply.get_callback()(S3Reply{"InternalError"});
  }
}

}  // namespace reckon::simulation
