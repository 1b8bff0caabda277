#pragma once

#include "rpc/messenger.h"

namespace reckon {

// Sends `request` to node `target` through `relay`, as Messenger::call() does directly. `epoch` is
// that of the caller's map.
template <typename Request, typename Function>
ConnectionId call_through_relay(Messenger& messenger, const Destination& relay, NodeId target,
                                Epoch epoch, const Request& request, CallOptions options,
                                Function on_reply) {
  using Reply = typename Request::Reply;
  // A monitor has one connection for each client.
  if (!relay.server_id.get_node_id()) options.channel = Channel::Data;
  return messenger.call_for_encoded_reply(
      relay,
      ForwardRequest{
          .node_id = target, .epoch = epoch, .message = {Request::kType, encode(request)}},
      options, [on_reply = std::move(on_reply)](const Result<Bytes>& body) mutable {
        if (body) return on_reply(decode<Reply>(*body));
        // A relay that lacks the key does not prove that `target` would refuse it.
        Error error = body.error();
        if (error.code == ErrorCode::AccessDenied) error.code = ErrorCode::ConnectFailed;
        on_reply(Result<Reply>(tl::unexpected(std::move(error))));
      });
}

}  // namespace reckon
