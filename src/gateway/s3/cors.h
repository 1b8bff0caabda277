#pragma once

// Cross-origin resource sharing. A rule grants no right: it only lets a browser show a page the
// response that the page's credentials have earned.

#include <span>

#include "gateway/s3/s3_error.h"
#include "http/http_message.h"
#include "protocol/gateway_messages.h"

namespace reckon::gateway {

S3Result<void> validate_cors_rule(const CorsRule& rule);

// Answers an OPTIONS request, which has no credentials.
S3Result<HttpResponse> answer_preflight(std::span<const CorsRule> rules,
                                        const HttpRequest& request);

// Returns the headers for any other response, an error included.
FieldList make_cors_headers(std::span<const CorsRule> rules, const HttpRequest& request);

}  // namespace reckon::gateway
