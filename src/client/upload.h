#pragma once

#include "client/request_router.h"
#include "protocol/large_object.h"

namespace reckon {

struct ObjectPath {
  std::string pool;
  std::string key;
};

// A handle to an open upload; protocol/large_object.h describes its keys. Every write through it is
// conditional on the marker, and each request may take `timeout`.
class Upload {
 public:
  enum class Kind : uint8_t { Stream, Multipart };

  // The tag of a multipart upload's marker.
  static constexpr std::string_view kMultipartTag = "multipart";

  // Writes a new marker, which holds the encoded `metadata`.
  static Task<Result<Upload>> create(RequestRouter& router, ObjectPath path, Kind kind,
                                     Bytes metadata, Duration timeout);
  // Reads the marker of a multipart upload.
  static Task<Result<Upload>> open(RequestRouter& router, MultipartUpload upload, Duration timeout);

  const UploadKeys& get_keys() const { return keys_; }
  const Bytes& get_metadata() const { return metadata_; }

  // Pass the result to check_write().
  Future<Result<MutationResult>> write_chunk(ExtentId extent_id, uint64_t chunk_index, Bytes data);
  // Converts the result of a write that no reader can see, whose outcome is therefore irrelevant.
  Result<void> check_write(const Result<MutationResult>& result) const;

  // Postpones the expiry if less than half of the lifetime remains.
  Task<Result<void>> renew_marker();

  // Applies `mutation`, of the object or of a part, with a manifest of `extents` as its content.
  Task<Result<Version>> write_manifest(Mutation mutation, std::vector<Extent> extents);

  // Deletes the marker. Nothing commits afterwards, and unreferenced chunks are collected.
  Task<Result<void>> close();
  // The same, but waits only briefly and ignores failure, because the marker also expires.
  Task<void> try_close();

 private:
  Upload(RequestRouter& router, ObjectPath path, UploadId id, Kind kind, Duration timeout);

  ClusterTime get_cluster_time() const;
  ClusterTime::duration get_lifetime() const;
  Task<Result<void>> write_marker(ConditionKind condition);
  tl::unexpected<Error> make_closed_error() const;

  RequestRouter* router_;
  std::string pool_;
  UploadKeys keys_;
  Kind kind_;
  Duration timeout_;
  UploadMarker marker_;
  Bytes metadata_;
};

// The form of an upload id in the public API.
std::string format_upload_id(UploadId id);

// Returns Corrupt unless `data` is a manifest of `size_bytes` bytes of content.
Result<Manifest> decode_manifest(const Bytes& data, uint64_t size_bytes);

}  // namespace reckon
