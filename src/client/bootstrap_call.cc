#include "client/bootstrap_call.h"

namespace reckon {

BootstrapCall::BootstrapCall(Messenger& messenger, CallCounts& call_counts, const Address& monitor,
                             Duration timeout, Callback<Result<BootstrapRequest::Reply>> on_reply)
    : transport_(messenger.get_transport()),
      call_counts_(call_counts),
      connection_(transport_.connect(monitor, Channel::Data)) {
  ++call_counts_[connection_];
  messenger.call(monitor, BootstrapRequest{}, {timeout, Channel::Data},
                 guard_.bind(std::move(on_reply)));
}

BootstrapCall::~BootstrapCall() {
  if (--call_counts_[connection_] > 0) return;
  call_counts_.erase(connection_);
  transport_.close(connection_);
}

}  // namespace reckon
