#pragma once

#include "protocol/access_messages.h"
#include "rpc/leader_connection.h"

namespace reckon {

// Polls the leader until no process is unconfirmed, and returns the last report. It waits at most
// `max_timeout`, and no longer than the lease of an unreachable gateway takes to expire.
Task<Result<PropagationReport>> wait_for_propagation(Scheduler& scheduler, LeaderConnection& leader,
                                                     CheckPropagationRequest request,
                                                     Duration max_timeout);

}  // namespace reckon
