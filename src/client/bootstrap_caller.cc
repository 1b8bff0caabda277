#include "client/bootstrap_caller.h"

namespace reckon {

void BootstrapCaller::call_monitor(const Address& address, Duration timeout,
                                   Callback<Result<BootstrapRequest::Reply>> on_reply) {
  const ConnectionId connection = messenger_.get_transport().connect(address, Channel::Data);
  ++pending_call_counts_[connection];
  auto handle_reply = [this, connection, on_reply = std::move(on_reply)](auto reply) mutable {
    if (--pending_call_counts_[connection] == 0) {
      pending_call_counts_.erase(connection);
      messenger_.get_transport().close(connection);
    }
    on_reply(std::move(reply));
  };
  messenger_.call(address, BootstrapRequest{}, {timeout, Channel::Data},
                  guard_.bind(std::move(handle_reply)));
}

}  // namespace reckon
