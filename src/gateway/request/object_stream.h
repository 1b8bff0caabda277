#pragma once

#include "client/upload.h"
#include "gateway/request/preconditions.h"
#include "gateway/request/s3_request.h"

namespace reckon::gateway {

// A range of one version of an object.
struct ObjectStream {
  ObjectStat stat;
  std::unique_ptr<ByteSource> content;
};

Future<Result<ObjectStat>> stat_object(const S3Request& request, const ObjectPath& path);

// Linearizable. Readers of a whole object share one transfer (journal/s3-shared-transfers.md).
Task<S3Result<ObjectStream>> open_object(const S3Request& request, const ObjectPath& path,
                                         RequestedRange range);

}  // namespace reckon::gateway
