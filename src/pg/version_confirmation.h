#pragma once

// Has each member of a pg check versions against its own index.

#include "pg/pg_context.h"
#include "protocol/confirmation_messages.h"

namespace reckon {

// The most checks that callers put in one call of count_confirmations().
inline constexpr size_t kMaxVersionCheckCount = 256;

// Returns, for each of `checks`, how many members of its writable activation confirm it, this store
// included. A member that does not answer confirms nothing. Takes one round trip, with one request
// to each member.
Task<std::vector<size_t>> count_confirmations(PgContext& context, std::vector<VersionCheck> checks);

// Answers from this store. The caller has applied the view of each check.
Task<ConfirmVersionsRequest::Reply> confirm_versions(PgContext& context,
                                                     ConfirmVersionsRequest request);

}  // namespace reckon
