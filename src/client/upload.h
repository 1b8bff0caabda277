#pragma once

#include <functional>

#include "client/request_router.h"
#include "protocol/large_object.h"

namespace reckon {

struct ObjectPath {
  std::string pool;
  std::string key;
};

// Sends the mutation that makes a write visible, in place of RequestRouter::mutate_key().
using CommitFunction = std::function<Task<Result<MutationResult>>(Mutation)>;

// Uses `commit` unless it is empty.
Task<Result<MutationResult>> commit_mutation(RequestRouter& router, const std::string& pool,
                                             Mutation mutation, Duration timeout,
                                             const CommitFunction& commit);

// Reads the stored `keys` concurrently, and returns the results in the same order.
Task<Result<std::vector<ReadResult>>> read_keys(RequestRouter& router, std::string pool,
                                                std::vector<std::string> keys, Duration timeout);

// What a repeated request learns about the request that closed a multipart upload.
struct UploadReceipt {
  uint64_t request_digest = 0;
  // Of a completion: the object's tag, the metadata that the request added, and the version.
  std::string tag;
  Bytes metadata;
  Version version = 0;
};

// These are as in UploadMarker.
struct UploadAccess {
  bool is_public = false;
  std::string creator_name;
};

// A handle to an open upload; protocol/large_object.h describes its keys. Every write through it is
// conditional on the marker, and each request may take `timeout`.
class Upload {
 public:
  // A PartWriter has only a marker. Its id is that of the extent, and satisfies
  // has_writer_marker().
  enum class Kind : uint8_t { Stream, Multipart, PartWriter };

  // Writes a new marker, which holds the encoded `metadata` and `access`.
  static Task<Result<Upload>> create(RequestRouter& router, ObjectPath path, Kind kind,
                                     Bytes metadata, Duration timeout, UploadAccess access = {});
  // Writes nothing, so start_marker_creation() must follow.
  static Task<Result<Upload>> prepare(RequestRouter& router, ObjectPath path, Kind kind,
                                      Duration timeout);
  // Reads the marker of a multipart upload.
  static Task<Result<Upload>> open(RequestRouter& router, MultipartUpload upload, Duration timeout);
  // Reads nothing, so the result is only for abort_parts().
  static Result<Upload> parse_handle(RequestRouter& router, MultipartUpload upload,
                                     Duration timeout);
  // Fails with NotFound unless a request with `request_digest` has closed `upload`.
  static Task<Result<UploadReceipt>> read_receipt(RequestRouter& router, MultipartUpload upload,
                                                  uint64_t request_digest, Duration timeout);

  const UploadKeys& get_keys() const { return keys_; }
  const Bytes& get_metadata() const { return metadata_; }
  bool is_public() const { return marker_.is_public; }
  const std::string& get_creator_name() const { return marker_.creator_name; }
  // As open() read it. It changes with every part.
  ObjectVersion get_marker_version() const { return marker_version_; }

  // For the part, the object or the abort.
  void set_commit_function(CommitFunction commit) { commit_ = std::move(commit); }

  // Pass the results of these two to check_write().
  Future<Result<MutationResult>> start_marker_creation();
  void write_chunk(ExtentId extent_id, uint64_t chunk_index, Bytes data, Duration timeout,
                   Callback<Result<MutationResult>> on_done);
  // Converts the result of a write that no reader can see, whose outcome is therefore irrelevant.
  Result<void> check_write(const Result<MutationResult>& result) const;

  // Postpones the expiry if less than half of the lifetime remains.
  Task<Result<void>> renew_marker();
  // Postpones the expiry until the task is cancelled, whether or not data is written.
  Task<void> renew_marker_periodically();

  // Fails with Unavailable if the marker of the writer of `extent` has expired.
  Task<Result<Version>> write_part(uint32_t part_number, Extent extent, std::string tag,
                                   bool is_private);
  // Requires that no part references `extent` or ever will. Ignores failure, because the chunks are
  // also collected once the upload closes.
  Task<void> try_delete_extent(Extent extent);

  // Each of these deletes the marker. Nothing commits afterwards, and unreferenced chunks are
  // collected.

  // Applies `mutation` with a manifest of `extent` as its content.
  Task<Result<Version>> commit_stream(Mutation mutation, Extent extent);
  // Waits only briefly and ignores failure, because the marker also expires.
  Task<void> try_delete_marker();
  // Also fails with ConditionFailed if the marker has changed since open().
  Task<Result<Version>> commit_parts(Mutation mutation, std::vector<Extent> extents,
                                     UploadReceipt receipt);
  Task<Result<void>> abort_parts(uint64_t request_digest);

 private:
  Upload(RequestRouter& router, ObjectPath path, UploadId id, Kind kind, Duration timeout);

  // Fails with NotFound, and deletes the marker, if the object has been written since the marker,
  // which this upload's completion may have done.
  Task<Result<void>> close_if_committed();
  ClusterTime get_cluster_time() const;
  ClusterTime::duration get_lifetime() const;
  // Both start a new lifetime.
  StoredObject make_marker();
  StoredObject make_receipt(UploadReceipt receipt) const;
  void set_manifest(StoredObject& object, std::vector<Extent> extents,
                    bool is_private = false) const;
  Task<Result<void>> rewrite_marker();
  tl::unexpected<Error> make_closed_error() const;

  RequestRouter* router_;
  std::string pool_;
  UploadKeys keys_;
  Kind kind_;
  Duration timeout_;
  UploadMarker marker_;
  ObjectVersion marker_version_{};
  // When this handle was made, or last wrote the marker.
  MonotonicTime renewal_time_ = router_->get_context().scheduler.get_time();
  Bytes metadata_;
  CommitFunction commit_;
};

// The form of an upload id in the public API.
std::string format_upload_id(UploadId id);

// Returns Corrupt unless `data` is a manifest of `size_bytes` bytes of content.
Result<Manifest> decode_manifest(const Bytes& data, uint64_t size_bytes);

}  // namespace reckon
