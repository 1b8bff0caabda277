#pragma once

// Enforces a key's NarrowRights. See journal/narrow-rights.md.
//
// A key of an upload has only the hash of the object's name, for which a client can compute
// collisions, and anybody who has read a manifest knows the upload's id. So only the name in a
// stored record shows whom it belongs to. The checks keep these invariants:
//   - All records of an upload have the name in its marker.
//   - They change only while the marker exists.
//   - No manifest references an upload whose marker exists.

#include "pg/host/pg_host.h"
#include "protocol/large_object.h"

namespace reckon {

// Serves one request of `key`, which must outlive this object. A denial is AccessDenied.
class NarrowAccess {
 public:
  // Serves a request as for a key that has all rights on the pool.
  template <typename Request>
  using Executor = std::function<Future<Result<decltype(Request::Reply::body)>>(Request)>;

  NarrowAccess(PgHost& host, const PoolInfo& pool, const AccessKey& key)
      : host_(host), pool_id_(pool.id), pool_name_(pool.name), key_(key) {}

  Task<Result<ReadResult>> serve_request(ReadRequest request, Executor<ReadRequest> execute);
  Task<Result<ListResult>> serve_request(ListRequest request, Executor<ListRequest> execute);
  Task<Result<MutationResult>> serve_request(MutateRequest request,
                                             Executor<MutateRequest> execute);

 private:
  Result<void> check_access(PoolAccess access, std::string_view name) const;
  tl::unexpected<Error> make_record_denial() const;

  Result<PgId> locate_key(std::string_view stored_key) const;
  Task<Result<StoredObject>> read_record(std::string stored_key);
  // Returns nothing if the marker is absent.
  Task<Result<std::optional<UploadMarker>>> read_marker(UploadKeys upload);
  Task<Result<bool>> has_chunks(UploadKeys upload, PgId pg);
  Task<Result<void>> erase_foreign_records(std::vector<KeyEntry>& entries);

  // Returns the only upload that `mutation` changes or references, if there is one.
  Result<std::optional<UploadKeys>> find_upload(const Mutation& mutation) const;
  Result<void> check_object_change(const Mutation& mutation, const std::string& name) const;
  // Adds the conditions under which `mutation` changes only an open upload of the object `name`.
  Task<Result<void>> restrict_to_upload(Mutation& mutation, UploadKeys upload, std::string name);
  Task<Result<Condition>> make_creation_condition(UploadKeys upload);
  // For a failed put of `name`, which was made conditional on the object's absence.
  Task<Result<void>> check_for_overwrite(std::string name, std::optional<UploadKeys> upload);

  PgHost& host_;
  const PoolId pool_id_;
  const std::string pool_name_;
  const AccessKey& key_;
};

}  // namespace reckon
