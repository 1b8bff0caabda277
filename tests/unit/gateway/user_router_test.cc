#include "gateway/user_router.h"

#include <gtest/gtest.h>

#include "sdk/client_loop.h"

namespace reckon::gateway {
namespace {

// Records mutations, and answers none.
struct RecordingRouter final : RequestRouter {
  using RequestRouter::RequestRouter;

  void send_mutation(std::string_view /*pool*/, MutateRequest request, Duration /*timeout*/,
                     Callback<Result<MutationResult>> /*on_done*/) override {
    user_names.push_back(request.header.user_name);
  }

  std::vector<std::string> user_names;
};

class UserRouterTest : public testing::Test {
 protected:
  void submit_put(UserRouter& router, Duration timeout = 1h) {
    router.mutate_key("pool", {.object = {.key = "key", .data = data_}}, timeout,
                      [this](const Result<MutationResult>& result) { error_ = result.error(); });
  }

  const Bytes data_ = Bytes::from_string(std::string(kMiB, 'x'));
  ClientLoop client_{{.monitor_addresses = {"127.0.0.1:1"}}, 1};
  RecordingRouter root_{client_.context};
  const FairSchedulerOptions options_;
  FairScheduler scheduler_{options_, client_.event_loop};
  UserRouter heavy_{root_, scheduler_, "heavy"};
  UserRouter light_{root_, scheduler_, "light"};
  std::optional<Error> error_;
};

TEST_F(UserRouterTest, SoleUserDoesNotWait) {
  for (int count = 0; count < 100; ++count) submit_put(heavy_);
  EXPECT_EQ(root_.user_names, std::vector<std::string>(100, "heavy"));
}

TEST_F(UserRouterTest, RequestPassesTheBacklogOfAnotherUser) {
  submit_put(light_);
  for (int count = 0; count < 100; ++count) submit_put(heavy_);
  submit_put(light_);
  client_.event_loop.run_until([&] { return std::ranges::count(root_.user_names, "light") == 2; });
  EXPECT_LE(std::ranges::count(root_.user_names, "heavy"), 1);
}

TEST_F(UserRouterTest, RequestThatTimesOutInTheQueueIsNotSent) {
  submit_put(light_);
  submit_put(heavy_, 1ns);
  client_.event_loop.run_until([&] { return error_.has_value(); });
  EXPECT_EQ(error_->code, ErrorCode::Unavailable);
  EXPECT_EQ(root_.user_names, std::vector<std::string>{"light"});
}

}  // namespace
}  // namespace reckon::gateway
