#pragma once

// Has each member of a pg check versions against its own index.

#include "pg/context/pg_context.h"
#include "protocol/confirmation_messages.h"

namespace reckon {

// The most checks that callers put in one call of count_confirmations().
inline constexpr size_t kMaxVersionCheckCount = 256;

// Returns, for each of `checks`, the votes of the members of its writable activation, this store
// included. Takes one round trip, with one request to each member.
Task<std::vector<VoteCounts>> count_votes(PgContext& context, std::vector<VersionCheck> checks);
// Returns only VoteCounts::confirmed_count.
Task<std::vector<size_t>> count_confirmations(PgContext& context, std::vector<VersionCheck> checks);

// Answers from this store. The caller has applied the view of each check.
Task<ConfirmVersionsRequest::Reply> confirm_versions(PgContext& context,
                                                     ConfirmVersionsRequest request);

}  // namespace reckon
