#include "gateway/operations/operations.h"
#include "gateway/request/bucket_access.h"
#include "gateway/s3/bucket_policy.h"
#include "map/feature_level.h"

namespace reckon::gateway {
namespace {

// A leader of an earlier release would accept the request, and ignore the policy.
Task<S3Result<void>> check_policy_support(Services& services) {
  const auto is_supported = [&] {
    const MapPointer map = services.client.get_map();
    return map && map->get_feature_level() >= kRelease05FeatureLevel;
  };
  if (is_supported()) co_return {};
  const Future<Result<void>> refresh;
  services.client.refresh_map(services.get_timeout(), refresh.get_callback());
  RECKON_CO_RETURN_IF_ERROR(co_await refresh);
  if (is_supported()) co_return {};
  co_return make_http_error(kNotImplemented, "a bucket policy needs `reckon cluster finalize`");
}

}  // namespace

ResponseTask handle_get_bucket_policy(const S3Request& request) {
  const std::optional<BucketPolicy>& policy = request.bucket.settings.policy;
  if (!policy)
    co_return make_http_error(kNoSuchBucketPolicy, "bucket {:?} has no policy",
                              request.bucket_name);
  HttpResponse response{.text = policy->document};
  response.headers.add_field("Content-Type", "application/json");
  co_return response;
}

ResponseTask handle_put_bucket_policy(const S3Request& request) {
  const S3Result<std::string> document = co_await request.read_document();
  RECKON_CO_RETURN_IF_ERROR(document);
  const S3Result<BucketPolicy> policy = parse_bucket_policy(*document, request.bucket_name);
  RECKON_CO_RETURN_IF_ERROR(policy);
  RECKON_CO_RETURN_IF_ERROR(co_await check_policy_support(request.services));
  RECKON_CO_RETURN_IF_ERROR(co_await update_bucket(request, {.policy = *policy}));
  co_return HttpResponse{.status = 204};
}

ResponseTask handle_delete_bucket_policy(const S3Request& request) {
  RECKON_CO_RETURN_IF_ERROR(co_await update_bucket(request, {.policy = BucketPolicy()}));
  co_return HttpResponse{.status = 204};
}

}  // namespace reckon::gateway
