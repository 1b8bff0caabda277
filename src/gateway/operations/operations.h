#pragma once

// The S3 operations. routes.cc selects and authorizes them.

#include "gateway/request/s3_request.h"

namespace reckon::gateway {

using ResponseTask = Task<S3Result<HttpResponse>>;

// bucket_operations.cc
ResponseTask handle_list_buckets(const S3Request& request);
ResponseTask handle_create_bucket(const S3Request& request);
ResponseTask handle_head_bucket(const S3Request& request);
ResponseTask handle_delete_bucket(const S3Request& request);
ResponseTask handle_get_bucket_location(const S3Request& request);
ResponseTask handle_get_bucket_versioning(const S3Request& request);

// policy_operations.cc
ResponseTask handle_get_bucket_policy(const S3Request& request);
ResponseTask handle_put_bucket_policy(const S3Request& request);
ResponseTask handle_delete_bucket_policy(const S3Request& request);

// cors_operations.cc
ResponseTask handle_get_bucket_cors(const S3Request& request);
ResponseTask handle_put_bucket_cors(const S3Request& request);
ResponseTask handle_delete_bucket_cors(const S3Request& request);

// lifecycle_operations.cc
ResponseTask handle_get_bucket_lifecycle(const S3Request& request);
ResponseTask handle_put_bucket_lifecycle(const S3Request& request);
ResponseTask handle_delete_bucket_lifecycle(const S3Request& request);
// Adds x-amz-expiration if the object of `request`, which has `stat`, expires.
void add_expiration_header(FieldList& headers, const S3Request& request, const ObjectStat& stat);

// tagging_operations.cc
ResponseTask handle_get_object_tagging(const S3Request& request);
ResponseTask handle_put_object_tagging(const S3Request& request);
ResponseTask handle_delete_object_tagging(const S3Request& request);

// acl_operations.cc
ResponseTask handle_get_object_acl(const S3Request& request);
ResponseTask handle_put_object_acl(const S3Request& request);
ResponseTask handle_get_bucket_acl(const S3Request& request);
ResponseTask handle_put_bucket_acl(const S3Request& request);

// list_operations.cc
ResponseTask handle_list_objects(const S3Request& request);
ResponseTask handle_list_objects_v2(const S3Request& request);
ResponseTask handle_list_object_versions(const S3Request& request);
ResponseTask handle_list_uploads(const S3Request& request);

// read_operations.cc
ResponseTask handle_get_object(const S3Request& request);
ResponseTask handle_head_object(const S3Request& request);
ResponseTask handle_read_object_part(const S3Request& request);

// attribute_operations.cc
ResponseTask handle_get_object_attributes(const S3Request& request);

// write_operations.cc
ResponseTask handle_put_object(const S3Request& request);
ResponseTask handle_copy_object(const S3Request& request);

// delete_operations.cc
ResponseTask handle_delete_object(const S3Request& request);
ResponseTask handle_delete_objects(const S3Request& request);

// multipart_operations.cc
ResponseTask handle_create_upload(const S3Request& request);
ResponseTask handle_upload_part(const S3Request& request);
ResponseTask handle_upload_part_copy(const S3Request& request);
ResponseTask handle_list_parts(const S3Request& request);
ResponseTask handle_complete_upload(const S3Request& request);
ResponseTask handle_abort_upload(const S3Request& request);

// The most entries in one page of any listing.
inline constexpr uint64_t kMaxPageSize = 1000;

}  // namespace reckon::gateway
