#pragma once

#include "client/request_router.h"
#include "protocol/list_messages.h"
#include "reckon/types.h"

namespace reckon {

struct KeyQuery {
  std::string pool;
  KeyRange range;
  size_t max_entry_count = 0;
  // If set, only the pg of this key hash is listed.
  std::optional<uint64_t> key_hash;
  // See ListRequest::lists_uploads.
  bool lists_uploads = false;
};

// Returns the first existing stored keys in the range, with one key for each common prefix. There
// are fewer than `max_entry_count` only at the end of the range. See journal/listing.md.
Task<Result<std::vector<KeyEntry>>> list_keys(RequestRouter& router, KeyQuery query,
                                              Duration timeout);

Task<Result<ListPage>> list_objects(RequestRouter& router, std::string pool, ListOptions options);
// The same, but the metadata of each object has its kStorageClassName entry, if any.
Task<Result<ListPage>> list_objects_with_storage_classes(RequestRouter& router, std::string pool,
                                                         ListOptions options);

}  // namespace reckon
