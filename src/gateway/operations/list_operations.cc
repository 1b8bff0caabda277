#include "client/key_lister.h"
#include "client/upload_lister.h"
#include "gateway/operations/operations.h"
#include "gateway/request/object_headers.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"

namespace reckon::gateway {
namespace {

// The parameters and elements that the listings have in common.
class Listing : public XmlWriter {
 public:
  struct Names {
    const char* root_element;
    const char* limit_parameter;
    const char* limit_element;
  };

  static S3Result<Listing> open(const S3Request& request, const Names& names) {
    const std::string encoding = request.get_parameter("encoding-type");
    if (!encoding.empty() && encoding != "url") {
      return make_http_error(kInvalidArgument, "encoding-type must be \"url\", not {:?}", encoding);
    }
    const S3Result<uint64_t> limit =
        request.parse_integer_parameter(names.limit_parameter, kMaxPageSize);
    RECKON_RETURN_IF_ERROR(limit);
    return Listing(request, names, std::min(*limit, kMaxPageSize));
  }

  const ListOptions& get_options() const { return options_; }

  void add_key(std::string_view name, std::string_view key) {
    if (!uses_url_encoding_ && !is_xml_text(key)) {
      status_ = make_http_error(
          kInvalidArgument, "XML cannot represent the key {:?}; list with encoding-type=url", key);
    }
    add_text(name, uses_url_encoding_ ? encode_percent(key, "/") : key);
  }

  void add_common_prefixes(const std::vector<std::string>& prefixes) {
    for (const std::string& prefix : prefixes) {
      open_element("CommonPrefixes");
      add_key("Prefix", prefix);
      close_element();
    }
  }

  S3Result<HttpResponse> finish_listing(bool is_truncated) {
    RECKON_RETURN_IF_ERROR(status_);
    add_value("IsTruncated", is_truncated);
    return finish_response();
  }

 private:
  Listing(const S3Request& request, const Names& names, size_t limit)
      : XmlWriter(names.root_element),
        options_{.prefix = request.get_parameter("prefix"),
                 .delimiter = request.get_parameter("delimiter"),
                 .limit = limit,
                 .timeout = request.services.get_timeout()},
        uses_url_encoding_(request.get_parameter("encoding-type") == "url") {
    add_key("Prefix", options_.prefix);
    if (!options_.delimiter.empty()) add_key("Delimiter", options_.delimiter);
    if (uses_url_encoding_) add_text("EncodingType", "url");
    add_value(names.limit_element, limit);
  }

  ListOptions options_;
  bool uses_url_encoding_;
  HttpResult<void> status_;
};

constexpr Listing::Names kObjectListNames{"ListBucketResult", "max-keys", "MaxKeys"};
constexpr Listing::Names kVersionListNames{"ListVersionsResult", "max-keys", "MaxKeys"};
constexpr Listing::Names kUploadListNames{"ListMultipartUploadsResult", "max-uploads",
                                          "MaxUploads"};

Task<Result<ListPage>> add_object_page(const S3Request& request, Listing& listing,
                                       std::string start_after) {
  listing.add_text("Name", request.bucket_name);
  ListOptions options = listing.get_options();
  if (options.limit == 0) co_return ListPage();
  options.start_after = std::move(start_after);
  Result<ListPage> page =
      co_await list_objects_with_storage_classes(request.router, request.path.pool, options);
  RECKON_CO_RETURN_IF_ERROR(page);
  const bool lists_versions = request.http.target.query.contains("versions");
  const bool lists_owners = request.identity.access_key &&
                            (!request.http.target.query.contains("list-type") ||
                             to_lower_case(request.get_parameter("fetch-owner")) == "true");
  for (const auto& [key, stat] : page->objects) {
    listing.open_element(lists_versions ? "Version" : "Contents");
    listing.add_key("Key", key);
    if (lists_versions) {
      listing.add_text("VersionId", "null");
      listing.add_value("IsLatest", true);
    }
    if (lists_owners) listing.add_user("Owner", request.identity.access_key->name);
    listing.add_text("LastModified", format_iso_date(to_http_time(stat.modified_time)));
    listing.add_text("ETag", format_etag(stat));
    listing.add_value("Size", stat.size_bytes);
    listing.add_text("StorageClass", get_storage_class(stat.metadata));
    listing.close_element();
  }
  listing.add_common_prefixes(page->common_prefixes);
  co_return page;
}

}  // namespace

ResponseTask handle_list_objects(const S3Request& request) {
  S3Result<Listing> listing = Listing::open(request, kObjectListNames);
  RECKON_CO_RETURN_IF_ERROR(listing);
  const std::string marker = request.get_parameter("marker");
  listing->add_key("Marker", marker);
  const Result<ListPage> page = co_await add_object_page(request, *listing, marker);
  RECKON_CO_RETURN_IF_ERROR(page);
  if (page->next_start_after) listing->add_key("NextMarker", *page->next_start_after);
  co_return listing->finish_listing(page->next_start_after.has_value());
}

ResponseTask handle_list_objects_v2(const S3Request& request) {
  if (request.get_parameter("list-type") != "2") {
    co_return make_http_error(kInvalidArgument, "list-type must be 2");
  }
  S3Result<Listing> listing = Listing::open(request, kObjectListNames);
  RECKON_CO_RETURN_IF_ERROR(listing);
  std::optional<std::string> start_after = request.get_parameter("start-after");
  if (!start_after->empty()) listing->add_key("StartAfter", *start_after);
  if (const std::string token = request.get_parameter("continuation-token"); !token.empty()) {
    start_after = decode_hex(token);
    if (!start_after) {
      co_return make_http_error(kInvalidArgument, "invalid continuation-token {:?}", token);
    }
  }
  if (const auto token = request.http.target.query.find_value("continuation-token")) {
    listing->add_text("ContinuationToken", *token);
  }
  const Result<ListPage> page = co_await add_object_page(request, *listing, *start_after);
  RECKON_CO_RETURN_IF_ERROR(page);
  listing->add_value("KeyCount", page->objects.size() + page->common_prefixes.size());
  if (page->next_start_after) {
    listing->add_text("NextContinuationToken", encode_hex(*page->next_start_after));
  }
  co_return listing->finish_listing(page->next_start_after.has_value());
}

ResponseTask handle_list_object_versions(const S3Request& request) {
  S3Result<Listing> listing = Listing::open(request, kVersionListNames);
  RECKON_CO_RETURN_IF_ERROR(listing);
  const std::string key_marker = request.get_parameter("key-marker");
  const std::string version_marker = request.get_parameter("version-id-marker");
  if (!version_marker.empty()) RECKON_CO_RETURN_IF_ERROR(validate_version_id(version_marker));
  listing->add_key("KeyMarker", key_marker);
  listing->add_text("VersionIdMarker", version_marker);
  const Result<ListPage> page = co_await add_object_page(request, *listing, key_marker);
  RECKON_CO_RETURN_IF_ERROR(page);
  if (page->next_start_after) {
    listing->add_key("NextKeyMarker", *page->next_start_after);
    listing->add_text("NextVersionIdMarker", "null");
  }
  co_return listing->finish_listing(page->next_start_after.has_value());
}

ResponseTask handle_list_uploads(const S3Request& request) {
  S3Result<Listing> listing = Listing::open(request, kUploadListNames);
  RECKON_CO_RETURN_IF_ERROR(listing);
  ListOptions options = listing->get_options();
  options.start_after = request.get_parameter("key-marker");
  const std::string start_after_id = request.get_parameter("upload-id-marker");
  const Result<UploadPage> page =
      co_await list_upload_page(request.router, request.path.pool, options, start_after_id);
  RECKON_CO_RETURN_IF_ERROR(page);

  listing->add_text("Bucket", request.bucket_name);
  listing->add_key("KeyMarker", options.start_after);
  listing->add_text("UploadIdMarker", start_after_id);
  listing->add_key("NextKeyMarker", page->marker.key);
  listing->add_text("NextUploadIdMarker", page->marker.upload_id);
  for (const auto& [upload, creation_time] : page->uploads) {
    listing->open_element("Upload");
    listing->add_key("Key", upload.key);
    listing->add_text("UploadId", upload.upload_id);
    for (const char* name : {"Initiator", "Owner"})
      listing->add_user(name, request.identity.access_key->name);
    listing->add_text("Initiated", format_iso_date(creation_time));
    const auto storage_class = page->storage_classes.find(upload.upload_id);
    listing->add_text("StorageClass", storage_class != page->storage_classes.end()
                                          ? storage_class->second
                                          : std::string(kDefaultStorageClass));
    listing->close_element();
  }
  listing->add_common_prefixes(page->common_prefixes);
  co_return listing->finish_listing(page->is_truncated);
}

}  // namespace reckon::gateway
