#pragma once

#include "pg/holders/store_scan.h"

namespace reckon {

// Answers `request` for the pgs of `views`, which have passed their read barriers and are sorted.
// For a pg of which this store lacks a range, it merges in the keys of other holders, and the
// highest version of each key wins. A pg with a range that no reachable store holds is left out.
Task<Result<ListResult>> list_member_keys(PgContext& context, ListRequest request,
                                          std::vector<PgView> views);

// As above, and also for `others`, which have passed their barriers too. Returns nothing unless
// this store has the whole history of all.
Task<std::optional<ListResult>> list_local_keys(PgContext& context, const ListRequest& request,
                                                std::span<const PgView> views,
                                                const CompletePgs& others);

}  // namespace reckon
