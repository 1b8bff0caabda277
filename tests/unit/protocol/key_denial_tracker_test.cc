#include "rpc/key_denial_tracker.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace reckon {
namespace {

class KeyDenialTrackerTest : public testing::Test {
 protected:
  void complete_call(const Address& monitor, const Result<void>& result) {
    const MonotonicTime send_time = process_.get_time();
    simulation_.run_for(1ms);
    tracker_.record_result(monitor, send_time, result);
  }

  void deny_calls(const std::vector<Address>& monitors) {
    for (const Address& monitor : monitors) complete_call(monitor, denial_);
  }

  bool is_key_denied() const {
    return tracker_.is_denied_by_majority(std::vector<Address>{"a", "b", "c"});
  }

  const Result<void> denial_ = make_error(ErrorCode::AccessDenied, "the key was rejected");
  Simulation simulation_;
  SimulatedProcess& process_ = simulation_.add_machine("caller").start_process();
  KeyDenialTracker tracker_{process_};
};

TEST_F(KeyDenialTrackerTest, RequiresOverlappingDenialsFromAMajority) {
  deny_calls({"a", "a", "b", "b", "c", "c"});
  EXPECT_FALSE(is_key_denied());
  deny_calls({"a"});
  EXPECT_TRUE(is_key_denied());
}

TEST_F(KeyDenialTrackerTest, DelayedDenialIsNotARepetition) {
  const MonotonicTime send_time = process_.get_time();
  deny_calls({"a", "b", "b"});
  tracker_.record_result("a", send_time, denial_);
  EXPECT_FALSE(is_key_denied());
}

TEST_F(KeyDenialTrackerTest, OtherErrorWithdrawsTheDenialOfOneMonitor) {
  deny_calls({"a", "b", "c", "a", "b", "c"});
  complete_call("a", make_error(ErrorCode::ConnectFailed, "connection refused"));
  EXPECT_TRUE(is_key_denied());
  complete_call("b", make_error(ErrorCode::Unavailable, "no leader"));
  EXPECT_FALSE(is_key_denied());
}

TEST_F(KeyDenialTrackerTest, ReplyWithdrawsAllDenials) {
  deny_calls({"a", "b", "a", "b"});
  complete_call("c", {});
  EXPECT_FALSE(is_key_denied());
}

TEST_F(KeyDenialTrackerTest, IgnoresAnAddressThatIsNotInTheMonitorList) {
  deny_calls({"a", "alias-of-a", "a", "alias-of-a"});
  EXPECT_FALSE(is_key_denied());
}

}  // namespace
}  // namespace reckon
