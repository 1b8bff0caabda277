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

  // A decoded request of any type. It must outlive the tasks that it returns.
  class AnyRequest {
   public:
    virtual ~AnyRequest() = default;
    virtual MessageType get_type() const = 0;
    // Records `key_name` as the origin, if this is a ChangeRequest, or `host` and `connection` if
    // it is a gateway's poll.
    virtual void set_origin(const std::string& key_name, const std::string& host,
                            uint64_t connection) = 0;
    virtual Task<Result<Bytes>> call_leader(Messenger& messenger, Address leader,
                                            Duration timeout) = 0;
    virtual Task<Result<ReplyEncoder>> execute_on(Leadership& leadership) = 0;
  };
  template <typename Request, typename Service>
  class TypedRequest;

  template <typename Body>
  static Bytes encode_reply(Body& body, CommitStamp commit_stamp, bool is_fully_replicated) {
    return encode(std::variant<LeaderRedirect, LeaderReply<Body>>(
        LeaderReply<Body>{commit_stamp, std::move(body), is_fully_replicated}));
  }

  template <typename Request, typename Service>
  void add_route(std::vector<Role> roles, Service Leadership::* service);

  void route_request(std::unique_ptr<AnyRequest> request, const RouteResponder& responder);
  void serve_request(std::unique_ptr<AnyRequest> request, const RouteResponder& responder);
  void forward_request(const Address& leader, std::unique_ptr<AnyRequest> request,
                       const RouteResponder& responder);
  Task<Result<Bytes>> call_leader(Address leader, std::unique_ptr<AnyRequest> request,
                                  bool has_privileged_caller);
  Task<Result<ReplyEncoder>> execute_request(std::unique_ptr<AnyRequest> request);
  void send_redirect(const RouteResponder& responder) const;
  // Redirects the forwarded requests as soon as this monitor stops following `forwarding_leader_`.
  void check_forwarding_leader();

  const MonitorContext& context_;
  // Added to connection ids, so that they differ from those of every other monitor process.
  const uint64_t connection_offset_ = context_.scheduler.generate_random();
  Address forwarding_leader_;
  Timer leader_check_timer_{context_.scheduler};
  TaskScope forwarded_requests_;
  std::unique_ptr<Leadership> leadership_;
  // Declared last, so that the destruction of `leadership_` answers no request.
  LifetimeGuard guard_;
};

}  // namespace reckon
