#pragma once

#include "runtime/transport.h"

namespace reckon {

struct CallOptions;

// A call to a storage node that has got no reply.
struct FailedCall {
  NodeId node_id;
  ConnectionId connection;
  // The connection has closed, or TCP is connecting or retransmitting on it.
  bool is_blocked = false;
  // The call has waited for its timeout or for kStallCheckDelay.
  bool is_overdue = false;
  // As in CallOptions.
  bool is_direct = false;
};

// Chooses the path of a Messenger's frames to storage nodes, and learns of every failed call.
class CallRouter {
 public:
  // A call of this age is reported as failed, although it continues, if its connection is stalled.
  static constexpr Duration kStallCheckDelay = 500ms;

  virtual ~CallRouter() = default;

  // Returns `destination`, or encloses `frame` in a ForwardRequest and returns the relay.
  virtual const Destination& route_frame(const Destination& destination, Frame& frame,
                                         const CallOptions& options) = 0;
  virtual void handle_failed_call(const FailedCall& call) = 0;
  // Also called for a reply that arrives after its timeout.
  virtual void handle_reply(ConnectionId connection) = 0;
};

}  // namespace reckon
