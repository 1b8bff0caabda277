#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include "gateway/operations/operations.h"
#include "gateway/request/bucket_access.h"
#include "gateway/request/object_stream.h"
#include "gateway/request/public_access.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"
#include "protocol/admin_messages.h"

namespace reckon::gateway {
namespace {

// GetBucketLocation's empty answer stands for this region.
constexpr const char* kRegion = "us-east-1";
constexpr uint64_t kMaxBucketPageSize = 10'000;

S3Result<void> validate_bucket_features(const FieldList& headers) {
  if (to_lower_case(headers.find_value("x-amz-bucket-object-lock-enabled").value_or("false")) !=
      "false") {
    return make_http_error(kNotImplemented, "object lock is not supported");
  }
  // Objects have no owner apart from their bucket, so these two mean the same.
  const std::string_view ownership =
      headers.find_value("x-amz-object-ownership").value_or("ObjectWriter");
  if (ownership == "ObjectWriter" || ownership == "BucketOwnerPreferred") return {};
  return make_http_error(kNotImplemented, "x-amz-object-ownership {:?} is not supported",
                         ownership);
}

S3Result<void> validate_bucket_name(const std::string& name) {
  if (in_addr address{};
      name.find("..") != std::string::npos || ::inet_pton(AF_INET, name.c_str(), &address) == 1) {
    return make_http_error(kInvalidBucketName,
                           "the bucket name {:?} has adjacent periods or is an IP address", name);
  }
  const auto is_alphanumeric = [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character);
  };
  const auto is_allowed = [&](char character) {
    return is_alphanumeric(character) || character == '-' || character == '.';
  };
  if (name.size() >= 3 && name.size() <= 63 && is_alphanumeric(name.front()) &&
      is_alphanumeric(name.back()) && std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_http_error(
      kInvalidBucketName,
      "a bucket name has 3 to 63 lower-case letters, digits, and inner '-' or '.', unlike {:?}",
      name);
}

}  // namespace

ResponseTask handle_list_buckets(const S3Request& request) {
  if (!request.identity.access_key) {
    co_return make_http_error(kAccessDenied, "the request has no credentials");
  }
  RECKON_CO_RETURN_IF_ERROR(co_await wait_for_current_directory(request.services));
  S3Result<uint64_t> remaining_count =
      request.parse_integer_parameter("max-buckets", kMaxBucketPageSize);
  if (remaining_count.value_or(0) == 0 || *remaining_count > kMaxBucketPageSize) {
    co_return make_http_error(kInvalidArgument, "max-buckets must be from 1 to {}",
                              kMaxBucketPageSize);
  }
  XmlWriter xml("ListAllMyBucketsResult");
  xml.add_user("Owner", request.identity.access_key->name);
  const FieldList& query = request.http.target.query;
  if (const auto prefix = query.find_value("prefix")) xml.add_text("Prefix", *prefix);
  xml.open_element("Buckets");
  if (query.find_value("bucket-region").value_or(kRegion) != kRegion)
    co_return xml.finish_response();
  const DirectoryPointer directory = request.services.shared.directory.get_directory();
  for (const auto& [name, bucket] : directory->buckets) {
    if (bucket.settings.is_deleted || !name.starts_with(request.get_parameter("prefix")) ||
        name < request.get_parameter("continuation-token") ||
        !request.identity.has_permission(Permission::Inspect, name, "")) {
      continue;
    }
    if ((*remaining_count)-- == 0) {
      xml.close_element();
      xml.add_text("ContinuationToken", name);
      break;
    }
    xml.open_element("Bucket");
    xml.add_text("Name", name);
    xml.add_text("CreationDate", format_iso_date(bucket.settings.creation_time));
    xml.add_text("BucketRegion", kRegion);
    xml.close_element();
  }
  co_return xml.finish_response();
}

ResponseTask handle_create_bucket(const S3Request& request) {
  Services& services = request.services;
  const std::string& name = request.bucket_name;
  const auto is_public = parse_public_access(request);
  RECKON_CO_RETURN_IF_ERROR(is_public);
  RECKON_CO_RETURN_IF_ERROR(validate_bucket_features(request.http.headers));
  RECKON_CO_RETURN_IF_ERROR(
      (co_await request.read_document()).and_then(validate_bucket_configuration));
  // A pool from `reckon pool create` need not have a valid bucket name.
  if (!services.shared.directory.get_directory()->buckets.contains(name)) {
    RECKON_CO_RETURN_IF_ERROR(validate_bucket_name(name));
  }

  if (const S3Result<void> right = check_right_to_publish(request); *is_public == true && !right) {
    // Before an upload, rclone tries to create the bucket with the ACL of the objects.
    if (!co_await find_bucket(services, name)) co_return forward_error(right);
    co_return make_http_error(kBucketAlreadyOwnedByYou, "bucket {:?} exists", name);
  }

  const GatewayOptions& options = services.shared.options;
  const Result<void> result = co_await change_bucket(
      request, CreatePoolRequest{.name = name,
                                 .pg_count = options.bucket_pg_count,
                                 .replica_count = options.bucket_replica_count,
                                 .bucket = BucketSettings{services.loop.get_wall_time(),
                                                          is_public->value_or(false)}});
  if (has_error_code(result, ErrorCode::NoSpace)) {
    co_return make_http_error(kTooManyBuckets, "{}", result.error().message);
  }
  RECKON_CO_RETURN_IF_ERROR(result);
  HttpResponse response;
  response.headers.add_field("Location", "/" + name);
  co_return response;
}

// The directory may be outdated, but only a pool that exists answers a read, even without monitors.
ResponseTask handle_head_bucket(const S3Request& request) {
  const Result<ObjectStat> stat =
      co_await stat_object(request, {request.path.pool, request.bucket_name});
  if (!has_error_code(stat, ErrorCode::NotFound)) RECKON_CO_RETURN_IF_ERROR(stat);
  HttpResponse response;
  response.headers.add_field("x-amz-bucket-region", kRegion);
  response.headers.add_field("x-amz-access-point-alias", "false");
  co_return response;
}

ResponseTask handle_delete_bucket(const S3Request& request) {
  const Result<void> result =
      co_await change_bucket(request, DeleteBucketRequest{request.bucket.pool});
  if (has_error_code(result, ErrorCode::Unsafe)) {
    co_return make_http_error(kBucketNotEmpty, "bucket {:?} has objects", request.bucket_name);
  }
  if (has_error_code(result, ErrorCode::ConditionFailed)) {
    co_return make_http_error(kAccessDenied,
                              "bucket {:?} is protected against deletion, or has a quota",
                              request.bucket_name);
  }
  RECKON_CO_RETURN_IF_ERROR(result);
  co_return HttpResponse{.status = 204};
}

ResponseTask handle_get_bucket_location(const S3Request& /*request*/) {
  co_return XmlWriter("LocationConstraint").finish_response();
}

// Versioning has never been enabled.
ResponseTask handle_get_bucket_versioning(const S3Request& /*request*/) {
  co_return XmlWriter("VersioningConfiguration").finish_response();
}

}  // namespace reckon::gateway
