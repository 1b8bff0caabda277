#pragma once

#include <set>

// Fetches the pages that recovery copies. If a second holder is up, it lists the versions of each
// page from its own index, so that a row that is wrong in one store is not wrong in its copies.

#include "pg/context/activation_context.h"

namespace reckon {

struct FetchedPage {
  // Has the versions of both holders if they differ.
  CopyReply page;
  // The sequence numbers of `page` that are current in only one of two holders that claim them.
  RangeSet one_sided_sequences;
};

// Returns a node that is down but running, if no holder that is up has the newest part of `gap`.
Task<std::optional<NodeId>> find_fallback_holder(ActivationContext& context, SequenceRange gap,
                                                 std::set<NodeId> excluded_ids);

// Returns the newest part of `gap`, and commits the pending entries that replaced the versions that
// it omits. Fails with Sealed if a holder knows a later activation. It asks `fallback_holder` last.
Task<Result<FetchedPage>> fetch_page(ActivationContext& context, SequenceRange gap,
                                     uint32_t max_bytes, std::optional<NodeId> fallback_holder);

}  // namespace reckon
