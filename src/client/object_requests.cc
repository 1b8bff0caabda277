#include "client/object_requests.h"

#include "client/version_floor.h"
#include "common/codec.h"
#include "protocol/object_settings.h"

namespace reckon {
namespace {

constexpr size_t kMaxMetadataTextSize = 8 * kKiB;

}  // namespace

Result<void> validate_key(std::string_view key) {
  if (!key.empty() && key.size() <= kMaxNameSize) return {};
  return make_error(ErrorCode::InvalidArgument, "the key has {} bytes; it must have 1 to {}",
                    key.size(), kMaxNameSize);
}

Result<Bytes> encode_metadata(const Metadata& metadata) {
  if (metadata.empty()) return Bytes();
  size_t size_bytes = 0;
  for (const auto& [name, value] : metadata) {
    // The limit must not keep an object from becoming private.
    if (name != kAclName || value != kPrivateAcl) size_bytes += name.size() + value.size();
  }
  if (size_bytes > kMaxMetadataTextSize) {
    return make_error(ErrorCode::InvalidArgument,
                      "the metadata has {} bytes of names and values; the limit is {}", size_bytes,
                      kMaxMetadataTextSize);
  }
  return encode(metadata);
}

Result<Metadata> decode_metadata(const Bytes& encoded) {
  if (encoded.empty()) return Metadata();
  Result<Metadata> metadata = decode<Metadata>(encoded);
  if (metadata) return metadata;
  return make_error(ErrorCode::Corrupt, "invalid object metadata: {}", metadata.error().message);
}

Result<Mutation> make_remove_mutation(std::string_view key, const RemoveOptions& options) {
  RECKON_RETURN_IF_ERROR(validate_key(key));
  Mutation mutation{.object = {.key = make_object_key(key)}};
  if (options.if_version) {
    mutation.conditions.push_back(
        {.kind = ConditionKind::HasVersion, .version = ObjectVersion{*options.if_version}});
  }
  return mutation;
}

Result<Mutation> make_put_mutation(std::string_view key, const PutOptions& options) {
  if (options.if_absent && options.if_version) {
    return make_error(ErrorCode::InvalidArgument, "if_absent and if_version exclude each other");
  }
  if (options.tag.size() > kMaxTagSize) {
    return make_error(ErrorCode::InvalidArgument, "the tag has {} bytes; the limit is {}",
                      options.tag.size(), kMaxTagSize);
  }
  if (options.expires_in && (*options.expires_in < 1s || *options.expires_in > kMaxExpiresIn)) {
    return make_error(ErrorCode::InvalidArgument,
                      "expires_in is {} s; it must be from 1 s to {} days",
                      options.expires_in->count(), kMaxExpiresIn / 24h);
  }
  Result<Bytes> metadata = encode_metadata(options.metadata);
  RECKON_RETURN_IF_ERROR(metadata);
  Result<Mutation> mutation = make_remove_mutation(key, {.if_version = options.if_version});
  RECKON_RETURN_IF_ERROR(mutation);
  if (options.if_absent) mutation->conditions.push_back({.kind = ConditionKind::Absent});
  mutation->object.info = {.kind = ObjectKind::Inline, .tag = options.tag};
  mutation->object.metadata = std::move(*metadata);
  mutation->lifetime = options.expires_in;
  return mutation;
}

Result<ReadRequest> make_read_request(std::string_view key, const GetOptions& options) {
  RECKON_RETURN_IF_ERROR(validate_key(key));
  return ReadRequest{
      .key = make_object_key(key),
      .range = {std::min<uint64_t>(options.offset, kMaxInlineSize),
                std::min<uint64_t>(options.length.value_or(kMaxInlineSize), kMaxInlineSize)}};
}

void set_inline_data(StoredObject& object, Bytes data) {
  object.info.kind = ObjectKind::Inline;
  object.info.size_bytes = data.size();
  object.data = std::move(data);
}

Result<Version> get_mutation_version(const Result<MutationResult>& result) {
  RECKON_RETURN_IF_ERROR(result);
  if (result->outcome == MutationOutcome::Applied) return result->sequence;
  if (result->outcome == MutationOutcome::NotFound) {
    return make_error(ErrorCode::NotFound, "no such object");
  }
  return make_error(ErrorCode::ConditionFailed,
                    "the object does not meet the if_absent or if_version condition");
}

ObjectStat make_object_stat(ObjectInfo info) {
  return {to_public_version(info.get_version()),
          info.size_bytes,
          info.modified_time,
          std::move(info.tag),
          {},
          info.expiry_time};
}

Result<Object> make_object(Result<ReadResult> result) {
  RECKON_RETURN_IF_ERROR(result);
  if (!result->info.exists()) return make_error(ErrorCode::NotFound, "no such object");
  Result<Metadata> metadata = decode_metadata(result->metadata);
  RECKON_RETURN_IF_ERROR(metadata);
  Object object{make_object_stat(std::move(result->info)), std::move(result->data)};
  object.stat.metadata = std::move(*metadata);
  if (!result->content.empty()) object.data = std::move(result->content.pieces.front());
  return object;
}

}  // namespace reckon
