#pragma once

#include "gateway/operations/operations.h"

namespace reckon::gateway {

// Authenticates, authorizes and executes a request. Sets `operation_name`, to a literal, once it is
// known.
ResponseTask handle_request(Services& services, HttpRequest& http, ByteSource& body,
                            std::string_view& operation_name);

HttpResponse make_error_response(const S3Error& error, std::string_view request_id);

}  // namespace reckon::gateway
