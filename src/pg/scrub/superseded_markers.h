#pragma once

// Release 0.1 deleted the marker of a completed multipart upload with a second request. If that was
// lost, only a later version of the object's key shows that the upload may be closed. The collector
// deletes such a superseded marker.
//
// Any tombstone that was purged after such a marker may have been that version, so a client then
// takes the upload for closed. To keep an open upload usable, no purge passes its marker.

#include "pg/context/pg_context.h"

namespace reckon {

// Returns whether this store has a version that supersedes `marker`.
Task<bool> is_marker_superseded(PgContext& context, PgId pg, const StoredObject& marker);

// Returns the highest sequence number, up to `view.committed`, that follows no marker of 0.1.
// Returns 0 if a marker is unavailable. Requires that this store has the whole history.
Task<Sequence> find_purge_limit(PgContext& context, PgView view);

}  // namespace reckon
