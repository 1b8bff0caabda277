#include "gateway/operations/operations.h"
#include "gateway/request/bucket_access.h"
#include "gateway/request/object_writing.h"
#include "gateway/request/public_access.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"

namespace reckon::gateway {
namespace {

HttpResponse make_acl_response(const S3Request& request, bool is_public) {
  const std::string& owner_name = request.identity.access_key->name;
  XmlWriter xml("AccessControlPolicy");
  xml.add_user("Owner", owner_name);
  xml.open_element("AccessControlList",
                   R"( xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance")");
  xml.open_element("Grant");
  xml.add_user("Grantee", owner_name, R"( xsi:type="CanonicalUser")");
  xml.add_text("Permission", "FULL_CONTROL");
  xml.close_element();
  if (is_public) {
    xml.open_element("Grant");
    xml.open_element("Grantee", R"( xsi:type="Group")");
    xml.add_text("URI", kAllUsersUri);
    xml.close_element();
    xml.add_text("Permission", "READ");
  }
  return xml.finish_response();
}

// Returns whether the ACL in the header or the body is public.
Task<S3Result<bool>> read_requested_acl(const S3Request& request) {
  const auto is_public = parse_public_access(request);
  RECKON_CO_RETURN_IF_ERROR(is_public);
  const S3Result<std::string> document = co_await request.read_document();
  RECKON_CO_RETURN_IF_ERROR(document);
  if (request.http.headers.contains(kAclName) != document->empty()) {
    co_return make_http_error(kInvalidRequest, "the request needs either x-amz-acl or a body");
  }
  if (document->empty()) co_return is_public->value_or(false);
  co_return parse_acl_document(*document, request.identity.access_key->name);
}

}  // namespace

ResponseTask handle_get_bucket_acl(const S3Request& request) {
  co_return make_acl_response(request, request.bucket.settings.is_public);
}

ResponseTask handle_put_bucket_acl(const S3Request& request) {
  const S3Result<bool> is_public = co_await read_requested_acl(request);
  RECKON_CO_RETURN_IF_ERROR(is_public);
  if (*is_public) RECKON_CO_RETURN_IF_ERROR(check_right_to_publish(request));
  RECKON_CO_RETURN_IF_ERROR(co_await update_bucket(request, {.is_public = *is_public}));
  co_return HttpResponse();
}

ResponseTask handle_get_object_acl(const S3Request& request) {
  const Result<ObjectStat> stat = co_await stat_object(request, request.path);
  RECKON_CO_RETURN_IF_ERROR(stat);
  co_return make_acl_response(request,
                              is_key_public(request) && !is_private_object(stat->metadata));
}

ResponseTask handle_put_object_acl(const S3Request& request) {
  const S3Result<bool> is_public = co_await read_requested_acl(request);
  RECKON_CO_RETURN_IF_ERROR(is_public);
  if (*is_public) RECKON_CO_RETURN_IF_ERROR(check_bucket_is_public(request));
  RECKON_CO_RETURN_IF_ERROR(co_await (*is_public ? set_metadata_entry(request, kAclName, "")
                                                 : edit_metadata(request, mark_object_private)));
  co_return HttpResponse();
}

}  // namespace reckon::gateway
