#pragma once

#include "client/request_router.h"
#include "protocol/list_messages.h"

namespace reckon {

struct ListTimeouts {
  Duration timeout{};
  // While other nodes answer directly, the call fails this long after its start if the node is
  // silent, or if a connection has failed. The caller then asks other members.
  Duration silence_timeout{};
  Duration error_timeout{};
};

// Sends `request` to `node`, through a relay if necessary. Fails at once if the node refuses the
// request or is marked down.
Future<Result<ListResult>> list_on_node(RequestRouter& router, NodeId node, ListRequest request,
                                        ListTimeouts timeouts);

}  // namespace reckon
