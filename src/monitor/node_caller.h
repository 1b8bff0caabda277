#pragma once

#include "monitor/monitor_context.h"

namespace reckon {

// The untyped part of call_node(). `direct_reply` is that of `message` on the direct link.
Task<Result<Bytes>> wait_for_node_answer(const MonitorContext& context, Destination node,
                                         EnclosedMessage message, CallOptions options,
                                         Future<Result<Bytes>> direct_reply);

// Calls a storage node, which may execute `request` several times. Returns the first answer on any
// path, or else the error of the direct call.
//
// A node is up as long as it can call any monitor, so this monitor may have no link to it. Unless
// `options.is_direct`, a call whose connection fails or stalls therefore also goes through the
// other monitors and a few nodes. See journal/partial-partitions.md.
template <typename Request>
Task<Result<typename Request::Reply>> call_node(const MonitorContext& context, Destination node,
                                                Request request, CallOptions options) {
  const Future<Result<Bytes>> direct_reply;
  context.messenger.call_for_encoded_reply(node, request, options, direct_reply.get_callback());
  EnclosedMessage message{Request::kType, encode(request)};
  const Result<Bytes> body = co_await wait_for_node_answer(
      context, std::move(node), std::move(message), options, direct_reply);
  RECKON_CO_RETURN_IF_ERROR(body);
  co_return decode<typename Request::Reply>(*body);
}

}  // namespace reckon
