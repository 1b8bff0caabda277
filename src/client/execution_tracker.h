#pragma once

#include <cstdint>

#include "common/assertion.h"
#include "reckon/error.h"

namespace reckon {

// Decides whether any send of one mutation may have been executed. While none has, the client may
// change the request id or report that the write did not happen (S4 in docs/guarantees.md).
class ExecutionTracker {
 public:
  void record_send() { ++unrefused_send_count_; }

  // Call it at most once for each send.
  void record_failure(ErrorCode code) {
    RECKON_ASSERT(unrefused_send_count_ > 0, "more failures than sends");
    if (is_refusal(code)) --unrefused_send_count_;
  }

  bool may_have_executed() const { return unrefused_send_count_ > 0; }

 private:
  // Returns whether `code` proves that one send had no effect.
  static bool is_refusal(ErrorCode code) {
    switch (code) {
      case ErrorCode::AccessDenied:
      case ErrorCode::ConnectFailed:
      case ErrorCode::Corrupt:
      case ErrorCode::InvalidArgument:
      case ErrorCode::NoSpace:
      case ErrorCode::NotPgOwner:
      case ErrorCode::Overloaded:
      case ErrorCode::PgLost:
      case ErrorCode::PoolNotFound:
      case ErrorCode::RequestExpired:
      case ErrorCode::Unavailable:
        return true;
      default:
        return false;
    }
  }

  uint32_t unrefused_send_count_ = 0;
};

}  // namespace reckon
