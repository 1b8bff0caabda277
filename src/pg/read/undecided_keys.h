#pragma once

// Limits a listing of pgs in read-only activations to the keys whose last write is decided.

#include "pg/read/read_barrier.h"
#include "protocol/list_messages.h"

namespace reckon {

// Ends `result` before the first of `undecided_keys` that could change it. Fails with Unavailable
// if the listing starts at such a key.
Result<ListResult> truncate_at_undecided_key(const ListRequest& request,
                                             const KeySet& undecided_keys, ListResult result);

}  // namespace reckon
