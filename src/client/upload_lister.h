#pragma once

// Listings of open multipart uploads. See journal/upload-listing.md.

#include "client/request_router.h"
#include "reckon/types.h"

namespace reckon {

struct UploadPage {
  // Sorted by key and upload id.
  std::vector<ListedUpload> uploads;
  std::vector<std::string> common_prefixes;
  bool is_truncated = false;
  // The last entry, or the start of the page if it has none. A common prefix has no upload id.
  MultipartUpload marker;
  // By upload id, for at least those of `uploads` that have one.
  std::map<std::string, std::string> storage_classes;
};

// Returns the first `options.limit` entries after the key `options.start_after`. Unless
// `start_after_id` is empty, that key's uploads with higher ids come first.
Task<Result<UploadPage>> list_upload_page(RequestRouter& router, std::string pool,
                                          ListOptions options, std::string start_after_id);

}  // namespace reckon
