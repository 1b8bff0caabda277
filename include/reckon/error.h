#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace reckon {

// The numeric values are part of the wire format.
enum class ErrorCode : uint8_t {
  InvalidArgument = 1,
  NotFound = 2,
  PoolNotFound = 3,
  AlreadyExists = 4,
  ConditionFailed = 5,
  AccessDenied = 6,
  // The operation was not executed, and can be repeated.
  Unavailable = 7,
  // The mutation may have been applied, or may still be applied, at most once.
  OutcomeUnknown = 8,
  NoSpace = 9,
  // The object was overwritten or deleted during a streamed read.
  ObjectChanged = 10,
  Corrupt = 11,
  IoError = 12,
  // An admin command was refused because it would endanger data or availability.
  Unsafe = 13,

  // The client library handles the following codes itself, and returns only MapConflict.
  Timeout = 32,
  // No connection was established, so the peer did not receive the request.
  ConnectFailed = 33,
  ConnectionLost = 34,
  ProtocolError = 35,
  Overloaded = 36,
  EpochGap = 37,
  NotPgOwner = 38,
  NotLeader = 39,
  Sealed = 40,
  RequestExpired = 41,
  // Two different maps have the same epoch, or a map is from another cluster or a later release.
  MapConflict = 42,
  // No store that is not lost has the pg's last writes. Callers get Unavailable, without a retry.
  PgLost = 43,
};

// Callers branch on `code`; `message` names the operation, the values and the corrective action.
struct Error {
  ErrorCode code{};
  std::string message;
};

template <typename T>
using Result = tl::expected<T, Error>;

// Returns the snake_case name of `code`, such as "not_found".
std::string_view get_error_name(ErrorCode code);

}  // namespace reckon
