#include "gateway/operations/operations.h"
#include "gateway/request/bucket_access.h"
#include "gateway/s3/cors.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"

namespace reckon::gateway {

ResponseTask handle_get_bucket_cors(const S3Request& request) {
  const std::vector<CorsRule>& rules = request.bucket.settings.cors_rules;
  if (rules.empty()) {
    co_return make_http_error(kNoSuchCorsConfiguration, "bucket {:?} has no CORS rules",
                              request.bucket_name);
  }
  XmlWriter xml("CORSConfiguration");
  for (const CorsRule& rule : rules) {
    xml.open_element("CORSRule");
    if (!rule.id.empty()) xml.add_text("ID", rule.id);
    for (const std::string& origin : rule.origins) xml.add_text("AllowedOrigin", origin);
    for (const std::string& method : rule.methods) xml.add_text("AllowedMethod", method);
    for (const std::string& name : rule.allowed_headers) xml.add_text("AllowedHeader", name);
    for (const std::string& name : rule.exposed_headers) xml.add_text("ExposeHeader", name);
    if (rule.max_age_seconds) xml.add_value("MaxAgeSeconds", *rule.max_age_seconds);
    xml.close_element();
  }
  co_return xml.finish_response();
}

ResponseTask handle_put_bucket_cors(const S3Request& request) {
  const auto rules = (co_await request.read_document()).and_then(parse_cors_document);
  RECKON_CO_RETURN_IF_ERROR(rules);
  for (const CorsRule& rule : *rules) RECKON_CO_RETURN_IF_ERROR(validate_cors_rule(rule));
  RECKON_CO_RETURN_IF_ERROR(co_await update_bucket(request, {.cors_rules = *rules}));
  co_return HttpResponse();
}

ResponseTask handle_delete_bucket_cors(const S3Request& request) {
  RECKON_CO_RETURN_IF_ERROR(
      co_await update_bucket(request, {.cors_rules = std::vector<CorsRule>()}));
  co_return HttpResponse{.status = 204};
}

}  // namespace reckon::gateway
