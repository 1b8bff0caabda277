// Writes that are waiting when their access key is revoked.

#include "simulation/scenarios/gateway_scenario.h"

namespace reckon::simulation::gateway_tests {
namespace {

class RevokedWrites : public StreamingUploads {
 protected:
  RevokedWrites()
      : StreamingUploads([](ClusterOptions& options) {
          options.node.pg.max_pending_count = 1;
          options.node.pg.peer_timeout = 1min;
        }) {
    writer.name = "writer";
    EXPECT_TRUE(cluster.wait_for(cluster.call_admin(CreateKeyRequest{writer})));
    cluster.run_for(1s);
  }

  void revoke_writer() {
    ASSERT_TRUE(cluster.wait_for(cluster.call_admin(RevokeKeyRequest{writer.name})));
    cluster.run_for(500ms);
  }

  // Revokes the key once a request of the first gateway is held, and then delivers that request.
  void revoke_during_stall() {
    wait_until([&] { return network.get_held_frame_count() > 0; });
    SimulatedProcess& gateway = gateways.front().get_machine().get_process();
    gateway.pause();
    revoke_writer();
    network.set_frame_filter(nullptr);
    gateway.resume();
    network.release_held_frames();
  }

  AccessKey writer = make_test_key(Role::Client);
};

TEST_F(RevokedWrites, DoNotLeaveTheQueueOfThePrimary) {
  FrameHold& appends = holds.hold_replies<AppendRequest>();
  const MutateFuture first = start_mutation(a, make_put("other", "value"));
  wait_for_frame(appends);
  const MutateRequest request{
      {cluster.get_latest_map()->get_stamp()}, pg.pool, make_put("object", "revoked")};
  SimulatedProcess& client = cluster.add_machine("writer").start_process(writer);
  std::ignore = client.get_messenger().call(a.get_destination(), request, {30s});
  cluster.run_for(50ms);
  revoke_writer();
  ASSERT_FALSE(first.is_ready());
  holds.release_frames(appends);
  EXPECT_EQ(wait_for_outcome(first), "applied");
  cluster.run_for(1s);
  EXPECT_EQ(read_object(), "NoSuchKey");
}

TEST_F(RevokedWrites, DoNotCommitAfterAGatewayHasSentThem) {
  S3Call call = kPut;
  call.key = writer;
  hold_requests_after(1);
  const Future<S3Reply> reply = gateways.front().send_call(call);
  revoke_during_stall();
  EXPECT_NE(cluster.wait_for(reply).error_code, "");
  EXPECT_EQ(read_object(), "NoSuchKey");
}

TEST_F(RevokedWrites, EndACopyInProgress) {
  expect_success({"PUT", "/default/source", {}, {}, kLargeContent});
  hold_requests_after(2);
  const Future<S3Reply> reply = gateways.front().send_call(
      {"PUT", kPath, {}, {{"x-amz-copy-source", "default/source"}}, "", writer});
  revoke_during_stall();
  EXPECT_EQ(cluster.wait_for(reply).error_code, "AccessDenied");
  EXPECT_EQ(read_object(), "NoSuchKey");
}

}  // namespace
}  // namespace reckon::simulation::gateway_tests
