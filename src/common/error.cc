#include "reckon/error.h"

namespace reckon {

std::string_view get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::InvalidArgument:
      return "invalid_argument";
    case ErrorCode::NotFound:
      return "not_found";
    case ErrorCode::PoolNotFound:
      return "pool_not_found";
    case ErrorCode::AlreadyExists:
      return "already_exists";
    case ErrorCode::ConditionFailed:
      return "condition_failed";
    case ErrorCode::AccessDenied:
      return "access_denied";
    case ErrorCode::Unavailable:
      return "unavailable";
    case ErrorCode::OutcomeUnknown:
      return "outcome_unknown";
    case ErrorCode::NoSpace:
      return "no_space";
    case ErrorCode::ObjectChanged:
      return "object_changed";
    case ErrorCode::Corrupt:
      return "corrupt";
    case ErrorCode::IoError:
      return "io_error";
    case ErrorCode::Unsafe:
      return "unsafe";
    case ErrorCode::Timeout:
      return "timeout";
    case ErrorCode::ConnectFailed:
      return "connect_failed";
    case ErrorCode::ConnectionLost:
      return "connection_lost";
    case ErrorCode::ProtocolError:
      return "protocol_error";
    case ErrorCode::Overloaded:
      return "overloaded";
    case ErrorCode::EpochGap:
      return "epoch_gap";
    case ErrorCode::NotPgOwner:
      return "not_pg_owner";
    case ErrorCode::NotLeader:
      return "not_leader";
    case ErrorCode::Sealed:
      return "sealed";
    case ErrorCode::MapConflict:
      return "map_conflict";
    case ErrorCode::PgLost:
      return "pg_lost";
    case ErrorCode::RequestExpired:
      return "request_expired";
  }
  return "unknown_error";
}

}  // namespace reckon
