#pragma once

#include "gateway/s3/s3_error.h"
#include "protocol/gateway_messages.h"

namespace reckon::gateway {

// Accepts only statements that let anybody read or list `bucket_name`; docs/s3.md has the forms.
// Anything else fails with MalformedPolicy, because to ignore a part could grant too much.
S3Result<BucketPolicy> parse_bucket_policy(std::string_view document, std::string_view bucket_name);

}  // namespace reckon::gateway
