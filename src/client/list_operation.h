#pragma once

#include "client/request_router.h"

namespace reckon {

// Sends `request` to `node`, through a relay if necessary. Fails at once if the node refuses the
// request or is marked down.
Future<Result<ListResult>> list_on_node(RequestRouter& router, NodeId node, ListRequest request,
                                        ListTimeouts timeouts);

}  // namespace reckon
