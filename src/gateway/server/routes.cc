#include "gateway/server/routes.h"

#include <set>

namespace reckon::gateway {
namespace {

using Patterns = Route::Patterns;
using enum Resource;
using enum Permission;

// Other headers belong to HTTP, proxies or browsers, and do not change what a request means.
const Patterns kCheckedHeaders{"x-amz-*", "if-*", "content-range"};
const Patterns kCommonHeaders{
    "x-amz-date", "x-amz-content-sha256", "x-amz-user-agent",    "x-amz-api-version",
    "x-amz-te",   "x-amz-cf-id",          "x-amz-request-payer", "x-amz-expected-bucket-owner"};
// These describe a response, or the object at another store. Migration tools repeat them.
const Patterns kResponseHeaders{
    "x-amz-tagging-count", "x-amz-missing-meta",       "x-amz-mp-parts-count",
    "x-amz-expiration",    "x-amz-request-id",         "x-amz-id-2",
    "x-amz-version-id",    "x-amz-replication-status", "x-amz-restore"};
const Patterns kCommonParameters{"x-id", "X-Amz-*", "x-amz-*"};

// A read accepts any other parameter, because CDNs and players add their own.
const Patterns kUnsupportedReadParameters{"acl",     "annotation", "attributes", "legal-hold",
                                          "restore", "retention",  "select",     "tagging",
                                          "torrent", "uploadId",   "uploads"};

const Patterns kReadHeaders{"if-*", "x-amz-checksum-mode"};
const Patterns kWriteConditions{"if-match", "if-none-match"};
const Patterns kSettings{"x-amz-meta-*", "x-amz-acl", "x-amz-storage-class", "x-amz-tagging",
                         "x-amz-website-redirect-location"};
const Patterns kChecksums{
    "x-amz-checksum-crc32", "x-amz-checksum-crc32c",        "x-amz-checksum-crc64nvme",
    "x-amz-checksum-sha1",  "x-amz-checksum-sha256",        "x-amz-sdk-checksum-algorithm",
    "x-amz-trailer",        "x-amz-decoded-content-length", "x-amz-checksum-md5"};
const Patterns kCopyConditions{"x-amz-copy-source-if-*", "x-amz-source-expected-bucket-owner"};
// Its only value, RestoreStatus, concerns archived objects.
const Patterns kListHeaders{"x-amz-optional-object-attributes"};

// The first match applies.
// clang-format off
const std::vector<Route> kRoutes{
    {"ListParts", "GET", Object, {"uploadId"}, handle_list_parts, Write,
     {"max-parts", "part-number-marker"}},
    {"GetObjectTagging", "GET", Object, {"tagging"}, handle_get_object_tagging, ReadSettings,
     {"versionId"}},
    {"PutObjectTagging", "PUT", Object, {"tagging"}, handle_put_object_tagging, Delete,
     {"versionId"}, {kChecksums}},
    {"DeleteObjectTagging", "DELETE", Object, {"tagging"}, handle_delete_object_tagging, Delete,
     {"versionId"}},
    {"GetObjectAcl", "GET", Object, {"acl"}, handle_get_object_acl, ReadSettings, {"versionId"}},
    {"PutObjectAcl", "PUT", Object, {"acl"}, handle_put_object_acl, ReadDelete,
     {"versionId"}, {kChecksums, {"x-amz-acl"}}},
    {"GetObjectAttributes", "GET", Object, {"attributes"}, handle_get_object_attributes, Read,
     {"versionId"}, {{"x-amz-object-attributes", "x-amz-max-parts", "x-amz-part-number-marker"}}},
    {"GetObject", "GET", Object, {"partNumber"}, handle_read_object_part, Read,
     {"*"}, {kReadHeaders}},
    {"HeadObject", "HEAD", Object, {"partNumber"}, handle_read_object_part, Read,
     {"*"}, {kReadHeaders}},
    {"GetObject", "GET", Object, {}, handle_get_object, Read, {"*"}, {kReadHeaders}},
    {"HeadObject", "HEAD", Object, {}, handle_head_object, Read, {"*"}, {kReadHeaders}},
    {"UploadPartCopy", "PUT", Object, {"uploadId", "x-amz-copy-source"}, handle_upload_part_copy,
     Write, {"partNumber"}, {kCopyConditions, {"x-amz-copy-source-range"}}},
    {"UploadPart", "PUT", Object, {"uploadId"}, handle_upload_part, Write,
     {"partNumber"}, {kChecksums}},
    {"CopyObject", "PUT", Object, {"x-amz-copy-source"}, handle_copy_object, Write,
     {}, {kCopyConditions, kSettings, kWriteConditions, kResponseHeaders,
          {"x-amz-metadata-directive", "x-amz-tagging-directive", "x-amz-checksum-algorithm",
           "x-amz-object-annotation-directive"}}},
    {"PutObject", "PUT", Object, {}, handle_put_object, Write,
     {}, {kChecksums, kSettings, kWriteConditions, kResponseHeaders}},
    {"CreateMultipartUpload", "POST", Object, {"uploads"}, handle_create_upload, Write,
     {}, {kSettings, kResponseHeaders, {"x-amz-checksum-algorithm", "x-amz-checksum-type"}}},
    {"CompleteMultipartUpload", "POST", Object, {"uploadId"}, handle_complete_upload, Write,
     {}, {kWriteConditions, kChecksums, {"x-amz-checksum-type", "x-amz-mp-object-size"}}},
    {"AbortMultipartUpload", "DELETE", Object, {"uploadId"}, handle_abort_upload, Write},
    {"DeleteObject", "DELETE", Object, {}, handle_delete_object, Delete,
     {"versionId"}, {{"if-match"}}},

    {"ListObjectsV2", "GET", Bucket, {"list-type"}, handle_list_objects_v2, List,
     {"prefix", "delimiter", "encoding-type", "max-keys", "start-after", "continuation-token",
      "fetch-owner"}, {kListHeaders}},
    {"ListMultipartUploads", "GET", Bucket, {"uploads"}, handle_list_uploads, ReadWrite,
     {"prefix", "delimiter", "encoding-type", "max-uploads", "key-marker", "upload-id-marker"}},
    {"ListObjectVersions", "GET", Bucket, {"versions"}, handle_list_object_versions, List,
     {"prefix", "delimiter", "encoding-type", "max-keys", "key-marker", "version-id-marker"},
     {kListHeaders}},
    {"GetBucketVersioning", "GET", Bucket, {"versioning"}, handle_get_bucket_versioning, Inspect},
    {"GetBucketCors", "GET", Bucket, {"cors"}, handle_get_bucket_cors, Manage},
    {"PutBucketCors", "PUT", Bucket, {"cors"}, handle_put_bucket_cors, Manage, {}, {kChecksums}},
    {"DeleteBucketCors", "DELETE", Bucket, {"cors"}, handle_delete_bucket_cors, Manage},
    {"GetBucketLifecycleConfiguration", "GET", Bucket, {"lifecycle"}, handle_get_bucket_lifecycle,
     Manage},
    {"PutBucketLifecycleConfiguration", "PUT", Bucket, {"lifecycle"}, handle_put_bucket_lifecycle,
     Manage, {}, {kChecksums}},
    {"DeleteBucketLifecycle", "DELETE", Bucket, {"lifecycle"}, handle_delete_bucket_lifecycle,
     Manage},
    {"GetBucketPolicy", "GET", Bucket, {"policy"}, handle_get_bucket_policy, Manage},
    {"PutBucketPolicy", "PUT", Bucket, {"policy"}, handle_put_bucket_policy, Publish,
     {}, {kChecksums, {"x-amz-confirm-remove-self-bucket-access"}}},
    {"DeleteBucketPolicy", "DELETE", Bucket, {"policy"}, handle_delete_bucket_policy, Manage},
    {"GetBucketLocation", "GET", Bucket, {"location"}, handle_get_bucket_location, Inspect},
    {"GetBucketAcl", "GET", Bucket, {"acl"}, handle_get_bucket_acl, Manage},
    {"ListObjects", "GET", Bucket, {}, handle_list_objects, List,
     {"prefix", "delimiter", "encoding-type", "max-keys", "marker"}, {kListHeaders}},
    {"HeadBucket", "HEAD", Bucket, {}, handle_head_bucket, Inspect},
    {"PutBucketAcl", "PUT", Bucket, {"acl"}, handle_put_bucket_acl, Manage,
     {}, {kChecksums, {"x-amz-acl"}}},
    {"CreateBucket", "PUT", Bucket, {}, handle_create_bucket, Manage,
     {}, {{"x-amz-acl", "x-amz-bucket-object-lock-enabled", "x-amz-object-ownership"}}},
    {"DeleteObjects", "POST", Bucket, {"delete"}, handle_delete_objects, DeleteAny,
     {}, {kChecksums}},
    {"DeleteBucket", "DELETE", Bucket, {}, handle_delete_bucket, Manage},

    {"ListBuckets", "GET", Service, {}, handle_list_buckets, Inspect,
     {"prefix", "max-buckets", "continuation-token", "bucket-region"}},
};
// clang-format on

bool matches_pattern(std::string_view name, const Patterns& patterns) {
  return std::ranges::any_of(patterns, [&](std::string_view pattern) {
    return pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1))
                                  : name == pattern;
  });
}

S3Result<void> check_features(const HttpRequest& request, const Route& route) {
  const bool is_object_read = std::ranges::count(route.parameters, "*") > 0;
  for (const auto& [name, value] : request.target.query) {
    const bool is_listed = matches_pattern(name, route.selectors) ||
                           matches_pattern(name, route.parameters) ||
                           matches_pattern(name, kCommonParameters);
    if (!is_listed || (is_object_read && matches_pattern(name, kUnsupportedReadParameters))) {
      return make_http_error(kNotImplemented, "the subresource or parameter {:?} is not supported",
                             name);
    }
  }
  for (const auto& [name, value] : request.headers) {
    const auto matches_name = std::bind_front(matches_pattern, std::string_view(name));
    if (matches_name(kCheckedHeaders) && !matches_name(kCommonHeaders) &&
        !matches_name(route.selectors) && std::ranges::none_of(route.headers, matches_name)) {
      return make_http_error(kNotImplemented, "{} does not support the header {:?}",
                             route.operation_name, name);
    }
  }
  return {};
}

}  // namespace

S3Result<const Route*> find_route(const HttpRequest& request, Resource resource) {
  const auto is_present = [&](std::string_view name) {
    return (name.starts_with("x-amz-") ? request.headers : request.target.query).contains(name);
  };
  for (const Route& route : kRoutes) {
    if (route.resource == resource && route.method == request.method &&
        std::ranges::all_of(route.selectors, is_present)) {
      return check_features(request, route).map([&] { return &route; });
    }
  }
  auto error = make_http_error(request.method == "POST" ? kNotImplemented : kMethodNotAllowed,
                               "this {} request is not supported", request.method);
  std::set<std::string_view> methods;
  for (const Route& route : kRoutes) {
    if (route.resource == resource) methods.insert(route.method);
  }
  error.value().headers = {{"Allow", fmt::format("{}", fmt::join(methods, ", "))}};
  return error;
}

}  // namespace reckon::gateway
