#include "monitor/rebuild/pg_record_rebuild.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

ActivationId make_id(uint64_t epoch) { return {Epoch{epoch}, 1}; }

ReplicaSummary make_replica(uint64_t epoch, SequenceRange claims, Sequence end,
                            std::vector<StageSummary> stages = {}) {
  ReplicaSummary replica{.activation = epoch > 0 ? make_id(epoch) : ActivationId{},
                         .pending = {claims.through, end},
                         .stages = std::move(stages)};
  replica.claims.add(claims);
  replica.intact_claims = replica.claims;
  return replica;
}

// Element n of `summaries` is on node n, in store n.
RebuiltPgRecord rebuild_from(const std::vector<ReplicaSummary>& summaries) {
  std::vector<ReportedReplica> replicas(summaries.size());
  for (uint32_t index = 0; index < summaries.size(); ++index) {
    replicas[index] = {NodeId{index}, StoreId{index}, &summaries[index]};
  }
  return rebuild_pg_record(replicas);
}

TEST(PgRecordRebuild, PgWithoutAnActivationGetsTheDefaultRecord) {
  const auto [record, is_complete] = rebuild_from({make_replica(0, {}, 0)});
  EXPECT_EQ(record, PgRecord{});
  EXPECT_TRUE(is_complete);
}

TEST(PgRecordRebuild, PlaceholdersAreNoCopies) {
  ReplicaSummary full_member = make_replica(2, {0, 9}, 9);
  full_member.intact_claims.remove(SequenceRange{4, 6});
  EXPECT_FALSE(rebuild_from({full_member}).is_complete);
  EXPECT_TRUE(rebuild_from({full_member, make_replica(1, {4, 7}, 7)}).is_complete);
}

TEST(PgRecordRebuild, IgnoresALongerStageOfASupersededPredecessor) {
  const auto [record, is_complete] = rebuild_from(
      {make_replica(2, {0, 5}, 6), make_replica(1, {0, 5}, 5, {{make_id(3), make_id(1), {5, 9}}})});
  EXPECT_EQ(record.writable.id, make_id(2));
  EXPECT_EQ(record.find_holder(StoreId{1})->last_activation, make_id(1));
  EXPECT_TRUE(is_complete);
}

TEST(PgRecordRebuild, ChoosesTheLongestStageOfTheLatestWinner) {
  const auto [record, is_complete] = rebuild_from(
      {make_replica(1, {0, 5}, 5), make_replica(0, {}, 0, {{make_id(2), make_id(1), {5, 7}}}),
       make_replica(0, {}, 0, {{make_id(3), make_id(1), {5, 6}}})});
  EXPECT_EQ(record.writable, (Activation{make_id(2), {{NodeId{1}, StoreId{1}}}, 7}));
  EXPECT_TRUE(is_complete);
}

TEST(PgRecordRebuild, FindsPendingCopiesWhoseOutcomeRelease02DidNotRecord) {
  std::vector summaries{make_replica(1, {0, 4}, 5), make_replica(2, {0, 9}, 9),
                        make_replica(2, {5, 9}, 9)};
  std::vector<ReportedReplica> replicas(summaries.size());
  for (uint32_t index = 0; index < summaries.size(); ++index) {
    replicas[index] = {NodeId{index}, StoreId{index}, &summaries[index]};
  }
  EXPECT_EQ(find_undecided_copies(replicas, rebuild_from(summaries).record), std::set{NodeId{0}});
  summaries[1].former_ends = {{make_id(1), 5}};
  EXPECT_TRUE(find_undecided_copies(replicas, rebuild_from(summaries).record).empty());
}

TEST(PgRecordRebuild, StageOfRelease01IsChosenOrReportedIfItExtendsTheLog) {
  const ReplicaSummary substitute = make_replica(0, {}, 0, {{make_id(2), {}, {5, 7}}});
  const auto [record, is_complete] = rebuild_from({make_replica(1, {0, 5}, 5), substitute});
  EXPECT_EQ(record.writable.id, make_id(2));
  EXPECT_TRUE(is_complete);
  EXPECT_FALSE(rebuild_from({make_replica(1, {0, 5}, 6), substitute}).is_complete);
}

TEST(PgRecordRebuild, StageProvesThatItsPredecessorWon) {
  const auto [record, is_complete] = rebuild_from(
      {make_replica(1, {0, 5}, 9), make_replica(0, {}, 0, {{make_id(3), make_id(2), {5, 6}}})});
  EXPECT_EQ(record.writable.id, make_id(3));
  EXPECT_EQ(record.find_holder(StoreId{0})->last_activation_end, 5);
}

TEST(PgRecordRebuild, UnclaimedEntryComesFromTheLatestActivationThatHasIt) {
  const auto [record, is_complete] = rebuild_from(
      {make_replica(1, {0, 4}, 8), make_replica(2, {5, 5}, 7), make_replica(3, {6, 9}, 9)});
  EXPECT_EQ(record.find_holder(StoreId{0})->last_activation_end, 5);
  EXPECT_EQ(record.find_holder(StoreId{1})->last_activation_end, 6);
  EXPECT_TRUE(is_complete);
}

TEST(PgRecordRebuild, UnclaimedEntryInstallsTheShortestStageThatHasIt) {
  const auto [record, is_complete] = rebuild_from(
      {make_replica(1, {0, 4}, 4, {{make_id(2), make_id(1), {4, 8}}}),
       make_replica(0, {}, 0, {{make_id(3), make_id(1), {4, 6}}}), make_replica(4, {5, 9}, 9)});
  EXPECT_EQ(record.find_holder(StoreId{0})->last_activation, make_id(1));
  EXPECT_EQ(record.find_holder(StoreId{1})->last_activation, make_id(3));
  EXPECT_TRUE(is_complete);
}

TEST(PgRecordRebuild, FormerMembersKeepTheEntriesThatAMemberRecordedAsCommitted) {
  ReplicaSummary member = make_replica(4, {0, 9}, 9);
  member.former_ends = {{make_id(2), 6}, {make_id(3), 8}};
  const auto [record, is_complete] =
      rebuild_from({make_replica(1, {0, 2}, 4), make_replica(2, {0, 4}, 7),
                    make_replica(0, {}, 0, {{make_id(3), make_id(0), {5, 7}}}), member});
  // An old disk's activation is not recorded, so its entries may have been superseded.
  EXPECT_EQ(record.find_holder(StoreId{0})->last_activation_end, 2);
  EXPECT_EQ(record.find_holder(StoreId{1})->last_activation_end, 6);
  EXPECT_EQ(record.find_holder(StoreId{2})->last_activation, make_id(3));
}

TEST(PgRecordRebuild, EndsInALosingStageDoNotCount) {
  const auto [record, is_complete] = rebuild_from(
      {make_replica(1, {0, 4}, 8, {{make_id(3), make_id(1), {4, 8}, {{make_id(1), 8}}}}),
       make_replica(2, {0, 9}, 9)});
  EXPECT_EQ(record.find_holder(StoreId{0})->last_activation_end, 4);
}

TEST(PgRecordRebuild, ReportsAGapAndATruncatedLog) {
  EXPECT_FALSE(rebuild_from({make_replica(1, {0, 4}, 4), make_replica(3, {5, 9}, 9)}).is_complete);
  ReplicaSummary truncated = make_replica(1, {0, 4}, 4);
  truncated.truncated_through = make_id(1);
  EXPECT_FALSE(rebuild_from({truncated}).is_complete);
  EXPECT_TRUE(rebuild_from({truncated, make_replica(1, {0, 4}, 5)}).is_complete);
}

TEST(PgRecordRebuild, OnlyMembersSetThePurgeFloor) {
  ReplicaSummary member = make_replica(3, {0, 9}, 9);
  member.purge_floor = 5;
  ReplicaSummary former_member = make_replica(2, {0, 7}, 7);
  former_member.purge_floor = 7;
  const auto [record, is_complete] =
      rebuild_from({member, former_member, make_replica(1, {0, 4}, 4)});
  EXPECT_EQ(record.purge_floor, 5);
  EXPECT_EQ(record.find_holder(StoreId{2}), nullptr);
}

}  // namespace
}  // namespace reckon
