#pragma once

#include "monitor/leadership.h"

namespace reckon {

// Passes each request that needs the leader to its service, or forwards it while this monitor does
// not lead, so that a caller needs to reach only one monitor of the quorum.
class LeaderRouter {
 public:
  explicit LeaderRouter(const MonitorContext& context);

  void start_leadership() { leadership_ = std::make_unique<Leadership>(context_); }
  // Redirects the unfinished requests.
  void end_leadership() { leadership_.reset(); }
  // Null unless this monitor leads.
  const Leadership* get_leadership() const { return leadership_.get(); }

  // `on_done` runs exactly once, possibly inside the call, with NotLeader if there is no
  // leadership.
  void route_relay(RelayRequest request, Callback<Result<RelayRequest::Reply>> on_done);

 private:
  // A reply other than a redirect is sent in encoded form.
  using RouteResponder = Responder<std::variant<LeaderRedirect>>;
  // Returns an encoded LeaderReply, given its `commit_stamp` and `is_fully_replicated`.
  using ReplyEncoder = absl::AnyInvocable<Bytes(CommitStamp, bool)>;

  template <typename Body>
  static Bytes encode_reply(Body& body, CommitStamp commit_stamp, bool is_fully_replicated) {
    return encode(std::variant<LeaderRedirect, LeaderReply<Body>>(
        LeaderReply<Body>{commit_stamp, std::move(body), is_fully_replicated}));
  }

  // Returns whether `key` can read secrets or change rights.
  static bool is_privileged(const AccessKey& key);

  template <typename Request, typename Service>
  void add_route(std::vector<Role> roles, Service Leadership::* service);

  // Returns the leader to which a request of `key` is forwarded, or an empty address if this
  // monitor handles it.
  Result<Address> admit_request(const AccessKey& key, bool allows_suspended_key) const;

  // `leadership_` must not be null when the task starts.
  template <typename Request, typename Service>
  Task<Result<ReplyEncoder>> execute_request(Request request, Service Leadership::* service);
  // Runs `execution` if this monitor leads, and sends the reply.
  void serve_request(Task<Result<ReplyEncoder>> execution, RouteResponder responder);
  // Sends NotLeader as a redirect.
  void send_error(const RouteResponder& responder, const Error& error) const;

  // `call` sends the request to `leader` and returns the encoded reply.
  void forward_request(const Address& leader, Task<Result<Bytes>> call, RouteResponder responder);
  // Redirects the forwarded requests as soon as this monitor stops following `forwarding_leader_`.
  void check_forwarding_leader();

  const MonitorContext& context_;
  Address forwarding_leader_;
  Timer leader_check_timer_{context_.scheduler};
  TaskScope forwarded_requests_;
  std::unique_ptr<Leadership> leadership_;
  // Declared last, so that the destruction of `leadership_` answers no request.
  LifetimeGuard guard_;
};

}  // namespace reckon
