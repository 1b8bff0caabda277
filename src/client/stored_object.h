#pragma once

// Operations on the stored form of an object that transfer none of its chunks.

#include <functional>

#include "client/upload.h"

namespace reckon {

struct ObjectLayout {
  ObjectStat stat;
  // An object that no multipart upload wrote has one part.
  std::vector<uint64_t> part_sizes;
};

Task<Result<ObjectLayout>> read_object_layout(RequestRouter& router, ObjectPath path,
                                              Duration timeout);

// Atomically applies `edit`, which may run several times, to the object's metadata. The version
// changes even if `edit` changes nothing, so that an earlier edit that is still in flight fails.
// The content, the tag and the modification time do not change.
Task<Result<void>> update_metadata(RequestRouter& router, ObjectPath path,
                                   std::function<void(Metadata&)> edit, Duration timeout,
                                   CommitFunction commit = {});

// Has the effect of a put of the object's own content with `options`. Requires `if_version`.
Task<Result<Version>> rewrite_object(RequestRouter& router, ObjectPath path, PutOptions options,
                                     CommitFunction commit);

}  // namespace reckon
