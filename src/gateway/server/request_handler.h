#pragma once

#include "gateway/operations/operations.h"
#include "gateway/tracing_router.h"

namespace reckon::gateway {

// Lives until the response has been sent.
struct RequestContext {
  // "HOST:PORT".
  std::string_view peer_address;
  // A literal.
  std::string_view operation_name = "Unknown";
  // Empty until the request is authenticated.
  std::string key_name;
  // Those of the response, from the start of the operation.
  FieldList cors_headers;
  // Set once the request counts against its user's share of the connections.
  std::optional<Reservation> admission;
  // The x-amz-request-id.
  uint64_t trace_id = 0;
  // Set once the request is admitted.
  std::unique_ptr<TracingRouter> router;
};

// Authenticates, authorizes and executes a request. It reaches the network and time only through
// `services` and `body`, so the simulator runs it too.
ResponseTask handle_request(Services& services, HttpRequest& http, ByteSource& body,
                            RequestContext& context);

HttpResponse make_error_response(const S3Error& error, std::string_view request_id,
                                 std::string_view path = {});

}  // namespace reckon::gateway
