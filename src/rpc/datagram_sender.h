#pragma once

#include "common/result.h"
#include "runtime/callback.h"
#include "runtime/transport.h"

namespace reckon {

// Returns whether the result of a datagram call shows no reply from the node.
inline bool needs_connection(const Result<Bytes>& reply) {
  return has_error_code(reply, ErrorCode::Timeout) ||
         has_error_code(reply, ErrorCode::ProtocolError);
}

// Offers a Messenger a cheaper medium than its open connection to a storage node.
class DatagramSender {
 public:
  virtual ~DatagramSender() = default;

  // Returns false, and never calls `on_reply`, if `request` must use the connection. The node may
  // get a datagram nevertheless.
  virtual bool try_send_request(NodeId node_id, const Frame& request,
                                Callback<const Result<Bytes>&> on_reply) = 0;
  // Returns false if `notice` needs the connection. Otherwise it may be lost.
  virtual bool try_send_notice(NodeId node_id, const Frame& notice) = 0;
};

}  // namespace reckon
