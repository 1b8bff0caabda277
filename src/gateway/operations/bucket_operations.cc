#include <absl/strings/ascii.h>

#include "client/multipart.h"
#include "gateway/auth/bucket_access.h"
#include "gateway/operations/operations.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"
#include "protocol/admin_messages.h"

namespace reckon::gateway {
namespace {

S3Result<void> validate_bucket_name(std::string_view name) {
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

Task<Result<void>> abort_all_uploads(Services& services, const std::string& pool) {
  RequestRouter& router = services.client.get_router();
  const auto uploads = co_await list_uploads(router, pool, "", services.get_timeout());
  RECKON_CO_RETURN_IF_ERROR(uploads);
  for (const ListedUpload& listed : *uploads) {
    const Result<void> result =
        co_await abort_upload(router, listed.upload, services.get_timeout());
    if (!has_error_code(result, ErrorCode::NotFound)) RECKON_CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

void add_owner(XmlWriter& xml, const S3Request& request) {
  xml.open_element("Owner");
  xml.add_text("ID", request.identity.access_key->name);
  xml.close_element();
}

}  // namespace

ResponseTask handle_list_buckets(const S3Request& request) {
  if (!request.identity.access_key) {
    co_return make_http_error(kAccessDenied, "the request has no credentials");
  }
  XmlWriter xml("ListAllMyBucketsResult");
  add_owner(xml, request);
  xml.open_element("Buckets");
  const DirectoryPointer directory = request.services.shared.directory.get_directory();
  for (const auto& [name, cached_bucket] : directory->buckets) {
    if (!name.starts_with(request.get_parameter("prefix")) ||
        !request.identity.has_permission(Permission::Inspect, name, "")) {
      continue;
    }
    const S3Result<BucketInfo> bucket = co_await find_bucket(request.services, name);
    if (!bucket && bucket.error().code == kNoSuchBucket) continue;
    RECKON_CO_RETURN_IF_ERROR(bucket);
    xml.open_element("Bucket");
    xml.add_text("Name", name);
    xml.add_text("CreationDate", format_iso_date(bucket->settings.creation_time));
    xml.close_element();
  }
  co_return xml.finish_response();
}

ResponseTask handle_create_bucket(const S3Request& request) {
  Services& services = request.services;
  const std::string& name = request.bucket_name;
  const auto is_public = parse_public_access(request);
  RECKON_CO_RETURN_IF_ERROR(is_public);
  RECKON_CO_RETURN_IF_ERROR(
      (co_await request.read_document()).and_then(validate_bucket_configuration));
  const S3Result<BucketInfo> existing = co_await find_bucket(services, name);
  if (existing) co_return make_http_error(kBucketAlreadyOwnedByYou, "bucket {:?} exists", name);
  if (existing.error().code != kNoSuchBucket) co_return forward_error(existing);
  RECKON_CO_RETURN_IF_ERROR(validate_bucket_name(name));

  UpdateBucketRequest update{.creation_time = services.loop.get_wall_time(),
                             .is_public = is_public->value_or(false),
                             .is_deleted = false};
  const DirectoryPointer directory = services.shared.directory.get_directory();
  if (const auto deleted = directory->buckets.find(name); deleted != directory->buckets.end()) {
    update.pool = deleted->second.pool;
  } else {
    const GatewayOptions& options = services.shared.options;
    const auto pool = co_await services.leader.call_leader(
        CreatePoolRequest{name, options.bucket_pg_count, options.bucket_replica_count},
        {services.get_timeout()});
    RECKON_CO_RETURN_IF_ERROR(pool);
    update.pool = pool->body.id;
  }
  RECKON_CO_RETURN_IF_ERROR(co_await update_bucket(services, update));
  HttpResponse response;
  response.headers.add_field("Location", "/" + name);
  co_return response;
}

ResponseTask handle_head_bucket(const S3Request& /*request*/) { co_return HttpResponse(); }

// No concurrent put is lost, because find_bucket() restores a deleted bucket that has objects.
ResponseTask handle_delete_bucket(const S3Request& request) {
  Services& services = request.services;
  const std::string& name = request.bucket_name;
  const auto& [pool, settings] = request.bucket;
  const auto not_empty_error = make_http_error(kBucketNotEmpty, "bucket {:?} has objects", name);
  const Result<bool> is_in_use = co_await has_objects(services, name);
  RECKON_CO_RETURN_IF_ERROR(is_in_use);
  if (*is_in_use) co_return not_empty_error;

  RECKON_CO_RETURN_IF_ERROR(co_await update_bucket(services, {.pool = pool, .is_deleted = true}));
  const S3Result<BucketInfo> restored = co_await find_bucket(services, name);
  if (restored) co_return not_empty_error;
  if (restored.error().code != kNoSuchBucket) co_return forward_error(restored);

  if (settings.is_public) {
    RECKON_CO_RETURN_IF_ERROR(co_await update_bucket(services, {.pool = pool, .is_public = false}));
  }
  RECKON_CO_RETURN_IF_ERROR(co_await abort_all_uploads(services, name));
  co_return HttpResponse{.status = 204};
}

ResponseTask handle_get_bucket_location(const S3Request& /*request*/) {
  co_return XmlWriter("LocationConstraint").finish_response();
}

ResponseTask handle_get_bucket_acl(const S3Request& request) {
  XmlWriter xml("AccessControlPolicy");
  add_owner(xml, request);
  xml.open_element("AccessControlList",
                   R"( xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance")");
  const auto add_grant = [&](const char* attributes, const char* field, std::string_view grantee,
                             const char* permission) {
    xml.open_element("Grant");
    xml.open_element("Grantee", attributes);
    xml.add_text(field, grantee);
    xml.close_element();
    xml.add_text("Permission", permission);
    xml.close_element();
  };
  add_grant(R"( xsi:type="CanonicalUser")", "ID", request.identity.access_key->name,
            "FULL_CONTROL");
  if (request.bucket.settings.is_public) {
    add_grant(R"( xsi:type="Group")", "URI", "http://acs.amazonaws.com/groups/global/AllUsers",
              "READ");
  }
  co_return xml.finish_response();
}

ResponseTask handle_put_bucket_acl(const S3Request& request) {
  const auto is_public = parse_public_access(request);
  RECKON_CO_RETURN_IF_ERROR(is_public);
  if (!is_public->has_value() || request.http.body_size != 0) {
    co_return make_http_error(kNotImplemented,
                              "only x-amz-acl: private or public-read is supported");
  }
  RECKON_CO_RETURN_IF_ERROR(co_await update_bucket(
      request.services, {.pool = request.bucket.pool, .is_public = *is_public}));
  co_return HttpResponse();
}

}  // namespace reckon::gateway
