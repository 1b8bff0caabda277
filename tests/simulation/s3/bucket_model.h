#pragma once

// A sequential specification of one bucket with one key, and a linearizability check against it.

#include <span>

#include "common/result.h"
#include "common/units.h"

namespace reckon::simulation {

enum class S3Action : uint8_t {
  CreateBucket,
  DeleteBucket,
  HeadBucket,
  PutObject,
  CopyOntoItself,
  PutTagging,
  DeleteObject,
  GetObject,
  CreateUpload,
  UploadPart,
  ListParts,
  CompleteUpload,
  AbortUpload,
};

struct S3Operation {
  S3Action action = S3Action::GetObject;
  // For CreateUpload, the result.
  std::string upload_id;
  // A completion selects just this part.
  uint32_t part_number = 0;
  // The MD5 of the object or the part.
  std::string md5_hex;
  // "*" for If-None-Match, an ETag without quotes for If-Match, or empty.
  std::string condition;

  // Empty on success. After InternalError, the operation takes effect at any later time or never.
  std::string error_code = "InternalError";
  // The ETag that GetObject returned, or the concatenated ETags of ListParts.
  std::string output;
  Duration start_time{};
  Duration end_time{};
};

// Returns the ETag of a multipart object with one part.
std::string make_multipart_etag(const std::string& md5_hex);

// The error lists the history.
Result<void> check_bucket_history(std::span<const S3Operation> history, bool exists_initially);

}  // namespace reckon::simulation
