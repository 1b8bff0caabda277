#include "gateway/server/request_handler.h"

#include "gateway/auth/authorized_body.h"
#include "gateway/request/bucket_access.h"
#include "gateway/s3/cors.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"
#include "gateway/server/routes.h"
#include "protocol/propagation_delay.h"

namespace reckon::gateway {
namespace {

constexpr std::string_view kSignatureParameters[] = {"X-Amz-Algorithm", "X-Amz-Credential",
                                                     "X-Amz-Date",      "X-Amz-Expires",
                                                     "X-Amz-Signature", "X-Amz-SignedHeaders"};

constexpr Duration kMinDenialConfirmationTimeout = 2s;

// An absolute name, which ends in a period, denotes the same host.
std::string normalize_host_name(std::string_view name) {
  return to_lower_case(name.substr(0, name.find_last_not_of('.') + 1));
}

// Returns the bucket of a virtual-hosted request, or no text.
std::string parse_host_bucket(std::string_view host_and_port, const std::string& domain) {
  if (domain.empty()) return {};
  const std::string host = normalize_host_name(take_field(host_and_port, ':'));
  const std::string suffix = "." + normalize_host_name(domain);
  return host.ends_with(suffix) ? host.substr(0, host.size() - suffix.size()) : "";
}

S3Result<ObjectPath> parse_object_path(const HttpRequest& http, const std::string& domain) {
  std::string_view key = http.target.path;
  if (!key.starts_with('/')) return make_http_error(kInvalidUri, "the path must start with '/'");
  key.remove_prefix(1);
  std::string bucket = parse_host_bucket(http.headers.get_value("host"), domain);
  if (bucket.empty()) bucket = take_field(key, '/');
  if (key.size() > kMaxNameSize) {
    return make_http_error(kKeyTooLongError, "the key has {} bytes; the limit is {}", key.size(),
                           kMaxNameSize);
  }
  return ObjectPath{std::move(bucket), std::string(key)};
}

Resource get_resource(const ObjectPath& path) {
  if (!path.key.empty()) return Resource::Object;
  return path.pool.empty() ? Resource::Service : Resource::Bucket;
}

// Some SDKs move the x-amz-* headers into the query of a presigned URL.
void copy_parameters_to_headers(HttpRequest& http) {
  // The AWS SDK for JavaScript presigns every upload with the checksum of an empty body.
  const bool has_placeholder = http.target.query.get_value("x-amz-checksum-crc32") == "AAAAAA==";
  for (const auto& [name, value] : http.target.query) {
    if (has_placeholder &&
        (name == "x-amz-checksum-crc32" || name == "x-amz-sdk-checksum-algorithm")) {
      continue;
    }
    std::string header_name = to_lower_case(name);
    if (header_name.starts_with("x-amz-") && std::ranges::count(kSignatureParameters, name) == 0 &&
        !http.headers.contains(header_name)) {
      http.headers.add_field(std::move(header_name), value);
    }
  }
}

// Anonymous access, a token and a presigned URL serve clients that do not trust each other.
Account select_account(const Identity& identity, const HttpRequest& http,
                       std::string_view address) {
  const bool holds_secret = identity.verifier && http.headers.contains("authorization");
  return Account::create(identity.access_key ? std::string_view(identity.access_key->name) : "",
                         holds_secret ? "" : address.substr(0, address.rfind(':')));
}

// Every response shows the requesting key as the owner.
S3Result<void> check_expected_owner(const Identity& identity, const FieldList& headers) {
  for (const char* name : {"x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner"}) {
    const std::optional<std::string_view> owner = headers.find_value(name);
    if (owner && (!identity.access_key || owner != identity.access_key->name)) {
      return make_http_error(kAccessDenied, "{} is {:?}, which is not the request's access key",
                             name, *owner);
    }
  }
  return {};
}

void schedule_bodies(Services& services, const HttpRequest& http, const Identity& identity) {
  const std::string& name = services.get_user_router(identity.access_key.get()).get_user_name();
  if (!services.scheduler.detect_key_contention(name, services.loop.get_time())) return;
  http.set_transfer_gate([&services, &name](size_t size_bytes) {
    return services.bodies.wait_for_turn(name, size_bytes);
  });
}

bool creates_object(const Route& route) {
  return route.handle_request == handle_put_object || route.handle_request == handle_copy_object ||
         route.handle_request == handle_complete_upload;
}

ResponseTask execute_request(Services& services, HttpRequest& http, ByteSource& body,
                             ObjectPath path, uint64_t rebuild_number, RequestContext& context) {
  S3Result<Identity> identity = authenticate_request(
      http, services.shared.directory.get_directory(), services.loop.get_wall_time());
  RECKON_CO_RETURN_IF_ERROR(identity);
  context.key_name = get_user_name(identity->access_key.get());
  copy_parameters_to_headers(http);
  const S3Result<const Route*> found_route = find_route(http, get_resource(path));
  RECKON_CO_RETURN_IF_ERROR(found_route);
  const Route& route = **found_route;
  context.operation_name = route.operation_name;
  RECKON_CO_RETURN_IF_ERROR(check_expected_owner(*identity, http.headers));

  const Account account = select_account(*identity, http, context.peer_address);
  Reservation admission(services.shared.requests, account);
  RECKON_CO_RETURN_IF_ERROR(admission.grow_to(1));
  context.admission.emplace(std::move(admission));
  schedule_bodies(services, http, *identity);

  // Only the listings accept the parameter.
  const std::string key_prefix(
      route.resource == Resource::Object ? path.key : http.target.query.get_value("prefix"));
  const AccessGrant grant(services.loop, services.shared.directory, *identity, route.permission,
                          path.pool, key_prefix);
  AuthorizedBody authorized_body(body, grant);
  context.router = std::make_unique<TracingRouter>(
      services.get_user_router(identity->access_key.get()), context.trace_id, path.key);
  S3Request request{services, http,  authorized_body, std::move(path), std::move(*identity),
                    account,  grant, rebuild_number,  *context.router};
  if (route.handle_request == handle_create_bucket) {
    RECKON_CO_RETURN_IF_ERROR(check_permission(request, route.permission, request.path));
  } else if (route.resource != Resource::Service) {
    const S3Result<BucketInfo> bucket =
        co_await open_bucket(request, route.permission, request.path.pool, key_prefix);
    RECKON_CO_RETURN_IF_ERROR(bucket);
    request.bucket = *bucket;
  }
  RECKON_CO_RETURN_IF_ERROR(validate_version_id(http.target.query.find_value("versionId")));
  const WallTime start_time = services.loop.get_wall_time();
  S3Result<HttpResponse> response = co_await route.handle_request(request);
  if (!response) {
    // S3Error cannot tell the user's AccessDenied from that of the gateway's own key.
    HttpErrorCode& code = response.error().code;
    if (code == kServiceUnavailable && route.resource != Resource::Service && !grant.is_valid()) {
      code = kAccessDenied;
    }
    co_return response;
  }
  if (response->stream) {
    response->stream = std::make_unique<AuthorizedBody>(std::move(response->stream), grant);
  }
  // The write is later, so the header never promises too much.
  if (creates_object(route)) {
    add_expiration_header(response->headers, request, {.modified_time = start_time});
  }
  co_return response;
}

std::span<const CorsRule> find_cors_rules(const GatewayDirectory& directory,
                                          const std::string& bucket_name) {
  const auto bucket = directory.buckets.find(bucket_name);
  if (bucket == directory.buckets.end()) return {};
  return bucket->second.settings.cors_rules;
}

// Fails unless the leader confirms `directory`, which may otherwise lack a key, right or rule that
// was acknowledged before `start_time`. On a slow link that takes up to two polls, which a lease
// covers.
Task<S3Result<void>> confirm_denial(Services& services, DirectoryPointer directory,
                                    MonotonicTime start_time, std::string denial_message) {
  const DirectoryCache& cache = services.shared.directory;
  const MonotonicTime min_deadline = services.loop.get_time() + kMinDenialConfirmationTimeout;
  while (true) {
    const MonotonicTime confirmation_time = cache.get_lease().get_confirmation_time();
    if (cache.get_directory()->version != directory->version) break;
    if (has_acknowledged_changes(confirmation_time, start_time)) co_return {};
    if (services.loop.get_time() >=
        std::max(min_deadline, confirmation_time + kDirectoryLeaseDuration))
      break;
    co_await sleep_for(services.loop, kDirectoryPollInterval / 4);
  }
  co_return make_http_error(kServiceUnavailable,
                            "the gateway's keys and buckets may be outdated; by them, {}",
                            denial_message);
}

}  // namespace

ResponseTask handle_request(Services& services, HttpRequest& http, ByteSource& body,
                            RequestContext& context) {
  S3Result<ObjectPath> path = parse_object_path(http, services.shared.options.domain);
  RECKON_CO_RETURN_IF_ERROR(path);
  RECKON_CO_RETURN_IF_ERROR(co_await services.shared.directory.wait_for_lease(services.loop));
  const uint64_t rebuild_number = services.shared.directory.get_confirmed_rebuild_number();
  const MonotonicTime start_time = services.loop.get_time();
  const bool is_directory_current = has_acknowledged_changes(
      services.shared.directory.get_lease().get_confirmation_time(), start_time);
  const DirectoryPointer directory = services.shared.directory.get_directory();
  const std::span<const CorsRule> cors_rules = find_cors_rules(*directory, path->pool);
  context.cors_headers = make_cors_headers(cors_rules, http);
  const bool is_preflight = http.method == "OPTIONS";
  S3Result<HttpResponse> result;
  if (is_preflight) {
    context.operation_name = "Preflight";
    result = answer_preflight(cors_rules, http);
  } else {
    result =
        co_await execute_request(services, http, body, std::move(*path), rebuild_number, context);
  }
  const Result<void> rebuild_check = services.shared.directory.check_rebuild_number(
      rebuild_number, services.client.get_map_stamp().epoch);
  // Nodes themselves check the key of a write.
  if (http.method == "GET" || http.method == "HEAD") RECKON_CO_RETURN_IF_ERROR(rebuild_check);
  if (!is_directory_current && !result && result.error().code.http_status == 403) {
    const S3Result<void> denial =
        co_await confirm_denial(services, directory, start_time, result.error().message);
    if (!denial) result = forward_error(denial);
  }
  if (is_preflight) co_return result;
  for (const auto& [name, value] : context.cors_headers) {
    if (result) {
      result->headers.add_field(name, value);
    } else {
      result.error().headers.emplace_back(name, value);
    }
  }
  co_return result;
}

HttpResponse make_error_response(const S3Error& error, std::string_view request_id,
                                 std::string_view path) {
  XmlWriter xml("Error", "");
  xml.add_text("Code", error.code.name);
  xml.add_text("Message", error.message);
  if (!path.empty()) xml.add_text("Resource", path);
  xml.add_text("RequestId", request_id);
  HttpResponse response = xml.finish_response();
  response.status = error.code.http_status;
  for (const auto& [name, value] : error.headers) response.headers.add_field(name, value);
  return response;
}

}  // namespace reckon::gateway
