#pragma once

#include "gateway/auth/directory_cache.h"
#include "gateway/auth/scoped_token.h"
#include "gateway/auth/signature_v4.h"

namespace reckon::gateway {

// What an operation requires on its bucket.
enum class Permission : uint8_t {
  Read,
  // The right to read, for a listing.
  List,
  // The right to read, even in a public bucket: for the tags and the ACL of an object.
  ReadSettings,
  // Creates objects, and replaces them only with Delete.
  Write,
  ReadWrite,
  // Also for changing the settings of an object.
  Delete,
  ReadDelete,
  // Delete on some prefix, for a request that checks each of its keys.
  DeleteAny,
  // Either right, on any key: for learning that the bucket exists.
  Inspect,
  // All rights on all keys, without a token: for creating, deleting and configuring the bucket.
  Manage,
  // An admin key, without a token: for making the bucket public.
  Publish,
};

// Returns whether the bucket's ACL or policy gives anybody `permission`. `key_prefix` is an
// object's key or a listing's prefix.
bool is_publicly_permitted(const BucketSettings& settings, Permission permission,
                           std::string_view key_prefix);

// The authenticated sender of a request.
struct Identity {
  // Ignores whether the bucket is public. `key_prefix` is an object's key or a listing's prefix.
  bool has_permission(Permission permission, std::string_view bucket,
                      std::string_view key_prefix) const;

  // Null for an anonymous request.
  std::shared_ptr<const AccessKey> access_key;
  std::optional<ScopedToken> token;
  std::optional<SignatureVerifier> verifier;
};

// A request with invalid credentials fails; it is never treated as anonymous.
S3Result<Identity> authenticate_request(const HttpRequest& request,
                                        const DirectoryPointer& directory, WallTime current_time);

}  // namespace reckon::gateway
