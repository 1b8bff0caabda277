#include "client/execution_tracker.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

TEST(ExecutionTracker, MutationMayHaveExecutedUntilEverySendIsRefused) {
  ExecutionTracker tracker;
  EXPECT_FALSE(tracker.may_have_executed());
  tracker.record_send();
  tracker.record_send();
  tracker.record_failure(ErrorCode::ConnectFailed);
  EXPECT_TRUE(tracker.may_have_executed());
  tracker.record_failure(ErrorCode::Overloaded);
  EXPECT_FALSE(tracker.may_have_executed());
}

TEST(ExecutionTracker, LaterRefusalDoesNotUndoASendWithAnUnknownOutcome) {
  for (const ErrorCode code : {ErrorCode::Timeout, ErrorCode::ConnectionLost, ErrorCode::Sealed,
                               ErrorCode::ProtocolError, ErrorCode::IoError}) {
    ExecutionTracker tracker;
    tracker.record_send();
    tracker.record_failure(code);
    tracker.record_send();
    tracker.record_failure(ErrorCode::NotPgOwner);
    EXPECT_TRUE(tracker.may_have_executed()) << get_error_name(code);
  }
}

}  // namespace
}  // namespace reckon
