#pragma once

// Answers other stores from this store's committed copy of a pg, whether or not it is a member. The
// caller has applied `request.view`. Each reply describes one state of the store.

#include "pg/context/pg_context.h"
#include "protocol/confirmation_messages.h"

namespace reckon {

FetchRequestRowsReply list_request_rows(const Store& store, PgId pg, SequenceRange range,
                                        size_t max_count);

Task<Result<FetchRequestRowsReply>> serve_holder_request(PgContext& context,
                                                         FetchRequestRowsRequest request);
Task<Result<LookupReply>> serve_holder_request(PgContext& context, LookupRequest request);
Task<Result<CopyReply>> serve_holder_request(PgContext& context, CopyRequest request);
Task<Result<ListVersionsRequest::Reply>> serve_holder_request(PgContext& context,
                                                              ListVersionsRequest request);

}  // namespace reckon
