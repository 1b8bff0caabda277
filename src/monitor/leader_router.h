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
  template <typename Request, typename Service>
  void add_route(std::vector<Role> roles, Service Leadership::* service);

  template <typename Request, typename Service, typename Function>
  void start_request(Request request, Service Leadership::* service, Function on_done);

  template <typename Message>
  void forward_request(const Address& leader, const Message& message,
                       Responder<typename Message::Reply> responder);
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
