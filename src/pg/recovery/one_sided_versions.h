#pragma once

// A version is one-sided if a store claims its sequence number but has no row for its key. At or
// below the purge floor, either that store lost the row, or the other missed a deletion whose
// tombstone is purged. See journal/irreversible-actions.md.

#include "pg/context/pg_context.h"

namespace reckon {

// Returns whether a store whose row for the key is `local` may have purged a deletion of `object`.
// False for a chunk, which no read reaches without a manifest, and which collection removes again.
bool may_be_deleted(const StoredObject& object, const ObjectInfo& local, Sequence purge_floor);

// How many members with the whole history have a one-sided version, and how many lack its key.
struct MemberVotes {
  size_t present_count = 0;
  size_t absent_count = 0;
};

enum class OneSidedAction : uint8_t {
  // This store has lost the row: the members were equal before the purge, and all the others, at
  // least two, have the version.
  Store,
  // Nothing shows which stores are right.
  Dispute,
  // A member that has not voted may still show it.
  Postpone,
};

// For the member in `state`, which lacks the version.
OneSidedAction choose_one_sided_action(const PgRecord& record, const ReplicaState& state,
                                       MemberVotes votes);

// Resolves `objects`, for which may_be_deleted() holds, and which are from a page with
// `claimed_prefix_end`. Returns those that this store has lost, and has the primary dispute the
// others. Fails with InvalidArgument if that needs a higher feature level, and with Unavailable if
// one is postponed.
Task<Result<std::vector<StoredObject>>> resolve_one_sided_versions(
    PgContext& context, PgView view, std::vector<StoredObject> objects,
    Sequence claimed_prefix_end);

}  // namespace reckon
