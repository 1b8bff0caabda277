#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

using ConfirmationRound = Scenario;

TEST_F(ConfirmationRound, CompletionThatSealsTheActivationFailsTheOtherReads) {
  holds.hold_messages<CommitNotice>();
  FrameHold& replies = holds.hold_replies<AppendRequest>({.source = &c});
  const MutateFuture put = start_mutation(a, make_put("key", "value"));
  wait_until([&] { return !get_replica(b).pending.empty(); });

  PgHost& host = const_cast<PgHost&>(*b.get_storage_node()->get_pg_host());
  const std::string key = make_object_key("key");
  // The second and third read share the round after that of the first.
  host.pass_read_barrier(pg, key, [](const Result<PgView>& /*view*/) {});
  host.pass_read_barrier(pg, key, [&](const Result<PgView>& /*view*/) {
    host.find_pg(pg)->get_membership().get_active_member()->get_context().seal_activation();
  });
  const Future<Result<PgView>> last_read;
  host.pass_read_barrier(pg, key, last_read.get_callback());
  EXPECT_TRUE(has_error_code(cluster.wait_for(last_read), ErrorCode::Unavailable));
  replies.stop_holding();
}

}  // namespace
}  // namespace reckon::simulation
