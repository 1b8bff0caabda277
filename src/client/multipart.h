#pragma once

// Multipart uploads; reckon/client.h has the contracts. StreamWriter writes the parts.

#include "client/upload.h"

namespace reckon {

Task<Result<MultipartUpload>> create_upload(RequestRouter& router, ObjectPath path,
                                            CreateUploadOptions options);
Task<Result<std::vector<ListedPart>>> list_parts(RequestRouter& router, MultipartUpload upload,
                                                 Duration timeout);
Task<Result<std::vector<ListedUpload>>> list_uploads(RequestRouter& router, std::string pool,
                                                     std::string prefix, Duration timeout);
Task<Result<Version>> complete_upload(RequestRouter& router, MultipartUpload upload,
                                      std::vector<SelectedPart> parts, PutOptions options);
Task<Result<void>> abort_upload(RequestRouter& router, MultipartUpload upload, Duration timeout);

// For a caller that checks the parts itself, and so defines which completions are the same request.

struct UploadState {
  Metadata metadata;
  std::vector<ListedPart> parts;
};

Task<Result<MultipartUpload>> create_upload_with_acl(RequestRouter& router, ObjectPath path,
                                                     CreateUploadOptions options,
                                                     UploadAccess access);
Task<Result<void>> commit_upload_abort(RequestRouter& router, MultipartUpload upload,
                                       Duration timeout, CommitFunction commit);
Task<Result<UploadState>> read_upload_state(RequestRouter& router, MultipartUpload upload,
                                            Duration timeout);
// `request` is an encoding of all arguments of a completion.
uint64_t compute_request_digest(const Bytes& request);
// Stores `receipt`, and returns it with its version, or the one of an earlier equal request.
Task<Result<UploadReceipt>> complete_upload_once(RequestRouter& router, MultipartUpload upload,
                                                 std::vector<SelectedPart> parts,
                                                 PutOptions options, UploadReceipt receipt,
                                                 CommitFunction commit = {});

}  // namespace reckon
