#include "gateway/auth/identity.h"

namespace reckon::gateway {
namespace {

S3Result<std::shared_ptr<const AccessKey>> find_key(const DirectoryPointer& directory,
                                                    std::string_view name) {
  const auto entry = directory->keys.find(std::string(name));
  if (entry == directory->keys.end()) {
    return make_http_error(kInvalidAccessKeyId, "there is no client or admin key {:?}", name);
  }
  return std::shared_ptr<const AccessKey>(directory, &entry->second);
}

S3Result<Identity> authenticate_token(std::string_view text, const DirectoryPointer& directory,
                                      WallTime current_time) {
  S3Result<ScopedToken> token = parse_token(text);
  RECKON_RETURN_IF_ERROR(token);
  auto key = find_key(directory, token->key_name);
  RECKON_RETURN_IF_ERROR(key);
  RECKON_RETURN_IF_ERROR(verify_token(*token, text, (*key)->secret, current_time));
  return Identity{.access_key = std::move(*key), .token = std::move(*token)};
}

S3Result<Identity> authenticate_signature(const HttpRequest& request,
                                          const DirectoryPointer& directory,
                                          WallTime current_time) {
  const S3Result<SignatureClaim> claim = parse_signature(request, to_http_time(current_time));
  RECKON_RETURN_IF_ERROR(claim);
  auto key = find_key(directory, claim->access_key_id);
  RECKON_RETURN_IF_ERROR(key);
  auto verifier = SignatureVerifier::verify_request(request, *claim, (*key)->secret);
  RECKON_RETURN_IF_ERROR(verifier);
  return Identity{.access_key = std::move(*key), .verifier = std::move(*verifier)};
}

}  // namespace

bool is_publicly_permitted(const BucketSettings& settings, Permission permission,
                           std::string_view key_prefix) {
  if (permission != Permission::Read && permission != Permission::List &&
      permission != Permission::Inspect)
    return false;
  if (settings.is_public) return true;
  if (!settings.policy) return false;
  const BucketPolicy& policy = *settings.policy;
  if (permission == Permission::Inspect) return policy.allows_inspection;
  return std::ranges::any_of(
      permission == Permission::Read ? policy.readable_keys : policy.listable_prefixes,
      [&](const KeyPattern& pattern) { return pattern.matches(key_prefix); });
}

bool Identity::has_permission(Permission permission, std::string_view bucket,
                              std::string_view key_prefix) const {
  if (!access_key || (token && token->rights.pool_name != bucket)) return false;
  const auto is_in_token = [&](PoolAccess access) {
    return !token ||
           (access == PoolAccess::Read ? token->rights.can_read : token->rights.can_write);
  };
  const auto has_any_access = [&](PoolAccess access) {
    return access_key->has_access_to_any_prefix(bucket, access) && is_in_token(access);
  };
  const auto has_access = [&](PoolAccess access) {
    return access_key->has_access(bucket, key_prefix, access) && is_in_token(access);
  };
  const bool can_read = has_access(PoolAccess::Read);
  const bool can_write = has_access(PoolAccess::Write);
  const bool is_in_scope = !token || key_prefix.starts_with(token->key_prefix);
  switch (permission) {
    case Permission::ReadWrite:
      return can_read && can_write && is_in_scope;
    case Permission::Read:
    case Permission::List:
    case Permission::ReadSettings:
      return can_read && is_in_scope;
    case Permission::Write:
      return can_write && is_in_scope;
    case Permission::Delete:
      return has_access(PoolAccess::Delete) && is_in_scope;
    case Permission::ReadDelete:
      return can_read && has_access(PoolAccess::Delete) && is_in_scope;
    case Permission::DeleteAny:
      return has_any_access(PoolAccess::Delete) && is_in_scope;
    case Permission::Inspect:
      return has_any_access(PoolAccess::Read) || has_any_access(PoolAccess::Write);
    case Permission::Manage:
      return access_key->has_pool_access(bucket, PoolAccess::Read) &&
             access_key->has_pool_access(bucket, PoolAccess::Delete) && !token;
    case Permission::Publish:
      return access_key->role == Role::Admin && !token;
  }
}

S3Result<Identity> authenticate_request(const HttpRequest& request,
                                        const DirectoryPointer& directory, WallTime current_time) {
  const FieldList& query = request.target.query;
  if (query.contains("AWSAccessKeyId")) {
    return make_http_error(kInvalidRequest,
                           "Signature Version 2 is not supported; use AWS4-HMAC-SHA256 (in boto3, "
                           "signature_version=\"s3v4\")");
  }
  const bool has_header = request.headers.contains("authorization");
  const bool is_presigned = query.contains("X-Amz-Credential") || query.contains("X-Amz-Signature");
  if (!has_header && !is_presigned) return Identity();
  if (has_header && is_presigned) {
    return make_http_error(kInvalidArgument,
                           "a presigned request cannot have an Authorization header");
  }
  std::string_view credentials = request.headers.get_value("authorization");
  return to_lower_case(take_field(credentials, ' ')) == "bearer"
             ? authenticate_token(trim_whitespace(credentials), directory, current_time)
             : authenticate_signature(request, directory, current_time);
}

}  // namespace reckon::gateway
