#pragma once

// Access to the request rows that this store lacks, through the stores that have them.

#include <functional>

#include "pg/context/pg_context.h"

namespace reckon {

// Receives a page and the sequence number up to which all pages have been received.
using RequestPageHandler = std::function<Result<void>(Sequence, FetchRequestRowsReply)>;

// Fetches the rows that `request` selects from `source`, in ascending pages that may overlap. Ends
// with the first error of a call or of `on_page`.
Task<Result<void>> fetch_request_pages(PgContext& context, NodeId source,
                                       FetchRequestRowsRequest request, RequestPageHandler on_page);

// Returns the sequence numbers of `pg` whose rows the store lacks and that may not have expired.
RangeSet list_missing_request_rows(const Store& store, PgId pg);

// Adds those rows to the store, as far as the other holders supply them.
Task<void> fetch_missing_request_rows(PgContext& context, PgView view);

// Returns the row of `id` if it is still one of those. Fails with Unavailable if no reachable
// holder has some of them. Adopts the request floor of each holder that it relies on.
Task<Result<std::optional<RequestRow>>> find_missing_request_row(PgContext& context, PgView view,
                                                                 RequestId id);

}  // namespace reckon
