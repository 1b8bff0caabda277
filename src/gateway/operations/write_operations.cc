#include "gateway/operations/operations.h"
#include "gateway/payload/object_writing.h"

namespace reckon::gateway {
namespace {

// `etags` is what `options.if_version` was derived from.
Task<S3Result<void>> store_object(const S3Request& request, PayloadReader& payload,
                                  PutOptions options, std::optional<std::string_view> etags) {
  Metadata metadata = std::exchange(options.metadata, {});
  StreamWriter writer(request.services.client.get_router(), request.path, std::move(options));
  RECKON_CO_RETURN_IF_ERROR(co_await write_payload(payload, writer));
  const PayloadDigests& digests = payload.get_digests();
  if (digests.checksum) metadata.insert(*digests.checksum);
  Result<Version> version = co_await writer.finish({std::move(metadata), digests.md5_hex});
  co_return co_await check_mutation(request, request.path, etags, std::move(version));
}

Task<S3Result<PutOptions>> prepare_put(const S3Request& request) {
  S3Result<Metadata> metadata = parse_object_settings(request);
  RECKON_CO_RETURN_IF_ERROR(metadata);
  S3Result<PutOptions> options = co_await resolve_write_conditions(request);
  if (options) options->metadata = std::move(*metadata);
  co_return options;
}

}  // namespace

ResponseTask handle_put_object(const S3Request& request) {
  S3Result<PayloadReader> payload = open_upload_payload(request);
  RECKON_CO_RETURN_IF_ERROR(payload);
  S3Result<PutOptions> options = co_await prepare_put(request);
  RECKON_CO_RETURN_IF_ERROR(options);
  RECKON_CO_RETURN_IF_ERROR(co_await store_object(request, *payload, std::move(*options),
                                                  request.http.headers.find_value("if-match")));
  co_return make_upload_response(payload->get_digests());
}

ResponseTask handle_copy_object(const S3Request& request) {
  const std::string_view directive =
      request.http.headers.find_value("x-amz-metadata-directive").value_or("COPY");
  if (directive != "COPY" && directive != "REPLACE") {
    co_return make_http_error(
        kInvalidArgument, "x-amz-metadata-directive must be COPY or REPLACE, not {:?}", directive);
  }
  S3Result<PutOptions> options = co_await prepare_put(request);
  RECKON_CO_RETURN_IF_ERROR(options);
  S3Result<CopySource> source = co_await open_copy_source(request);
  RECKON_CO_RETURN_IF_ERROR(source);
  if (directive == "COPY") options->metadata = source->object.stat.metadata;

  std::optional<std::string_view> etags = request.http.headers.find_value("if-match");
  if (source->path.pool == request.path.pool && source->path.key == request.path.key) {
    if (directive == "COPY") {
      co_return make_http_error(kInvalidRequest,
                                "a copy onto itself needs x-amz-metadata-directive: REPLACE");
    }
    if (options->if_absent) co_return make_http_error(kPreconditionFailed, "the object exists");
    // A change of metadata must not restore the old content over a concurrent write.
    options->if_version = options->if_version.value_or(source->object.stat.version);
    etags = etags.value_or("*");
  }
  RECKON_CO_RETURN_IF_ERROR(
      co_await store_object(request, source->payload, std::move(*options), etags));
  co_return make_copy_response(request, "CopyObjectResult", source->payload.get_digests());
}

}  // namespace reckon::gateway
