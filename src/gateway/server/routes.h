#pragma once

#include "gateway/operations/operations.h"

namespace reckon::gateway {

enum class Resource : uint8_t { Service, Bucket, Object };

// Selects an S3 operation, and lists the features that it supports.
struct Route {
  // A final '*' matches any suffix.
  using Patterns = std::vector<std::string_view>;

  std::string_view operation_name;
  std::string_view method;
  Resource resource;
  // Each must be present: a header if it starts with "x-amz-", otherwise a query parameter.
  std::vector<std::string_view> selectors;
  ResponseTask (*handle_request)(const S3Request&);
  Permission permission;
  Patterns parameters;
  std::vector<Patterns> headers;
};

// Fails with NotImplemented if the request has a subresource, or a header with a meaning in S3,
// that its operation does not support.
S3Result<const Route*> find_route(const HttpRequest& request, Resource resource);

}  // namespace reckon::gateway
