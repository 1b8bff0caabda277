#include "gateway/request/md5_metadata.h"

#include "gateway/request/object_headers.h"
#include "gateway/request/object_stream.h"

namespace reckon::gateway {
namespace {

constexpr const char* kRcloneMd5Name = "md5chksum";
// Has the same value if that is from a gateway, and not from the object's writer.
constexpr const char* kComputedMd5Name = "md5chksum-computed";
// From this size, the AWS SDKs upload in parts.
constexpr uint64_t kMaxComputedMd5Size = 8 * kMiB;

std::string format_md5_entry(std::string_view md5_hex) {
  return encode_base64(decode_hex(md5_hex).value_or(""));
}

void set_computed_md5(Metadata& metadata, std::string_view md5_hex) {
  metadata[kRcloneMd5Name] = metadata[kComputedMd5Name] = format_md5_entry(md5_hex);
}

// A multipart object has no MD5 in S3 either.
bool needs_computed_md5(const S3Request& request, const ObjectStat& stat) {
  return stat.size_bytes < kMaxComputedMd5Size && !has_content_md5(stat) &&
         !is_multipart_object(stat, /*part_count=*/1) &&
         request.identity.has_permission(Permission::Read, request.bucket_name, request.path.key);
}

Task<S3Result<ObjectStat>> stat_with_computed_md5(const S3Request& request) {
  S3Result<ObjectStream> object = co_await open_object(request, request.path, {});
  RECKON_CO_RETURN_IF_ERROR(object);
  const uint64_t size_bytes = object->stat.size_bytes;
  S3Result<PayloadReader> payload =
      PayloadReader::open({*object->content, size_bytes, {}, {}}, {size_bytes, kInternalError},
                          request.create_memory_reservation(), request.services.hash_threads);
  RECKON_CO_RETURN_IF_ERROR(payload);
  while (true) {
    const HttpResult<Bytes> piece = co_await payload->read_piece();
    RECKON_CO_RETURN_IF_ERROR(piece);
    if (piece->empty()) break;
  }
  set_computed_md5(object->stat.metadata, payload->get_digests().md5_hex);
  co_return std::move(object->stat);
}

}  // namespace

Task<S3Result<ObjectStat>> stat_with_md5(const S3Request& request, bool may_read_content) {
  Result<ObjectStat> stat = co_await stat_object(request, request.path);
  RECKON_CO_RETURN_IF_ERROR(stat);
  if (!may_read_content || !needs_computed_md5(request, *stat)) co_return std::move(*stat);
  co_return co_await stat_with_computed_md5(request);
}

Metadata correct_md5_metadata(const ObjectStat& stat) {
  Metadata metadata = stat.metadata;
  if (const auto entry = metadata.find(kRcloneMd5Name);
      entry != metadata.end() && has_content_md5(stat) &&
      entry->second != format_md5_entry(stat.tag)) {
    set_computed_md5(metadata, stat.tag);
  }
  return metadata;
}

void remove_computed_md5(Metadata& metadata) {
  const auto computed = metadata.extract(kComputedMd5Name);
  const auto entry = metadata.find(kRcloneMd5Name);
  if (computed && entry != metadata.end() && entry->second == computed.mapped()) {
    metadata.erase(entry);
  }
}

Task<S3Result<void>> remove_previous_md5(const S3Request& request, Metadata& metadata) {
  const auto entry = metadata.find(kRcloneMd5Name);
  if (entry == metadata.end()) co_return {};
  S3Result<ObjectStat> stat = co_await stat_with_md5(request, /*may_read_content=*/true);
  // An absent or corrupt object has no MD5.
  if (!stat && (stat.error().code == kNoSuchKey || stat.error().code == kInternalError)) {
    co_return {};
  }
  RECKON_CO_RETURN_IF_ERROR(stat);
  if (!has_content_md5(*stat) && !needs_computed_md5(request, *stat)) co_return {};
  const std::string previous_md5 =
      has_content_md5(*stat) ? format_md5_entry(stat->tag) : stat->metadata[kRcloneMd5Name];
  if (entry->second == previous_md5) metadata.erase(entry);
  co_return {};
}

}  // namespace reckon::gateway
