#pragma once

// Keeps an abandoned write from replacing a later write of the same client, through any gateway.
//
// The gateway reads the key's version, checks that the connection is open, and then commits on the
// condition of that version. A write that the client sends after closing the connection changes
// the version, so the abandoned one commits before it or never. See journal/abandoned-requests.md.

#include "gateway/s3/s3_request.h"

namespace reckon::gateway {

// Fails with Unavailable if the client has closed the connection.
Result<void> check_client_connected(const HttpRequest& http);

// Returns a function for the pool of `request`, which must outlive it. Call it before reading an
// upload's body.
CommitFunction make_fenced_commit(const S3Request& request);

}  // namespace reckon::gateway
