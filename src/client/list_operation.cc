#include "client/list_operation.h"

namespace reckon {
namespace {

class ListOperation final : public Operation {
 public:
  ListOperation(ClientSession& session, NodeId node, ListRequest request, ListTimeouts timeouts,
                Callback<Result<ListResult>> on_done)
      : Operation(session, RequestKind::Read, {request.pool}, {timeouts.timeout}),
        node_(node),
        request_(std::move(request)),
        timeouts_(timeouts),
        on_done_(std::move(on_done)) {
    require_connection();
  }

  static size_t get_data_size(const ListResult& /*result*/) { return 0; }
  void report_success(ListResult result) { std::exchange(on_done_, nullptr)(std::move(result)); }

 private:
  ReplicaSet get_targets(const RoutingMap& map, PgId /*pg*/) const override {
    return map.get_map()->get_liveness(node_).is_up ? ReplicaSet{node_} : ReplicaSet{};
  }

  void send_request(Attempt& attempt) override {
    send_time_ = send_time_.value_or(attempt.send_time);
    send_message(this, attempt, request_);
  }

  std::optional<Error> find_early_error(MonotonicTime time) const override {
    ClientSession& session = get_session();
    if (!session.get_map().get_liveness(node_).is_up) {
      return Error{ErrorCode::Unavailable, fmt::format("storage node {} is down", node_)};
    }
    const std::optional<Error>& error = get_last_error();
    if (error && !is_unanswered(Result<void>(tl::unexpected(*error)))) return error;
    if (!send_time_ || session.context.relays.find_relay(node_) ||
        time - *send_time_ < get_reassignment_delay()) {
      return std::nullopt;
    }
    return Error{error && timeouts_.error_timeout == 0s ? error->code : ErrorCode::Timeout,
                 error ? error->message : fmt::format("no reply from storage node {}", node_)};
  }

  Duration get_reassignment_delay() const {
    if (get_last_error()) return timeouts_.error_timeout;
    ClientContext& context = get_session().context;
    // A node whose connection loses packets is not silent because of a long scan.
    return context.node_health.is_unreachable(node_) ? context.options.list_timeout
                                                     : timeouts_.silence_timeout;
  }

  void report_error(Error error) override {
    std::exchange(on_done_, nullptr)(tl::unexpected(std::move(error)));
  }

  const NodeId node_;
  ListRequest request_;
  const ListTimeouts timeouts_;
  std::optional<MonotonicTime> send_time_;
  Callback<Result<ListResult>> on_done_;
};

}  // namespace

void RequestRouter::send_listing(NodeId node, ListRequest request, ListTimeouts timeouts,
                                 Callback<Result<ListResult>> on_done) {
  start_operation(
      *new ListOperation(get_session(), node, std::move(request), timeouts, std::move(on_done)));
}

Future<Result<ListResult>> list_on_node(RequestRouter& router, NodeId node, ListRequest request,
                                        ListTimeouts timeouts) {
  Future<Result<ListResult>> result;
  router.send_listing(node, std::move(request), timeouts, result.get_callback());
  return result;
}

}  // namespace reckon
