#pragma once

// Release 0.1 deleted the marker of a completed multipart upload with a second request. If that was
// lost, only a later version of the object's key shows that the upload may be closed. The collector
// deletes such a superseded marker, and until then the key's tombstone is not purged.

#include "pg/context/pg_context.h"

namespace reckon {

// Returns the sequence number of the version in this store that supersedes `marker`, or 0.
Task<Sequence> find_superseding_sequence(PgContext& context, PgId pg, const StoredObject& marker);

// Returns the highest sequence number, up to `view.committed`, through which no version supersedes
// a marker. Returns 0 if a marker is unavailable. Requires that this store has the whole history.
Task<Sequence> find_purge_limit(PgContext& context, PgView view);

}  // namespace reckon
