#pragma once

#include "pg/host/pg_host.h"
#include "protocol/confirmation_messages.h"
#include "protocol/scrub_messages.h"

namespace reckon {

// Sets and clears ObjectInfo::is_disputed in the pgs whose primary is this node. Each change writes
// the object again through the log, so that all replicas agree on it and keep its data.
class DisputeService {
 public:
  explicit DisputeService(PgHost& host);

 private:
  Task<Result<DisputeVersionRequest::Reply>> handle_request(DisputeVersionRequest request);
  Task<Result<RestoreDisputedRequest::Reply>> handle_request(RestoreDisputedRequest request);
  template <typename Request>
  void register_handler(Role role);

  // Returns whether `key` was disputed and no longer is.
  Task<Result<bool>> restore_key(PgId pg, std::string key);
  // Fails with Corrupt if a chunk of the manifest `object` is absent.
  Task<Result<void>> check_chunks(PgId pg, const StoredObject& object);
  // Fails with Corrupt if `record`, a part of `object_key`, is coded and has too few shards.
  Task<Result<void>> check_shards(PgId pg, const StoredObject& record, std::string_view object_key);
  // Returns whether `condition` held. The version that clients see does not change.
  Task<Result<bool>> rewrite_object(PgId pg, StoredObject object, Condition condition);
  // Returns whether `key` has a committed or pending version above `sequence`.
  bool has_later_version(PgId pg, std::string_view key, Sequence sequence) const;

  PgHost& host_;
  PgContext& context_;
  TaskScope tasks_;
};

}  // namespace reckon
