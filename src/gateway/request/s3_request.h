#pragma once

#include "client/upload.h"
#include "gateway/auth/access_grant.h"
#include "gateway/payload/payload_reader.h"
#include "gateway/services.h"

namespace reckon::gateway {

// An authenticated and authorized request, as an operation receives it.
struct S3Request {
  std::string_view get_header(std::string_view name) const { return http.headers.get_value(name); }
  std::string get_parameter(std::string_view name) const {
    return std::string(http.target.query.get_value(name));
  }
  // Returns `default_value` if the query has no such parameter.
  S3Result<uint64_t> parse_integer_parameter(std::string_view name, uint64_t default_value) const;
  S3Result<uint32_t> parse_part_number() const;

  // Returns whether the sender may replace the object of `path`.
  bool may_overwrite() const {
    return identity.has_permission(Permission::Delete, bucket_name, path.key);
  }

  Reservation create_memory_reservation() const { return {services.shared.memory, account}; }
  S3Result<PayloadReader> open_payload(PayloadLimit limit, const FieldList& headers) const;
  // Reads the whole body, which may be empty.
  Task<S3Result<std::string>> read_document() const { return read_document(http.headers); }
  // `headers` are those that describe the body.
  Task<S3Result<std::string>> read_document(const FieldList& headers) const;

  Services& services;
  const HttpRequest& http;
  ByteSource& body;
  // The pool is the name of `bucket`, pinned to its id; see client/pool_name.h. Both fields may be
  // empty.
  ObjectPath path;
  Identity identity;
  Account account;
  // Not for ListBuckets.
  const AccessGrant& grant;
  // Of the directory that `identity` is from.
  uint64_t rebuild_number = 0;
  // For every request to the cluster. It lives until the response has been sent.
  RequestRouter& router;
  // Not set for ListBuckets and CreateBucket.
  BucketInfo bucket;
  // As the user wrote it.
  std::string bucket_name = path.pool;
};

}  // namespace reckon::gateway
