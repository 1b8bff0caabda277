#include "unit/node/node_fixture.h"

namespace reckon {
namespace {

using testing::ElementsAre;

class ClientServiceTest : public NodeFixture {
 protected:
  // Returns no value if the request succeeds.
  template <typename Reply>
  std::optional<ErrorCode> wait_for_error_code(const Future<Result<Reply>>& reply) {
    const std::optional<Error> error = simulation_.wait_for(reply).value().header.error;
    return error ? std::optional(error->code) : std::nullopt;
  }

  // Sends one put of each size at once, and returns which of them were refused as Overloaded.
  std::vector<bool> send_concurrent_puts(const std::vector<size_t>& sizes) {
    std::vector<Future<Result<MutateRequest::Reply>>> replies(sizes.size());
    std::ranges::transform(sizes, replies.begin(), [&](size_t size) {
      return send_request(make_put_request(std::string(size, 'x')));
    });
    std::vector<bool> refusals(sizes.size());
    for (size_t index = 0; index < sizes.size(); ++index) {
      refusals[index] = wait_for_error_code(replies[index]) == ErrorCode::Overloaded;
    }
    return refusals;
  }
};

TEST_F(ClientServiceTest, ServesARequestFromAnOldEpochAndAttachesADelta) {
  start_node_and_wait_for_lease();
  ASSERT_EQ(wait_for_error_code(send_request(make_put_request("data"))), std::nullopt);
  const MapPointer old_map = history_.get_map();
  const ReadRequest request = make_read_request();
  EXPECT_TRUE(call_node(request)->header.map_update.encoded.empty());
  advance_epochs(3);
  ASSERT_TRUE(wait_until_node_is_current());

  const ReadRequest::Reply reply = *call_node(request);
  EXPECT_EQ(reply.body.data.view(), "data");
  EXPECT_FALSE(is_full_map(reply.header.map_update));
  EXPECT_EQ(apply_map_update(old_map, reply.header.map_update).value()->get_stamp(),
            history_.get_stamp());
}

TEST_F(ClientServiceTest, SendsEachClientAnUpdateOncePerEpochAndResendInterval) {
  start_node_and_wait_for_lease();
  ReadRequest request = make_read_request();
  const auto receives_update = [&] {
    return !call_node(request)->header.map_update.encoded.empty();
  };
  for (int round = 0; round < 2; ++round) {
    advance_epochs(1);
    ASSERT_TRUE(wait_until_node_is_current());
    EXPECT_TRUE(receives_update());
    EXPECT_FALSE(receives_update());
  }
  ++request.header.client_id;
  EXPECT_TRUE(receives_update());
  simulation_.run_for(options_.map_resend_interval);
  EXPECT_TRUE(receives_update());
}

TEST_F(ClientServiceTest, CatchesUpBeforeServingARequestFromANewerEpoch) {
  start_node_and_wait_for_lease();
  edit_map([](MapEditor& editor) { return editor.set_liveness(kNodeId, {BootId{1}}); });
  EXPECT_EQ(wait_for_error_code(send_request(make_put_request("data"))), ErrorCode::NotPgOwner);
}

TEST_F(ClientServiceTest, BoundsTheWaitForAnEpochThatDoesNotExist) {
  start_node_and_wait_for_lease();
  ReadRequest request = make_read_request();
  const Duration start_time = simulation_.get_time();
  request.header.map_stamp.epoch = Epoch{UINT64_MAX};
  EXPECT_EQ(wait_for_error_code(send_request(request)), ErrorCode::InvalidArgument);
  EXPECT_LT(simulation_.get_time() - start_time, 10ms);

  request.header.map_stamp.epoch = Epoch{50};
  EXPECT_EQ(wait_for_error_code(send_request(request)), ErrorCode::Unavailable);
  EXPECT_LT(simulation_.get_time() - start_time, options_.map_wait_timeout + 20ms);
}

TEST_F(ClientServiceTest, RequestsThatWaitForAMapHaveTheirOwnLimit) {
  options_.map_wait_limits.max_request_count = options_.read_limits.max_request_count = 1;
  start_node_and_wait_for_lease();
  ReadRequest request = make_read_request();
  request.header.map_stamp.epoch = Epoch{50};
  const auto waiting_reply = send_request(request);
  EXPECT_EQ(wait_for_error_code(send_request(request)), ErrorCode::Overloaded);
  EXPECT_EQ(wait_for_error_code(send_request(make_read_request())), std::nullopt);
  EXPECT_FALSE(waiting_reply.is_ready());
}

TEST_F(ClientServiceTest, AConflictingHashIsFatalOnlyFromAPeer) {
  start_node_and_wait_for_lease();
  ReadRequest request = make_read_request();
  ++request.header.map_stamp.hash.value;
  const GetMapRequest map_request{request.header.map_stamp, /*needs_every_epoch=*/true};
  EXPECT_EQ(wait_for_error_code(send_request(request)), ErrorCode::MapConflict);
  EXPECT_EQ(call_node(map_request)->error.value().code, ErrorCode::MapConflict);
  EXPECT_TRUE(machine_.is_running());

  restart_client(make_test_key(Role::Node));
  EXPECT_FALSE(call_node(map_request));
  EXPECT_EQ(machine_.get_process().get_stop_error().value().code, ErrorCode::MapConflict);
}

TEST_F(ClientServiceTest, EnforcesPoolRightsAndRevocation) {
  AccessKey key = make_test_key(Role::Client);
  key.name = "viewer";
  key.pool_rights = {{.pool_name = "videos", .can_read = true}};
  keys_.keys.push_back(key);
  restart_client(key);
  start_node_and_wait_for_lease();
  EXPECT_EQ(wait_for_error_code(send_request(make_read_request())), std::nullopt);
  EXPECT_EQ(wait_for_error_code(send_request(make_put_request("data"))), ErrorCode::AccessDenied);

  keys_.keys.pop_back();
  ++keys_.version;
  simulation_.run_for(2 * options_.heartbeat_interval);
  EXPECT_TRUE(has_error_code(call_node(make_read_request()), ErrorCode::AccessDenied));
}

TEST_F(ClientServiceTest, RefusesAnUnknownPool) {
  start_node_and_wait_for_lease();
  ReadRequest request = make_read_request();
  request.pool = PoolId{5};
  EXPECT_EQ(wait_for_error_code(send_request(request)), ErrorCode::PoolNotFound);
}

TEST_F(ClientServiceTest, LimitsTheCountAndTheSizeOfMutationsInFlight) {
  options_.mutation_limits = {.max_request_count = 3, .max_bytes = 1000};
  start_node_and_wait_for_lease();
  SimulatedDiskOptions& disk = machine_.get_disk().get_options();
  disk.min_latency = disk.max_latency = 20ms;
  EXPECT_THAT(send_concurrent_puts({1, 1, 1, 1}), ElementsAre(false, false, false, true));
  EXPECT_THAT(send_concurrent_puts({1, 5000, 1}), ElementsAre(false, false, true));
  EXPECT_THAT(send_concurrent_puts({1}), ElementsAre(false));
}

}  // namespace
}  // namespace reckon
