#include "monitor/state/change_log.h"
#include "protocol/membership_messages.h"
#include "unit/monitor/monitor_fixture.h"

namespace reckon {
namespace {

class AdminChangeTest : public MonitorFixture {
 protected:
  // Each call_leader() with the result is a retry of one request.
  template <ChangeRequest Request>
  Request assign_id(Request request) {
    request.origin.id = call_leader(BeginChangeRequest{}).value();
    return request;
  }

  template <ChangeRequest Request>
  void expect_only_a_majority_refuses_id(Request request) {
    request = assign_id(std::move(request));
    // A successor could have issued this id.
    request.origin.id.min_number += 10;
    EXPECT_THAT(call_leader(request), fails_with(ErrorCode::InvalidArgument));
    const size_t leader_index = wait_for_leader();
    for (size_t index = 0; index < kMonitorCount; ++index) {
      if (index != leader_index) monitor_machines_[index]->crash();
    }
    const Result<Epoch> result = call_leader(request);
    ASSERT_FALSE(result);
    EXPECT_NE(result.error().code, ErrorCode::InvalidArgument) << result.error().message;
  }

  bool has_key(const std::string& name) {
    return std::ranges::count(call_leader(ListKeysRequest{}).value(), name, &AccessKey::name) > 0;
  }

  const CreatePoolRequest creation_{.name = "videos", .pg_count = 1};
  const AccessKey key_{"user", std::string(AccessKey::kSecretSize, 's')};
};

TEST_F(AdminChangeTest, RepeatedPoolRequestsGetTheirOriginalResultsFromALaterLeader) {
  const CreatePoolRequest creation = assign_id(creation_);
  const PoolInfo pool = call_leader(creation).value();
  const auto deletion = assign_id(DeletePoolRequest{.pool = pool.id, .deletes_objects = true});
  const Epoch epoch = call_leader(deletion).value();
  const size_t leader_index = wait_for_leader();
  monitor_machines_[leader_index]->crash(CrashMode::Kill);
  wait_for_leader(leader_index);
  start_monitor(leader_index);
  simulation_.run_for(5s);

  EXPECT_EQ(call_leader(creation).value(), pool);
  EXPECT_EQ(get_map()->find_pool("videos"), nullptr);
  const PoolInfo new_pool = call_leader(creation_).value();
  EXPECT_EQ(call_leader(deletion).value(), epoch);
  EXPECT_EQ(*get_map()->find_pool("videos"), new_pool);
}

TEST_F(AdminChangeTest, RefusedRequestStaysRefused) {
  const PoolId id = call_leader(creation_).value().id;
  ASSERT_TRUE(call_leader(UpdatePoolRequest{.pool = id, .is_protected = true}));
  const auto deletion = assign_id(DeletePoolRequest{.pool = id, .deletes_objects = true});
  EXPECT_THAT(call_leader(deletion), fails_with(ErrorCode::ConditionFailed));
  ASSERT_TRUE(call_leader(UpdatePoolRequest{.pool = id, .is_protected = false}));
  EXPECT_THAT(call_leader(deletion), fails_with(ErrorCode::ConditionFailed));
}

TEST_F(AdminChangeTest, LeaderWithoutAMajorityRefusesNoIdAsUnknown) {
  expect_only_a_majority_refuses_id(DeletePoolRequest{.pool = kPg.pool});
}

TEST_F(AdminChangeTest, LeaderWithoutAMajorityRefusesNoIdOfAMonitorRemoval) {
  expect_only_a_majority_refuses_id(ChangeMonitorsRequest{.id = options_.monitors[2].id});
}

TEST_F(AdminChangeTest, LeaderWithoutAMajorityRefusesNoIdOfAMonitorReplacement) {
  expect_only_a_majority_refuses_id(ReplaceMonitorRequest{options_.monitors[2]});
}

TEST_F(AdminChangeTest, LateRetriesUndoNoLaterChange) {
  const auto creation = assign_id(CreateKeyRequest{key_});
  const auto revocation = assign_id(RevokeKeyRequest{key_.name});
  ASSERT_TRUE(call_leader(creation) && call_leader(revocation) && call_leader(creation));
  EXPECT_FALSE(has_key(key_.name));
  ASSERT_TRUE(call_leader(CreateKeyRequest{key_}) && call_leader(revocation));
  EXPECT_TRUE(has_key(key_.name));

  const auto retry_after = [&](auto request, const auto& later_request) {
    request = assign_id(request);
    ASSERT_TRUE(call_leader(request) && call_leader(later_request) && call_leader(request));
  };
  const NodeId node{0};
  retry_after(ChangeNodesRequest{NodeAction::Drain, {node}},
              ChangeNodesRequest{NodeAction::CancelDrain, {node}});
  EXPECT_TRUE(get_map()->get_liveness(node).is_in);
  retry_after(SetWeightsRequest{.weights = {{node, 1}}}, SetWeightsRequest{.weights = {{node, 2}}});
  EXPECT_EQ(get_map()->find_node(node)->weight, 2);
  retry_after(UpdateSettingsRequest{.is_in_maintenance = true},
              UpdateSettingsRequest{.is_in_maintenance = false});
  EXPECT_FALSE(get_map()->get_settings().is_in_maintenance);
  retry_after(UpdateBucketRequest{.pool = kPg.pool, .is_public = true},
              UpdateBucketRequest{.pool = kPg.pool, .is_public = false});
  EXPECT_FALSE(
      call_leader(GetDirectoryRequest{}).value()->buckets.at("default").settings.is_public);
}

TEST_F(AdminChangeTest, LogNamesTheAuthenticatedKey) {
  ASSERT_TRUE(call_leader(CreateKeyRequest{key_, {.key_name = "forged"}}));
  const std::vector<AdminChange> changes = call_leader(ListChangesRequest{1}).value();
  ASSERT_EQ(changes.size(), 1);
  EXPECT_EQ(changes[0].origin.key_name, make_test_key(Role::Admin).name);
  EXPECT_EQ(changes[0].description, "create key \"user\"");
}

TEST(ChangeLog, RefusesAnIdWhoseEntryMayHaveBeenDropped) {
  ChangeLog log;
  const ChangeId first_id{.nonce = 1, .min_number = 1};
  log.append_change({.origin = {first_id}});
  while (log.entries.size() < ChangeLog::kMaxEntryCount) log.append_change({});
  EXPECT_NE(log.find_change(first_id).value(), nullptr);

  log.append_change({});
  EXPECT_EQ(log.entries.size(), ChangeLog::kMaxEntryCount);
  EXPECT_THAT(log.find_change(first_id), fails_with(ErrorCode::OutcomeUnknown));
  EXPECT_EQ(log.find_change({.nonce = 2, .min_number = 2}).value(), nullptr);
  EXPECT_THAT(log.find_change({2, log.next_number + 1}), fails_with(ErrorCode::InvalidArgument));
}

}  // namespace
}  // namespace reckon
