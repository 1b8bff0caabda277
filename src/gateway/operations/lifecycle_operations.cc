#include "gateway/operations/operations.h"
#include "gateway/request/bucket_access.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"
#include "http/text_encoding.h"

namespace reckon::gateway {
namespace {

// A monitor that has just started does not know the cluster time, so this asks a storage node.
Task<Result<ClusterTime>> read_cluster_time(const S3Request& request) {
  const ReadRequest read{.key = make_internal_prefix(KeySpace::Upload, /*key_hash=*/0)};
  RECKON_CO_RETURN_IF_ERROR(
      co_await request.router.read_key(request.path.pool, read, {request.services.get_timeout()}));
  co_return request.router.get_session().map_tracker.get_cluster_time(
      request.services.loop.get_time());
}

void add_lifecycle_action(XmlWriter& xml, std::string_view name, std::string_view days_name,
                          uint32_t day_count) {
  if (day_count == 0) return;
  xml.open_element(name);
  xml.add_value(days_name, day_count);
  xml.close_element();
}

}  // namespace

ResponseTask handle_get_bucket_lifecycle(const S3Request& request) {
  const std::vector<LifecycleRule>& rules = request.bucket.settings.lifecycle_rules;
  if (rules.empty()) {
    co_return make_http_error(kNoSuchLifecycleConfiguration, "bucket {:?} has no lifecycle rules",
                              request.bucket_name);
  }
  XmlWriter xml("LifecycleConfiguration");
  for (const LifecycleRule& rule : rules) {
    xml.open_element("Rule");
    xml.add_text("ID", rule.id);
    if (rule.has_filter) xml.open_element("Filter");
    xml.add_text("Prefix", rule.action.prefix);
    if (rule.has_filter) xml.close_element();
    xml.add_text("Status", rule.is_enabled ? "Enabled" : "Disabled");
    add_lifecycle_action(xml, "Expiration", "Days", rule.action.object_days);
    add_lifecycle_action(xml, "AbortIncompleteMultipartUpload", "DaysAfterInitiation",
                         rule.action.upload_days);
    xml.close_element();
  }
  co_return xml.finish_response();
}

ResponseTask handle_put_bucket_lifecycle(const S3Request& request) {
  const auto rules = (co_await request.read_document()).and_then(parse_lifecycle_document);
  RECKON_CO_RETURN_IF_ERROR(rules);
  UpdateBucketRequest update{.lifecycle_rules = *rules};
  // Existing rules can be replaced while no storage node answers.
  if (request.bucket.settings.lifecycle_rules.empty()) {
    const Result<ClusterTime> cluster_time = co_await read_cluster_time(request);
    RECKON_CO_RETURN_IF_ERROR(cluster_time);
    update.cluster_time = *cluster_time;
  }
  const Result<void> result = co_await update_bucket(request, std::move(update));
  if (has_error_code(result, ErrorCode::Unsafe)) {
    co_return make_http_error(kAccessDenied, "{}", result.error().message);
  }
  RECKON_CO_RETURN_IF_ERROR(result);
  co_return HttpResponse();
}

ResponseTask handle_delete_bucket_lifecycle(const S3Request& request) {
  RECKON_CO_RETURN_IF_ERROR(
      co_await update_bucket(request, {.lifecycle_rules = std::vector<LifecycleRule>()}));
  co_return HttpResponse{.status = 204};
}

void add_expiration_header(FieldList& headers, const S3Request& request, const ObjectStat& stat) {
  HttpTime expiry_time = stat.expiry_time ? to_http_time(*stat.expiry_time) : HttpTime::max();
  std::string_view rule_id = "expires-in";
  for (const LifecycleRule& rule : request.bucket.settings.lifecycle_rules) {
    const LifecycleAction& action = rule.action;
    if (!rule.is_enabled || action.object_days == 0 ||
        !request.path.key.starts_with(action.prefix)) {
      continue;
    }
    if (const HttpTime time = get_rule_expiry_time(stat.modified_time, action.object_days);
        time < expiry_time) {
      expiry_time = time;
      rule_id = rule.id;
    }
  }
  if (expiry_time == HttpTime::max()) return;
  headers.add_field("x-amz-expiration",
                    fmt::format(R"(expiry-date="{}", rule-id="{}")", format_http_date(expiry_time),
                                encode_percent(rule_id)));
}

}  // namespace reckon::gateway
