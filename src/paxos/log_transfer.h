#pragma once

// Copies one monitor's log to another: to a follower from its leader, and to a new leader from the
// acceptor with the highest accepted position.

#include "paxos/context.h"

namespace reckon::paxos {

// Makes the log of the monitor at `source` a prefix of the local log. Fails if a call fails, or if
// either monitor's promise is no longer `ballot`.
Task<Result<void>> fetch_log(Context& context, Destination source, Ballot ballot);

Result<FetchReply> make_fetch_reply(const Context& context, const FetchRequest& request);

}  // namespace reckon::paxos
